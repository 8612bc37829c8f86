package peer

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	// No call hangs: it ends when no coordinator has conducted this peer for this long.
	conductorPatience = 90 * time.Second
	// A peer that was away needs a moment to learn how far its stage has come.
	catchUpPatience = 5 * time.Second
	// What has no bell is looked at again, or tried again, after this long.
	retryAfter = 250 * time.Millisecond
)

// A call is one request of a trainer, until its final reply.
type call struct {
	*Peer
	trainer.Request
	// watchCaller has ctx end when the trainer hangs up. Nothing more can be read from then on.
	watchCaller func()
	held        *holdings // those that its socket is for
	ctx         context.Context
	emit        func(trainer.Reply)
	conn        net.Conn
	began       time.Time
	askedAt     time.Time             // when it last asked about first weights
	first       *pb.FirstWeightsReply // the answer to that
	expected    []*pb.Tensor          // in that answer
	notice      string                // what it has told the trainer, if anything
	remindedAt  time.Time             // when it last told it of its rest
	sum         uint64                // of the result that it has delivered
	zeros       bool                  // that stands in for one that no trainer may have
	given       string                // the name of its input, once that has been read
}

// run serves any request in which the trainer has no tasks to do.
func (c *call) run() (trainer.Reply, error) {
	switch c.Op {
	case trainer.OpStatus:
		return trainer.Reply{Status: c.status()}, nil
	case trainer.OpRecipe:
		return c.checkRecipe()
	case trainer.OpDeal:
		return c.deal()
	}
	if err := c.checkTrainer(); err != nil {
		return trainer.Reply{}, err
	}
	c.noteState()
	c.dropApplied()
	switch c.Op {
	case trainer.OpSave:
		return trainer.Reply{}, c.save()
	case trainer.OpCatchUp:
		reply, err := c.catchUp()
		return reply, c.unlessStopped(err)
	case trainer.OpAverage:
		return c.average()
	default:
		return c.result()
	}
}

// conclude sends the final reply.
func (c *call) conclude(reply trainer.Reply, err error) {
	if err != nil && !errors.As(err, &reply.Error) {
		reply.Error = failure(trainer.CodeUnavailable, "the peer is stopping; ask for the result of step %d when it is back", c.Step)
	}
	if reply.Receipt != nil || reply.State != nil {
		c.awaitFiled() // so that the peer can testify to whatever a trainer has been told
	}
	if reply.Result != "" {
		reply.ResultSum, reply.Zeros = formatSum(c.sum), c.zeros
	}
	c.emit(reply)
}

func (c *call) meetTrainer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.member.MeetTrainer()
}

// await calls check, with the lock held, whenever something may have changed, until it is done or fails.
func (c *call) await(check func(now time.Time) (done bool, err error)) error {
	return c.awaitOr(nil, check)
}

// awaitOr is await with one more reason to check.
func (c *call) awaitOr(bell <-chan struct{}, check func(now time.Time) (done bool, err error)) error {
	tick := time.NewTicker(retryAfter)
	defer tick.Stop()
	for {
		c.mu.Lock()
		done, err := false, c.futility()
		if err == nil {
			done, err = check(time.Now())
		}
		changed, pacedAt := c.changed, c.pacedAt
		c.mu.Unlock()
		if done || err != nil {
			return err
		}
		if min(time.Since(c.began), time.Since(c.lines.LastOrderAt())) > conductorPatience {
			return failure(trainer.CodeUnavailable, "no coordinator has answered for %v; check the connection, then ask for step %d again", conductorPatience, c.Step)
		}
		if !pacedAt.IsZero() && min(time.Since(c.began), time.Since(pacedAt)) > conductorPatience {
			return failure(trainer.CodeUnavailable, "the coordinators have had no place for this peer for %v; ask for step %d again. "+
				"If the run was restored or forced, they have lost steps: restart this peer and its trainer", conductorPatience, c.Step)
		}
		select {
		case <-c.ctx.Done():
			return c.ctx.Err()
		case <-changed:
		case <-bell:
		case <-tick.C:
		}
	}
}

// futility is the error of a call that nothing will come of, or nil.
func (c *call) futility() error {
	if c.stranded {
		return errStranded
	}
	if c.suspended != "" {
		return failure(trainer.CodeSuspended, "this peer is out of the run: %s", c.suspended)
	}
	if c.lines.News().LedgerIsOld {
		return errOldLedger
	}
	if s := c.member.Schedule(); s != nil && s.RunState == pb.Controls_STATE_STOPPED && c.Step >= s.Step {
		return failure(trainer.CodeStopped, "the organiser has ended the run after step %d: there is nothing left to train", s.Step-1)
	}
	return c.checkEdition()
}

// unlessStopped turns "ask again" into "stopped" once the run has ended, as those who could answer have then left.
func (c *call) unlessStopped(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var failed *trainer.Error
	if s := c.member.Schedule(); s != nil && s.RunState == pb.Controls_STATE_STOPPED && errors.As(err, &failed) && failed.Code == trainer.CodeUnavailable {
		return failure(trainer.CodeStopped, "the organiser has ended the run after step %d. This trainer does not have that step's model, "+
			"so get it from the organiser (%s)", s.Step-1, failed.Message)
	}
	return err
}

// awaitStep waits until the peer has a stage, and the stage is at most one step short of the call's.
func (c *call) awaitStep() (layout vector.Layout, err error) {
	var informedAt time.Time
	err = c.await(func(now time.Time) (bool, error) {
		s := c.member.Schedule()
		if s != nil && c.Step <= s.Step+1 {
			layout = s.Layout
			return true, nil
		}
		if s == nil || informedAt.IsZero() || now.Sub(c.pacedAt) > control.SeekAfter {
			informedAt = now
		} else if now.Sub(informedAt) > catchUpPatience {
			if err := c.checkStageOf(s.Stage); err != nil {
				return false, err
			}
			return false, failure(trainer.CodeWrongStep, "the stage is at step %d, not %d: steps go up by one, and status names the next", s.Step, c.Step)
		}
		return false, nil
	})
	return layout, err
}

// awaitNews waits until anything changes, or for a moment.
func (c *call) awaitNews() error {
	waited := false
	return c.await(func(time.Time) (done bool, _ error) {
		done, waited = waited, true
		return done, nil
	})
}
