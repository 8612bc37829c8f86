package team

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// A line is the connection of a trainer's call.
type line struct {
	caller.Caller
	ctx      context.Context // ends with it
	hangUp   context.CancelFunc
	answers  chan answer
	heardAt  atomic.Pointer[time.Time] // nil while an answer of its is being passed on, as nothing more is read until then
	finished int                       // microbatches
	leftOut  bool                      // its input is, of the machine's
	isFilled bool                      // its output has the result
}

// An answer has been read up to its output. Close taken once that has been too.
type answer struct {
	trainer.Answer
	output io.Reader
	at     time.Time
	taken  chan struct{}
}

func newLine(ctx context.Context, conn net.Conn) *line {
	l := &line{Caller: caller.Caller{Conn: conn}, answers: make(chan answer, 1)}
	l.ctx, l.hangUp = context.WithCancel(ctx)
	l.heardAt.Store(new(time.Now()))
	context.AfterFunc(l.ctx, func() { conn.Close() })
	return l
}

func (l *line) isGone() bool { return l.ctx.Err() != nil }

// isAlive reports whether its trainer has said so lately.
func (l *line) isAlive(now time.Time) bool {
	heardAt := l.heardAt.Load()
	return heardAt == nil || now.Sub(*heardAt) < 2*trainer.AliveEvery
}

func (l *line) close() {
	l.hangUp()
	l.Close()
}

// listen reads the trainer's answers until either end hangs up.
func (l *line) listen() {
	defer l.hangUp()
	for incoming := bufio.NewReader(l.Rest()); !l.isGone(); {
		l.heardAt.Store(new(time.Now()))
		a := answer{output: incoming, taken: make(chan struct{})}
		if readLine(incoming, &a.Answer) != nil {
			return
		}
		if a.Alive {
			continue
		}
		a.at = time.Now()
		l.heardAt.Store(nil)
		l.answers <- a
		select {
		case <-a.taken:
		case <-l.ctx.Done():
		}
	}
}

func readLine(from *bufio.Reader, message any) error {
	text, err := from.ReadBytes('\n')
	if err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

// An upstream is the connection of a request to the peer.
type upstream struct {
	net.Conn
	incoming *bufio.Reader
}

// ask sends a request, with any file that it names. The connection is closed when ctx ends.
func (c *team) ask(ctx context.Context, request trainer.Request, file *os.File) (upstream, error) {
	conn, err := local.Dial(ctx, c.peer)
	if err != nil {
		return upstream{}, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return upstream{conn, bufio.NewReader(conn)}, caller.Ask(conn, request, file)
}

// await returns the final reply, or nil if there is none.
func (u upstream) await(onEvent func(trainer.Reply) error) *trainer.Reply {
	for {
		var reply trainer.Reply
		if readLine(u.incoming, &reply) != nil || (reply.Event != "" && onEvent(reply) != nil) {
			return nil
		}
		if reply.Event == "" {
			return &reply
		}
	}
}

// passOn makes a request that concerns no other trainer.
func (c *team) passOn(one *call) {
	peer, err := c.ask(one.ctx, one.Request, one.File())
	if err != nil {
		return
	}
	c.running.Go(func() {
		_, _ = io.Copy(peer, one.Conn) // if the peer has refused a save, it says why
		caller.AwaitHangUp(one.Conn)
		one.hangUp()
	})
	reply := peer.await(func(event trainer.Reply) error {
		one.Tell(event)
		return nil
	})
	if reply != nil {
		one.Tell(*reply)
	}
}

// askForAll returns nil if the peer has gone, or all the trainers have.
func (c *team) askForAll(v verdict) (reply *trainer.Reply) {
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	c.running.Go(func() {
		for _, one := range v.calls {
			<-one.ctx.Done()
		}
		giveUp()
	})
	if v.request.State != nil { // for a contribution, that is the step before
		c.vectors.reclaim(v.request.State.Step)
	}
	vector, refused := c.combine(&v)
	if refused != nil {
		return &trainer.Reply{Error: refused}
	}
	if peer, err := c.ask(ctx, v.request, vector); err == nil {
		reply = relay(peer, v)
	}
	if reply != nil && vector != nil && reply.Result == pathOf(vector) {
		if err := fillOutputs(vector, v.calls); err != nil {
			reply = &trainer.Reply{Error: &trainer.Error{Code: trainer.CodeUnavailable, Message: fmt.Sprintf("cannot write a trainer's output (%v): ask again", err)}}
		}
	}
	if reply != nil && reply.Receipt != nil {
		c.vectors.reclaim(reply.Receipt.Step)
	}
	switch {
	case vector == nil:
	case reply == nil:
		vector.Close() // the peer may still use it
	case v.request.Op == trainer.OpContribute:
		c.vectors.lend(v.request.Step, vector)
	default:
		c.vectors.keep(vector)
	}
	return reply
}
