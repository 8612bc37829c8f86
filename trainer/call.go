package trainer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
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
	request.Folder, request.Checks = c.Folder, c.Checks
	rooms := share(conn, &request)
	defer rooms.close()
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return Reply{}, cmp.Or(ctx.Err(), fmt.Errorf("ask the peer: %w", err))
	}
	peer := newLine(conn, rooms)
	if request.Contributes && !request.Idle {
		beating, stop := context.WithCancel(ctx)
		defer stop()
		go peer.beat(beating)
	}
	if c.Device != nil && request.Op == OpPipeline {
		defer peer.workAhead(c.Device, hangUp)()
	}
	for {
		switch reply, err := peer.next(pass); {
		case err != nil:
			return Reply{}, cmp.Or(ctx.Err(), fmt.Errorf("the peer went away; ask for the step's result when it is back: %w", err))
		case reply.Error != nil:
			return reply, reply.Error
		case reply.Event == "":
			rooms.isOver = true
			return reply, nil
		case c.OnEvent != nil:
			c.OnEvent(reply)
		}
	}
}
