// Package team shows several trainers of one machine, such as one on each GPU, to their peer as a single one.
//
// Each runs the whole script against a socket of its own, and holds the whole state. Their requests are made as one: the
// microbatches are shared out, their vectors averaged here, and every reply goes to all. journal/203-several-gpus.md says why.
package team

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// MostTrainers bounds a team.
const MostTrainers = 64

// Check says why there can be no team of so many, or is nil.
func Check(trainers int) error {
	if trainers < 1 || trainers > MostTrainers {
		return fmt.Errorf("a machine can have 1 to %d trainers", MostTrainers)
	}
	if trainers > 1 && runtime.GOOS != "linux" {
		return errors.New("several trainers need Linux, or WSL")
	}
	return nil
}

type team struct {
	peer    string // its socket
	running sync.WaitGroup
	vectors vectors

	mu     sync.Mutex
	muster *muster
}

// Run calls train for each trainer at once, with the folder of its socket. It takes the peer's folder as an absolute path.
// When one trainer fails, the others are ended. One that has finished leaves the rest to go on.
func Run(ctx context.Context, dir string, trainers int, train func(ctx context.Context, index int, dir string) error) error {
	if trainers == 1 {
		return train(ctx, 0, dir)
	}
	c := &team{peer: filepath.Join(dir, trainer.SocketName), muster: newMuster(trainers)}
	defer c.vectors.close()
	defer c.running.Wait()
	group, ctx := errgroup.WithContext(ctx)
	for index := range trainers {
		group.Go(func() error {
			defer c.settle(func(m *muster) []verdict { return m.leave(index) })
			own := filepath.Join(dir, fmt.Sprint("trainer-", index))
			if err := os.MkdirAll(own, 0o700); err != nil {
				return err
			}
			defer os.Remove(own)
			listener, err := local.Listen(filepath.Join(own, trainer.SocketName))
			if err != nil {
				return err
			}
			defer listener.Close()
			c.running.Go(func() { c.serve(listener, index) })
			return train(ctx, index, own)
		})
	}
	return group.Wait()
}

// serve outlasts the team's context, since an interrupted trainer may still save.
func (c *team) serve(listener net.Listener, index int) {
	defer listener.Close()
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		c.running.Go(func() { c.answer(&call{trainer: index, line: newLine(ctx, conn)}) })
	}
}

func (c *team) answer(one *call) {
	defer one.close()
	var err error
	if one.Request, err = one.Accept(); err != nil {
		one.Tell(*refusal(nil, trainer.CodeBadRequest, err.Error()).reply)
		return
	}
	if one.Shares { // the machine's one request has no memory that all its trainers see
		one.Shares, one.Lent, one.Output = false, nil, ""
	}
	gathered := false
	c.settle(func(m *muster) []verdict {
		if gathered = m.gathers(one.Request); gathered {
			return m.arrive(one)
		}
		return nil
	})
	if !gathered {
		c.passOn(one)
		return
	}
	if hasTasks(one.Request) {
		one.listen()
	} else {
		_, _ = io.Copy(io.Discard, one.Conn)
		caller.AwaitHangUp(one.Conn)
		one.hangUp()
	}
	c.settle(func(m *muster) []verdict {
		m.take(func(waiting *call) bool { return waiting == one })
		return nil
	})
}

// settle tells the muster something, and carries its verdicts out.
func (c *team) settle(event func(*muster) []verdict) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, v := range event(c.muster) {
		c.running.Go(func() {
			if v.reply == nil {
				if v.reply = c.askForAll(v); v.request.Op == trainer.OpPipeline {
					c.settle(func(m *muster) []verdict { return m.end(v.request.Step) })
				}
			}
			c.conclude(v)
		})
	}
}

// own gives a trainer no name for the machine's hand-in as its own, if its input is not in that.
func (c *call) own(reply trainer.Reply) trainer.Reply {
	if c.leftOut {
		reply.Given = ""
	}
	return reply
}

// conclude asks only the first trainer to save. Without a reply it hangs up, as the peer has.
func (c *team) conclude(v verdict) {
	for i, one := range v.calls {
		switch {
		case v.reply == nil:
			one.hangUp()
		case i > 0 && v.reply.Save && v.reply.State != nil: // the first makes the first weights, and then all ask again
			c.settle(func(m *muster) []verdict {
				if one.isGone() {
					return nil
				}
				return m.arrive(one)
			})
		default:
			reply := one.own(*v.reply)
			reply.Save, reply.SaveMayWait = reply.Save && i == 0, reply.SaveMayWait && i == 0
			if one.isFilled && reply.Result != "" {
				reply.Result = one.Output
			}
			if reply.Tally != nil {
				reply.Tally = new(*reply.Tally)
				reply.Tally.Finished = one.finished
			}
			one.Tell(reply)
			one.hangUp()
		}
	}
}
