package trainer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/transport/local"
)

// call makes a request, has pass do any tasks that come of it, and returns the final reply.
func (c Client) call(ctx context.Context, request Request, pass Pass) (Reply, error) {
	if request.Input != "" {
		input, err := filepath.Abs(request.Input)
		if err != nil {
			return Reply{}, fmt.Errorf("give the input's absolute path: %w", err)
		}
		request.Input = input
	}
	conn, err := local.Dial(ctx, c.Socket)
	if err != nil {
		return Reply{}, fmt.Errorf("no peer answers (start one with `swarmweave peer`): %w", err)
	}
	hangUp := sync.OnceFunc(func() { conn.Close() }) // a second call waits for the first, so the input is free on return
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()

	request.State, request.History, request.Sketch, request.Output = c.State, c.History, c.Sketch, c.Output
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return Reply{}, cmp.Or(ctx.Err(), fmt.Errorf("ask the peer: %w", err))
	}
	peer := line{conn: conn, incoming: bufio.NewReader(conn)}
	for {
		switch reply, err := peer.next(pass); {
		case err != nil:
			return Reply{}, cmp.Or(ctx.Err(), fmt.Errorf("the peer went away; ask for the step's result when it is back: %w", err))
		case reply.Error != nil:
			return reply, reply.Error
		case reply.Event == "":
			return reply, nil
		case c.OnEvent != nil:
			c.OnEvent(reply)
		}
	}
}

// A line is one call's connection.
type line struct {
	conn     net.Conn
	incoming *bufio.Reader
	input    []byte // reused from task to task
}

// next returns the next reply that is not a task, and does the tasks before it.
func (l *line) next(pass Pass) (Reply, error) {
	for {
		var reply Reply
		text, err := l.incoming.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(text, &reply)
		}
		if err != nil || reply.Task == nil || pass == nil {
			return reply, err
		}
		l.input = slices.Grow(l.input[:0], reply.Task.Bytes)[:reply.Task.Bytes]
		if _, err := io.ReadFull(l.incoming, l.input); err != nil {
			return reply, err
		}
		var head Answer
		reply.Task.Measured = func(size float64) {
			if head.InputSize = size; !(size <= math.MaxFloat32) { // JSON has no NaN and no infinity
				head.InputSize = math.MaxFloat32
			}
		}
		reply.Task.Code = func(tensors ...Coded) { head.Coded = tensors }
		output := pass(reply.Event, *reply.Task, l.input)
		l.answer(head, output)
	}
}

// answer ignores errors, because a peer that refuses an answer says why in its next reply.
func (l *line) answer(head Answer, output []byte) {
	head.Bytes = len(output)
	header, _ := json.Marshal(head)
	_, _ = (&net.Buffers{append(header, '\n'), output}).WriteTo(l.conn)
}
