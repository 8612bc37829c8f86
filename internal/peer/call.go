package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

// What has no bell is looked at again, or tried again, after this long.
const retryAfter = core.RetryAfter

var failure = core.Failure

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
	rest        io.Reader // what follows the request there
	began       time.Time

	flow     *core.Call            // once it is driven. The lock guards it.
	bench    *workbench            // nil unless it is for microbatches
	reply    trainer.Reply         // the files that the final one is to name
	askedAt  time.Time             // when it last asked about first weights
	first    *pb.FirstWeightsReply // the answer to that
	expected []*pb.Tensor          // in that answer
	sum      uint64                // of the result that it has delivered
	zeros    bool                  // that stands in for one that no trainer may have
}

// request is the call's, as the core takes it.
func (c *call) request() core.Request {
	return core.Request{
		Op: c.Op, Step: c.Step, Trainer: replica.Trainer{At: position(c.State), Start: c.start(), Sketch: sketchOf(c.Sketch), Last: c.Last},
		Stage: c.Stage, NamesHistory: c.History != "", Weight: c.Weight, Loss: c.Loss, LearningRateFactor: c.LearningRateFactor,
		Idle: c.Idle, Repeats: c.Repeats, Contributes: c.Contributes, Serial: c.Serial, Trainers: int(c.Trainers),
		Course: &pb.Course{LearningRate: c.LearningRate, WeightLeft: c.WeightLeft},
	}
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
	case trainer.OpCompare:
		return c.compare()
	}
	if err := c.checkTrainer(); err != nil {
		return trainer.Reply{}, err
	}
	c.markState()
	c.dropApplied()
	switch c.Op {
	case trainer.OpSave:
		return trainer.Reply{}, c.save()
	case trainer.OpCatchUp:
		c.lendState(nil)
	}
	end := c.drive()
	reply := c.reply
	reply.HandIn, reply.Given = nameOf(end.HandIn), nameOf(end.Given)
	reply.Current, reply.Save, reply.SaveMayWait = end.Current, end.Save, end.SaveMayWait
	if end.Receipt != nil {
		reply.Receipt = view.Receipt(end.Receipt)
	}
	if end.IsCounted {
		reply.Counted = c.namesIn(end.HandIn)
		reply.Unnamed = len(reply.Counted) == 0 && end.HandIn != end.Given
	}
	return reply, end.Err
}

// nameOf is empty for no hand-in.
func nameOf(handIn uint64) string {
	if handIn == 0 {
		return ""
	}
	return identity.FormatID(handIn)
}

// drive does what the core's call needs, without the lock, until that is over.
func (c *call) drive() core.Finish {
	request := c.request()
	c.tell(func(now time.Time) { c.flow = c.held.Begin(now, request) })
	for {
		c.mu.Lock()
		action := c.flow.Advance(time.Now())
		changed := c.changed
		c.mu.Unlock()
		if end, isOver := action.(core.Finish); isOver {
			return end
		}
		if err := c.do(action, changed); err != nil {
			c.tell(func(now time.Time) { c.flow.Abandon(now, err) })
		}
	}
}

func (c *call) do(action core.Action, changed <-chan struct{}) error {
	switch action := action.(type) {
	case core.Wait:
		return c.wait(changed)
	case core.Notify:
		if action.Event == trainer.EventContribute {
			c.bench.askFor(action)
			break
		}
		c.emit(trainer.Reply{Event: action.Event, Notice: action.Notice, HandIn: nameOf(action.HandIn), Given: nameOf(action.Given)})
	case core.CheckHistory:
		c.Stage = &action.Stage
		return c.checkHistory()
	case core.ReadReceipt:
		return c.readOutcome(action)
	case core.AskFirst:
		err := c.askAboutFirst(action.Request)
		c.tell(func(time.Time) { c.flow.Answered(c.first) })
		return err
	case core.Inspect:
		return c.handIn(action)
	case core.Compute:
		c.bench.give(action)
	case core.Audit:
		c.audit(action.Results)
	case core.Deliver:
		return c.deliver(action)
	case core.Load:
		return c.load(action)
	case core.Initialise:
		return c.initialise(action.Leg)
	}
	return nil
}

// wait returns once something may have changed.
func (c *call) wait(changed <-chan struct{}) error {
	var tasks <-chan struct{}
	if c.bench != nil {
		tasks = c.taskBell(c.Step)
	}
	select {
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-changed:
	case <-tasks:
	case <-time.After(retryAfter):
	}
	return nil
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

// await calls check, with the lock held, whenever something may have changed, until it is done or the core ends the wait.
func (c *call) await(check func(now time.Time) (done bool)) error {
	request := c.request()
	var held *core.Holdings
	if c.held != nil { // or else the call is the peer's own
		held = c.held.Holdings
	}
	for {
		c.mu.Lock()
		now := time.Now()
		err := c.core.Futility(request, held)
		done := err == nil && check(now)
		if err == nil && !done {
			err = c.core.Timeout(now, c.began, c.Step)
		}
		changed := c.changed
		c.mu.Unlock()
		if done || err != nil {
			return err
		}
		if err := c.wait(changed); err != nil {
			return err
		}
	}
}

// awaitNews waits until anything changes, or for a moment.
func (c *call) awaitNews() error {
	waited := false
	return c.await(func(time.Time) (done bool) {
		done, waited = waited, true
		return done
	})
}
