package trainer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
)

// SocketName is the local API's socket in a peer's folder.
const SocketName = "peer.sock"

// A Client talks to the peer that listens on Socket. Each call has a connection of its own.
type Client struct {
	Socket string
	// OnEvent, if set, sees the events that precede a final reply.
	OnEvent func(Reply)
	// State, if set, is the one that the trainer has. Hand-ins then count only in its stage.
	State *State
	// History, if set, is that of the reply or receipt which led to State. A State of a lost step is then refused.
	History string
}

// Status asks the peer about itself.
func (c Client) Status(ctx context.Context) (Status, error) {
	reply, err := c.call(ctx, Request{Op: OpStatus})
	if err != nil {
		return Status{}, err
	}
	if reply.Status == nil {
		return Status{}, fmt.Errorf("%s answered without a status: is it a peer's socket?", c.Socket)
	}
	return *reply.Status, nil
}

// Average hands in the vector in the file input and waits for the step's outcome.
// The peer's refusals are of type *Error; the reply may hold a receipt even then.
func (c Client) Average(ctx context.Context, step uint64, input string, weight float64) (Reply, error) {
	return c.call(ctx, Request{Op: OpAverage, Step: step, Input: input, Weight: weight})
}

// Result waits for a step's outcome without handing anything in, and fetches the average if need be.
func (c Client) Result(ctx context.Context, step uint64) (Reply, error) {
	return c.call(ctx, Request{Op: OpResult, Step: step})
}

func (c Client) call(ctx context.Context, request Request) (Reply, error) {
	return c.work(ctx, request, nil)
}

// work makes a request, and has pass do any tasks that come of it.
func (c Client) work(ctx context.Context, request Request, pass Pass) (Reply, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", c.Socket)
	if err != nil {
		return Reply{}, fmt.Errorf("no peer answers (start one with `swarmweave peer`): %w", err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	request.State, request.History = c.State, c.History
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return Reply{}, cmp.Or(ctx.Err(), fmt.Errorf("ask the peer: %w", err))
	}
	for replies := (&desk{conn: conn, lines: bufio.NewReader(conn)}); ; {
		switch reply, err := replies.next(pass); {
		case err != nil && ctx.Err() != nil:
			return Reply{}, ctx.Err()
		case err != nil:
			return Reply{}, fmt.Errorf("the peer went away; ask for the step's result when it is back: %w", err)
		case reply.Error != nil:
			return reply, reply.Error
		case reply.Event == "":
			return reply, nil
		case c.OnEvent != nil:
			c.OnEvent(reply)
		}
	}
}
