package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/round/member"
	"github.com/commonweal/swarmweave/internal/shown"
	"github.com/commonweal/swarmweave/internal/state"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	// No call hangs: it ends when no coordinator has conducted this peer for this long.
	conductorPatience = 90 * time.Second
	// A peer that was away needs a moment to learn how far its stage has come.
	catchUpPatience = 5 * time.Second
	fetchPatience   = 20 * time.Second
)

// A call is one trainer's wait for one step.
type call struct {
	*Peer
	trainer.Request
	ctx   context.Context
	emit  func(trainer.Reply)
	began time.Time
}

func (c *call) run() trainer.Reply {
	c.began = time.Now()
	return c.conclude(c.outcome())
}

// conclude makes the final reply.
func (c *call) conclude(reply trainer.Reply, err error) trainer.Reply {
	var known *trainer.Error
	if errors.As(err, &known) {
		reply.Error = known
	} else if err != nil {
		reply.Error = failure(trainer.CodeUnavailable, "the peer is stopping; ask for the result of step %d when it is back", c.Step).Error
	}
	return reply
}

func (c *call) outcome() (reply trainer.Reply, err error) {
	if err := c.checkTrainer(); err != nil {
		return reply, err
	}
	switch c.Op {
	case trainer.OpSave:
		return c.save()
	case trainer.OpModel:
		return reply, c.checkModel()
	case trainer.OpCatchUp:
		return c.catchUp()
	case trainer.OpAverage:
		c.mu.Lock()
		c.member.MeetTrainer()
		c.mu.Unlock()
		if receipt, err := c.awaitSeat(); err != nil {
			return reply, err
		} else if receipt != nil {
			return trainer.Reply{Receipt: shown.Receipt(receipt)}, c.leftOut(receipt)
		}
	}
	layout, err := c.awaitStep()
	if err == nil && c.Op == trainer.OpAverage {
		err = c.awaitPipeline()
	}
	if err == nil && c.Op == trainer.OpAverage {
		reply.HandIn, err = c.handIn(layout)
	}
	if err != nil {
		return reply, err
	}
	receipt, err := c.awaitReceipt()
	if err != nil {
		return reply, err
	}
	reply.Receipt = shown.Receipt(receipt)
	me := c.credentials.ID
	if i := slices.IndexFunc(receipt.Members, func(m *pb.Receipt_Member) bool { return m.Id == me }); i >= 0 {
		reply.HandIn = identity.FormatID(receipt.Members[i].HandIn)
	} else if receipt.Aborted != "" {
		return reply, failure(trainer.CodeAborted, "step %d was aborted: %s", c.Step, receipt.Aborted).Error
	} else if c.Op == trainer.OpAverage {
		return reply, c.leftOut(receipt)
	}
	reply.Result, err = c.awaitResult(receipt)
	reply.Save = c.State != nil && state.WantsSave(receipt, me)
	return reply, err
}

// leftOut says why a committed receipt does not count this peer.
func (c *call) leftOut(receipt *pb.Receipt) error {
	why := "it joined after the step had begun"
	if i := slices.IndexFunc(receipt.Dropped, func(d *pb.Drop) bool { return d.Id == c.credentials.ID }); i >= 0 {
		why = receipt.Dropped[i].Detail
	}
	return failure(trainer.CodeDropped, "step %d was averaged without this peer: %s. Ask for the step's result to keep up", c.Step, why).Error
}

// awaitSeat waits until the peer has a schedule. For a joiner that can take a whole step, so it ends early,
// with the receipt, if the call's step has been committed without this peer.
func (c *call) awaitSeat() (*pb.Receipt, error) {
	for {
		var waiting *pb.Position
		seated := false
		err := c.await(func(time.Time) (bool, error) {
			seated, waiting = c.member.Schedule() != nil, c.waiting
			return seated || c.Step <= waiting.GetStep(), nil
		})
		if err != nil || seated {
			return nil, err
		}
		receipt, err := c.askLedger(&pb.OutcomeRequest{Step: c.Step, Stage: waiting.GetStage()})
		if status.Code(err) == codes.OutOfRange {
			return nil, nil // its receipt is gone, which the usual way reports
		}
		if err == nil && receipt.Step == c.Step {
			if receipt.Aborted != "" || slices.ContainsFunc(receipt.Members, func(m *pb.Receipt_Member) bool { return m.Id == c.credentials.ID }) {
				return nil, nil
			}
			return receipt, nil
		}
		if err := c.awaitNews(); err != nil {
			return nil, err
		}
	}
}

// await calls check, with the lock held, whenever something may have changed, until it is done or fails.
func (c *call) await(check func(now time.Time) (done bool, err error)) error {
	return c.awaitOr(nil, check)
}

// awaitOr is await with one more reason to check.
func (c *call) awaitOr(bell <-chan struct{}, check func(now time.Time) (done bool, err error)) error {
	tick := time.NewTicker(reportBusy)
	defer tick.Stop()
	for {
		c.mu.Lock()
		done, err := false, error(errStranded)
		if !c.stranded {
			done, err = check(time.Now())
		}
		changed, pacedAt := c.changed, c.pacedAt
		c.mu.Unlock()
		if done || err != nil {
			return err
		}
		if min(time.Since(c.began), time.Since(c.lines.LastOrderAt())) > conductorPatience {
			return failure(trainer.CodeUnavailable, "no coordinator has answered for %v; check the connection, then ask for step %d again", conductorPatience, c.Step).Error
		}
		if !pacedAt.IsZero() && min(time.Since(c.began), time.Since(pacedAt)) > conductorPatience {
			return failure(trainer.CodeUnavailable, "the coordinators have had no place for this peer for %v; ask for step %d again. "+
				"If the run was restored or forced, they have lost steps: restart this peer and its trainer", conductorPatience, c.Step).Error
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
			return false, failure(trainer.CodeWrongStep, "the stage is at step %d, not %d: steps go up by one, and status names the next", s.Step, c.Step).Error
		}
		return false, nil
	})
	return layout, err
}

// handIn gives the trainer's vector to the member, and returns the name of the hand-in that stands.
func (c *call) handIn(layout vector.Layout) (string, error) {
	inspector, done, err := c.awaitInspector(layout)
	if err != nil {
		return "", err
	}
	file, input, err := c.inspect(inspector)
	c.mu.Lock()
	done()
	now := time.Now()
	stale := c.bind()
	if err != nil {
		c.member.Refuse(now, c.Step, err)
	} else if stale != nil || !c.member.HandIn(now, c.Step, input) {
		input.Discard()
	} else if file != nil {
		c.inputs[c.Step], file = file, nil
		c.sender.planned.Begin(now, layout.Size(0))
	}
	stands := c.member.HandedIn(c.Step)
	c.settle()
	c.mu.Unlock()
	ring(c.reportBell)
	if file != nil {
		file.Close()
	}
	if err != nil {
		return "", failure(trainer.CodeBadInput, "%v", err).Error
	}
	if stands == 0 || stale != nil {
		return "", stale // or else the step is over
	}
	c.emit(trainer.Reply{Event: trainer.EventAccepted, HandIn: identity.FormatID(stands)})
	return identity.FormatID(stands), nil
}

func (c *call) inspect(inspector member.Inspector) (*os.File, member.Input, error) {
	defer quick.Hurry()()
	if c.Weight <= 0 {
		input, err := inspector.Inspect(nil, 0, c.Weight)
		return nil, input, err
	}
	file, sizeBytes, err := openInput(c.Input)
	if err != nil {
		return nil, member.Input{}, fmt.Errorf("cannot read the input %q (%w): give the absolute path of a file of float32 values", c.Input, err)
	}
	input, err := inspector.Inspect(quick.File{File: file}, sizeBytes, c.Weight)
	return file, input, err
}

// awaitReceipt waits for the step's receipt. One that the peer missed is read from the ledger.
func (c *call) awaitReceipt() (*pb.Receipt, error) {
	for toldHolding := false; ; {
		var receipt *pb.Receipt
		var stage uint32
		missed, holding := false, false
		err := c.await(func(time.Time) (bool, error) {
			if o := c.member.Outcome(c.Step); o != nil {
				receipt = o.Receipt
			}
			s := c.member.Schedule()
			stage, missed, holding = s.Stage, c.member.IsPast(c.Step), !toldHolding && c.holding != nil && s.Step == c.Step
			return receipt != nil || missed || holding, c.stale()
		})
		switch {
		case err != nil || receipt != nil:
			return receipt, err
		case holding:
			toldHolding = true
			c.emit(trainer.Reply{Event: trainer.EventHolding})
		default:
			if err := c.readReceipt(stage); err != nil {
				return nil, err
			}
		}
	}
}

func (c *call) readReceipt(stage uint32) error {
	receipt, err := c.askLedger(&pb.OutcomeRequest{Step: c.Step, Stage: stage})
	if status.Code(err) == codes.OutOfRange {
		return failure(trainer.CodeUnavailable, "%s", status.Convert(err).Message()).Error
	}
	if err != nil || receipt.Step != c.Step {
		return c.awaitNews()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.decide(receipt)
	return nil
}

// awaitNews waits until anything changes, or for a moment.
func (c *call) awaitNews() error {
	waited := false
	return c.await(func(time.Time) (done bool, _ error) {
		done, waited = waited, true
		return done, nil
	})
}

// awaitResult returns the path of the committed average, once it is here and reads back as it was written.
func (c *call) awaitResult(receipt *pb.Receipt) (string, error) {
	for {
		var result *member.Result
		var reading member.Reading
		err := c.await(func(now time.Time) (bool, error) {
			if o := c.member.Outcome(c.Step); o != nil && o.Result() != nil {
				result, reading = o.Result(), o.Result().Reading()
				return true, nil
			}
			return false, c.fetch(now)
		})
		if err != nil {
			return "", err
		}
		if path, err := c.deliver(receipt, result, reading); path != "" || err != nil {
			return path, err
		}
	}
}

// passes takes the outcome of an audit, and has any damaged chunks fetched again.
func (c *call) passes(result *member.Result, damaged []int) bool {
	if len(damaged) > 0 {
		c.log.Warn("the disk damaged a file; fetching it again", "chunks", len(damaged))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, chunk := range damaged {
		result.Forget(chunk)
	}
	return len(damaged) == 0
}

func (c *call) fetch(now time.Time) error {
	holders, stalled := c.member.Fetch(now, c.Step)
	if stalled > fetchPatience || c.member.Outcome(c.Step) == nil {
		return failure(trainer.CodeUnavailable, "step %d is committed, but no peer that still keeps its result answers; ask again, or carry on from a newer step", c.Step).Error
	}
	c.connect(now, holders)
	return nil
}

// connect dials the holders that were asked, and sends the requests.
func (c *call) connect(now time.Time, holders []uint64) {
	for _, id := range holders {
		c.fetching[id] = now
	}
	c.mesh.Tend(now, c.wishes(now))
	c.settle()
}
