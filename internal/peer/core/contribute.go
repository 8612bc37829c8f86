package core

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// A contribution is a trainer's vector, from when its inspection begins until it is offered.
type contribution struct {
	isInspected bool
	inspectedAt time.Time
	isCoded     bool
	preview     *member.Input // while its parts leave
}

// awaitSeat lasts until the peer has a schedule. For a joiner that can take a whole step, so it ends the call,
// with the receipt, if the call's step has been committed without this peer.
func (c *Call) awaitSeat(time.Time) Action {
	switch missed, isTooOld := c.lookup.take(); {
	case isTooOld, missed != nil && (missed.Aborted != "" || c.core.memberOf(missed) != nil):
		return nil // awaitReceipt will say what became of the step
	case missed != nil && c.needsStage(): // its trainer is about to go on from there
		c.Read(missed)
		return c.takeForStage(missed.Stage)
	case missed != nil:
		if err := c.checkStage(missed.Stage); err != nil {
			return c.finish(err)
		}
		c.outcome.Receipt = missed
		return c.finish(c.leftOut(missed))
	}
	s, waiting := c.core.Member.Schedule(), c.core.waiting
	switch {
	case s != nil && (c.core.voidEpoch == 0 || s.Epoch > c.core.voidEpoch):
		return nil
	case c.Step <= waiting.GetStep():
		return ReadReceipt{waiting.GetStage(), c.Step}
	}
	return Wait{}
}

// needsStage is true of a hand-in that says nothing of its stage, though it has something that belongs to one.
func (c *Call) needsStage() bool {
	return c.At == nil && c.Stage == nil && (c.Weight > 0 || c.NamesHistory)
}

// nameStage binds such a hand-in to the only stage that it can be for, or refuses it: journal/580-a-trainer-says-what-it-has.md.
func (c *Call) nameStage(time.Time) Action {
	switch s, tasked := c.core.Member.Schedule(), c.core.tasked[c.Step%2]; {
	case !c.needsStage():
		return nil
	case !s.HasSiblings:
		return c.takeForStage(s.Stage)
	case tasked.GetStep() == c.Step:
		return c.takeForStage(tasked.Stage)
	case s.Pipelined && c.Weight > 0:
		return c.finish(Failure(trainer.CodeStale, "this peer has given out no microbatches of step %d since it started: throw the gradient away, and ask for them", c.Step))
	}
	return c.finish(Failure(trainer.CodeBadRequest, "this run has several stages, and may move a peer at any time: give each `average` the `stage` "+
		"that its values are for, as `status` names it (in Go, set the client's Stage)"))
}

func (c *Call) takeForStage(stage uint32) Action {
	c.Stage = &stage
	return CheckHistory{stage}
}

// awaitHold keeps a hand-in back that may not begin its round, but leaves no trainer without an answer past the deadline.
func (c *Call) awaitHold(now time.Time) Action {
	switch patience, isHeld := c.core.Member.Held(c.Step, c.Weight); {
	case !isHeld:
		return nil
	case now.Sub(c.since) >= patience:
		return c.finish(Failure(trainer.CodeUnavailable, "the others still compute step %d, and this peer may not be first, "+
			"as its early hand-ins have had steps aborted: nothing was taken, so hand it in again", c.Step))
	}
	return Wait{}
}

// contribute has the trainer's vector inspected, unless the step has been decided already. Reading it would then only keep
// the outcome from the trainer.
func (c *Call) contribute(now time.Time) Action {
	m := c.core.Member
	if !m.IsPast(c.Step) || m.HandedIn(c.Step) != 0 {
		layout := m.Schedule().Layout
		c.contribution = contribution{isInspected: true, inspectedAt: now, isCoded: layout.Bits != 0}
		return Inspect{m.Inspector(), layout}
	}
	stale := c.bind(now)
	if stale == nil { // the leader learns that the trainer is back
		m.HandIn(now, c.Step, member.Input{Contribution: allreduce.Contribution{Weight: c.Weight}})
	}
	c.core.Settle(now)
	c.core.host.Wake(ReportDue)
	if stale != nil {
		return c.finish(stale)
	}
	return nil
}

// Preview has an input's parts leave before its inspection is over, and reports whether they do.
func (c *Call) Preview(now time.Time, input member.Input) bool {
	if !c.isInspected {
		return false
	}
	if fits := c.bindPreview(); !fits {
		return false
	}
	if begins := c.core.Member.Preview(c.Step, input); !begins {
		return false
	}
	c.preview = &input
	c.core.Sender.Start(now, c.core.Member.FrameBytes())
	c.core.Settle(now)
	return true
}

func (c *Call) endPreview() {
	if c.preview != nil {
		c.core.Member.EndPreview(*c.preview)
	}
	c.contribution = contribution{}
}

// Offer takes an input that has been inspected, or the error for which it is refused. If it reports that the input is taken,
// the member reads that until the schedule has moved past the step.
func (c *Call) Offer(now time.Time, input member.Input, refusal error) (isTaken bool) {
	assert.That(c.isInspected, "an Inspect comes before an Offer")
	m, begun := c.core.Member, now
	if c.isCoded { // only a target counts the inspection's time
		begun = c.inspectedAt
	}
	input.Sketch, input.Loss, input.Trains = c.Sketch, c.Loss, c.At != nil
	err := c.bind(now) // first, as its length may have been right for the stage that the peer has left
	switch {
	case err != nil:
	case refusal != nil:
		m.Refuse(now, c.Step, refusal)
		err = Failure(trainer.CodeBadInput, "%v", refusal)
	default:
		isTaken = m.HandIn(begun, c.Step, input)
	}
	if isTaken && c.Weight > 0 {
		c.core.Sender.Start(now, m.FrameBytes())
	}
	c.endPreview()
	c.endPhase(now)
	c.core.Settle(now)
	c.core.host.Wake(ReportDue)
	if stands := m.HandedIn(c.Step); err != nil {
		c.due = c.finish(err)
	} else if stands != 0 { // or else the step is over
		c.outcome.HandIn, c.outcome.Given = stands, input.HandIn
		c.due = Notify{Event: trainer.EventAccepted, HandIn: stands, Given: input.HandIn}
	}
	return isTaken
}

// bind ties a hand-in to the stage that it was computed for, so that no other stage can count it.
func (c *Call) bind(now time.Time) error {
	c.held.NoteFactor(c.Step, c.LearningRateFactor)
	isBound := true
	if c.At != nil {
		isBound = c.held.Bind(now, c.Trainer)
	} else if c.Stage != nil {
		isBound = c.held.BindStage(c.Step, *c.Stage)
	}
	if isBound {
		return nil
	}
	return c.stale()
}

// bindPreview comes before the hand-in is bound.
func (c *Call) bindPreview() (fits bool) {
	if c.At == nil && c.Stage != nil {
		c.held.NoteFactor(c.Step, c.LearningRateFactor)
		return c.held.BindStage(c.Step, *c.Stage)
	}
	return c.stale() == nil
}

// Basis is the step whose outcome a request rests on, as far as the trainer says, or nil.
func (r Request) Basis() *pb.Position {
	if r.At == nil && r.Stage != nil && r.Op == trainer.OpAverage {
		return &pb.Position{Stage: *r.Stage, Step: r.Step - 1}
	}
	return r.At
}

// stale is the error for a hand-in that was computed for another stage than the peer has in that step, or nil.
func (c *Call) stale() error {
	if at := c.Basis(); c.Op != trainer.OpAverage || at == nil || !c.held.IsStale(at) {
		return nil
	}
	return movedTo(c.core.Member.Schedule().Stage, "this peer has been moved, its state has come into doubt, or its local steps had another factor. It is now in")
}

// checkStage refuses a hand-in that was computed for another stage than the one that has its step for this peer.
func (c *Call) checkStage(stage uint32) error {
	if at := c.Basis(); c.Op != trainer.OpAverage || at == nil || at.Stage == stage {
		return nil
	}
	return movedTo(stage, "this peer has been moved to")
}

func movedTo(stage uint32, words string) error {
	return Failure(trainer.CodeStale, "%s stage %d: catch up, and compute the step again", words, stage)
}
