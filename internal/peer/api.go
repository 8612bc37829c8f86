package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

var sketchOf = drift.SketchOf

func listenLocally(dir string) (net.Listener, error) {
	listener, err := local.Listen(filepath.Join(dir, trainer.SocketName))
	if errors.Is(err, os.ErrExist) {
		return nil, errInUse(dir)
	}
	return listener, err
}

// serve answers trainers until ctx ends.
func (p *Peer) serve(ctx context.Context, listener net.Listener, held *holdings) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			p.running.Go(func() { p.answer(ctx, conn, held) })
		} else {
			sleep(ctx, retryAfter)
		}
	}
}

// answer serves the one request of a connection.
func (p *Peer) answer(ctx context.Context, conn net.Conn, held *holdings) {
	from := &caller.Caller{Conn: conn}
	if held == p.state { // an archive's scripts have folders of their own
		from.Folder = p.config.Dir
	}
	defer from.Close()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	request, err := from.Accept()
	stopClosing()
	if err == nil {
		defer held.attend(request)()
		err = checkRequest(request)
	}
	c := &call{Peer: p, Request: request, held: held, ctx: ctx, emit: from.Tell, conn: conn, rest: from.Rest(), began: time.Now()}
	if err == nil && p.archivist != nil && !p.archivist.passesOn(c) {
		c.conclude(p.archivist.answer(c))
		return
	}
	if err == nil && (request.Op == trainer.OpTrial || request.Op == trainer.OpPipeline) {
		c.conclude(c.work(hangUp, from.File()))
		return
	}
	c.watchCaller = func() {
		go func() {
			_, _ = io.Copy(io.Discard, conn)
			caller.AwaitHangUp(conn)
			hangUp() // a hand-in that has been read stands all the same
		}()
	}
	if !request.IsStreamed() {
		c.watchCaller()
	}
	if err != nil {
		c.conclude(trainer.Reply{}, failure(trainer.CodeBadRequest, "%v: see docs/local-api.md", err))
		return
	}
	c.conclude(c.run())
}

func (c *call) checkCaller() error { return caller.Check(c.conn) }

func checkRequest(r trainer.Request) error {
	if r.State != nil && r.State.Stage < 0 {
		return errors.New("stages count from 0")
	}
	if r.State != nil && r.History == trainer.NoHistory {
		return errors.New("a state has the history of the last receipt that was applied to it, or of the reply that named it")
	}
	if sketch := sketchOf(r.Sketch); sketch != nil {
		if r.State == nil {
			return errors.New("a sketch must come with the state that it is of")
		}
		if err := drift.Check(sketch); err != nil {
			return err
		}
	}
	if len(r.Names) > trainer.MostNames || slices.ContainsFunc(r.Names, func(name string) bool { return len(name) > trainer.LongestNameBytes }) {
		return fmt.Errorf("a hand-in may have %d names, of %d bytes each", trainer.MostNames, trainer.LongestNameBytes)
	}
	switch r.Op {
	case trainer.OpStatus, trainer.OpCatchUp, trainer.OpTrial, trainer.OpRecipe:
	case trainer.OpCompare:
		return r.Probe.Check()
	case trainer.OpDeal:
		if r.Count == 0 {
			return errors.New("a deal needs a count")
		}
		if max(len(r.Dataset), len(r.Description)) > trainer.LongestDatasetBytes {
			return fmt.Errorf("a dataset's name and its description may have %d bytes each", trainer.LongestDatasetBytes)
		}
	case trainer.OpSave:
		if r.State == nil {
			return errors.New("a save must say which state it is")
		}
	case trainer.OpAverage, trainer.OpContribute, trainer.OpPipeline, trainer.OpResult:
		isAhead := r.Op == trainer.OpPipeline && r.State != nil && r.State.Step < r.Step && r.Step-r.State.Step <= step.MostDepth
		if r.Op != trainer.OpResult && r.State != nil && r.State.Step+1 != r.Step && !isAhead {
			return fmt.Errorf("step %d cannot be computed on the state after step %d: catch up first", r.Step, r.State.Step)
		}
		if r.Step == 0 {
			return errors.New("steps count from 1")
		}
		if r.Op == trainer.OpContribute && r.Serial == 0 {
			return errors.New("a contribution must have the serial of the event that has asked for it")
		}
	default:
		return fmt.Errorf("there is no op %q", r.Op)
	}
	return nil
}
