package core

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/trainer"
)

// A contribution is a trainer's vector, from when its inspection begins until it is offered.
type contribution struct {
	isInspected bool
	inspectedAt time.Time
	isCoded     bool
	preview     *member.Input // while its parts leave
}

// A claim is the sum of a pipeline's microbatches that a call hands in.
type claim struct {
	from  *station.Sitting
	share member.Share
}

func (c claim) stands() bool { return c.from.Owed() == c.share.Serial }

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
	switch s, tasked := c.core.Member.Schedule(), c.core.tasked[c.Step%step.MostDepth]; {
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

// claimSum finds what an average is the sum of, in a pipeline. If the step has no use for one, the trainer only gets its outcome.
func (c *Call) claimSum(now time.Time) Action {
	m := c.core.Member
	if !m.Schedule().Pipelined {
		return nil
	}
	sitting := c.core.Station.SittingAt(c.Step)
	switch {
	case m.IsPast(c.Step):
	case sitting.Owed() != 0:
		return c.claimFrom(now, sitting)
	case c.Weight > 0 && m.HandedIn(c.Step) == 0:
		return c.finish(c.void(sitting.FaultOr(station.Unasked)))
	case c.Weight < 0:
		return c.finish(Failure(trainer.CodeBadInput, "%v", allreduce.CheckWeight(nil, c.Weight)))
	default:
		c.core.Station.Await(now, c.Step, c.At, nil)
		c.core.settleStation()
	}
	return nil
}

// claimSerial finds the sum that a contribution was asked for.
func (c *Call) claimSerial(now time.Time) Action {
	sitting := c.core.Station.SittingAt(c.Step)
	switch {
	case c.Serial != 0 && sitting.Owed() == c.Serial:
		if c.At == nil && c.Stage == nil {
			c.Stage = new(c.core.Member.Schedule().Stage)
		}
		return c.claimFrom(now, sitting)
	case sitting.HasContributed(c.Serial): // the first reply was lost
		c.outcome.HandIn = c.core.Member.HandedIn(c.Step)
		return c.finish(nil)
	}
	return c.finish(c.void(sitting.FaultOr(station.Unasked)))
}

func (c *Call) claimFrom(now time.Time, sitting *station.Sitting) Action {
	sum, entry := sitting.Contribution(c.Weight)
	if sum != nil {
		c.claim = &claim{sitting, member.Share{Entry: entry, Contribution: *sum}}
		return nil
	}
	// A weight of 0 is how a trainer does without its gradient.
	sitting.Withhold(now, false)
	c.core.settleStation()
	if c.Op == trainer.OpContribute {
		return c.finish(c.void(sitting.Fault()))
	}
	return nil
}

// awaitHold keeps a hand-in back that may not begin its round, but leaves no trainer without an answer past the deadline.
func (c *Call) awaitHold(now time.Time) Action {
	switch patience, isHeld := c.core.Member.Held(c.Step, c.Weight); {
	case !isHeld || c.core.Member.Schedule().Pipelined:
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
	s := m.Schedule()
	if c.claim != nil || (!s.Pipelined && (!m.IsPast(c.Step) || m.HandedIn(c.Step) != 0)) {
		inspector := m.Inspector()
		if c.claim != nil {
			inspector = inspector.Of(c.claim.share)
			inspector.Chunks = &c.core.Station.HandedIn
		}
		c.contribution = contribution{isInspected: true, inspectedAt: now, isCoded: s.Layout.Bits != 0}
		return Inspect{inspector, s.Layout}
	}
	stale := c.bind(now)
	if stale == nil && !s.Pipelined { // the leader learns that the trainer is back
		m.HandIn(now, c.Step, member.Input{Contribution: allreduce.Contribution{Weight: c.Weight}})
	}
	c.core.Settle(now)
	c.core.host.Wake(ReportDue)
	if stale != nil {
		return c.finish(stale)
	}
	if !s.Pipelined {
		return nil
	}
	if c.Weight == 0 { // the round gives that to whoever contributes nothing
		c.outcome.Given = allreduce.NoData
	}
	if m.IsPast(c.Step) {
		return nil
	}
	c.endPhase(now)
	c.outcome.HandIn = cmp.Or(m.HandedIn(c.Step), allreduce.NoData)
	return Notify{Event: trainer.EventAccepted, HandIn: c.outcome.HandIn, Given: c.outcome.Given}
}

// Preview has an input's parts leave before its inspection is over, and reports whether they do.
func (c *Call) Preview(now time.Time, input member.Input) bool {
	if !c.isInspected || (c.claim != nil && !c.claim.stands()) {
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
	input.Sketch, input.Loss, input.Course, input.Trains = c.Sketch, c.Loss, c.Course, c.At != nil
	err := c.bind(now) // first, as its length may have been right for the stage that the peer has left
	switch {
	case c.claim != nil:
		isTaken, err = c.offerSum(now, begun, input, err, refusal)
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

// offerSum tells the station too what becomes of a contribution.
func (c *Call) offerSum(now, begun time.Time, input member.Input, stale, refusal error) (isTaken bool, _ error) {
	defer c.core.settleStation()
	sitting := c.claim.from
	if stale == nil && c.At != nil && c.held.Doubts() { // binding looks only before a step's first contribution
		stale = movedTo(c.core.Member.Schedule().Stage, "this trainer's state has come into doubt. Its peer is in")
	}
	switch {
	case !c.claim.stands() && (sitting.HasContributed(c.claim.share.Serial) || (c.Op == trainer.OpAverage && c.core.Member.IsPast(c.Step))):
		return false, stale
	case !c.claim.stands():
		return false, c.void(sitting.FaultOr(station.Unasked))
	case stale != nil:
		sitting.Withhold(now, false)
		return false, stale
	case refusal != nil:
		sitting.Withhold(now, true)
		return false, Failure(trainer.CodeBadInput, "%v", refusal)
	}
	isTaken = c.core.Member.HandIn(begun, c.Step, input)
	if !isTaken {
		sitting.Withhold(now, false)
		return false, c.void(sitting.Fault())
	}
	sitting.Contributed(now, c.Weight)
	return true, nil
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
	if r.At == nil && r.Stage != nil && r.HandsIn() {
		return &pb.Position{Stage: *r.Stage, Step: r.Step - 1}
	}
	return r.At
}

// stale is the error for a hand-in that was computed for another stage than the peer has in that step, or nil.
func (c *Call) stale() error {
	if at := c.Basis(); !c.HandsIn() || at == nil || !c.held.IsStale(at) {
		return nil
	}
	return movedTo(c.core.Member.Schedule().Stage, "this peer has been moved, its state has come into doubt, or its local steps had another factor. It is now in")
}

// checkStage refuses a hand-in that was computed for another stage than the one that has its step for this peer.
func (c *Call) checkStage(stage uint32) error {
	if at := c.Basis(); (!c.HandsIn() && !c.followsTasks()) || at == nil || at.Stage == stage {
		return nil
	}
	return movedTo(stage, "this peer has been moved to")
}

func movedTo(stage uint32, words string) error {
	return Failure(trainer.CodeStale, "%s stage %d: catch up, and compute the step again", words, stage)
}
