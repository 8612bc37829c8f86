package core

import (
	"errors"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	// LeaderPatience sees that no call hangs: it ends when no coordinator has led this peer for this long.
	LeaderPatience = 90 * time.Second
	// RetryAfter this long, what has no signal is looked at again.
	RetryAfter = 250 * time.Millisecond
	// A peer that was away needs a moment to learn how far its stage has come. It is away while it has had no pace for awayAfter.
	catchUpPatience = 5 * time.Second
	awayAfter       = 1200 * time.Millisecond
)

// Errors that end any call.
var (
	ErrStranded = Failure(trainer.CodeLostHistory, "the run has been restored or forced, and has lost steps that this peer has seen: "+
		"stop the trainer, restart the peer, and start the trainer on weights from before those steps, or on none")
	ErrOldLedger = Failure(trainer.CodeUnavailable, "the coordinators' ledger is older than what their peers have seen, so the run waits "+
		"for its organiser to mend that: keep this peer's folder, and ask again later")
	ErrChanged      = Failure(trainer.CodeChanged, "the next step has other code or another recipe. The state is saved, so start the script that goes on with it")
	errOtherEdition = Failure(trainer.CodeStale, "the organiser has changed the run's code or recipe: catch up")
)

// Failure is an error that a trainer is told as it is.
func Failure(code, format string, args ...any) *trainer.Error {
	return &trainer.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// A Request is a trainer.Request without its files.
type Request struct {
	Op   string
	Step uint64
	replica.Trainer
	// Stage, with a hand-in that has no state, is the only one in which it may count.
	Stage *uint32
	// NamesHistory says that the trainer has told which outcome it goes on from.
	NamesHistory       bool
	Weight             float64
	Loss               *float32
	Course             *pb.Course
	LearningRateFactor float64
	Idle, Repeats      bool
	Contributes        bool
	Serial             uint64
	Trainers           int

	skips bool // its trainer waits for a step that may come to need it, or its successor
}

// HandsIn reports whether the request comes with a vector, or with a weight of 0.
func (r Request) HandsIn() bool { return r.Op == trainer.OpAverage || r.Op == trainer.OpContribute }

// A Call is one request of a trainer, on its way through the phases of its route.
type Call struct {
	Request
	core  *Core
	held  *Holdings
	began time.Time
	now   time.Time // of its latest event

	route   []phase // from the one that it is in
	since   time.Time
	due     Action // what the next Advance returns, whatever else happens
	outcome Finish // so far
	isOver  bool

	informedAt  time.Time // since when the peer has known its stage's step
	firstsInUse bool      // another trainer computes on the first weights
	lookup      lookup
	claim       *claim
	contribution
	bench
	journey
}

// A phase returns what the call needs next, or nil once the phase is over.
type phase func(c *Call, now time.Time) Action

var (
	averageRoute = []phase{
		(*Call).awaitSeat, (*Call).awaitStep, (*Call).clearState, (*Call).nameStage, (*Call).claimSum,
		(*Call).awaitHold, (*Call).contribute, (*Call).awaitReceipt, (*Call).awaitResult,
	}
	contributeRoute = []phase{(*Call).claimSerial, (*Call).contribute}
	resultRoute     = []phase{(*Call).awaitStep, (*Call).awaitReceipt, (*Call).noteTrainer, (*Call).awaitResult}
	pipelineRoute   = []phase{(*Call).awaitStep, (*Call).clearState, (*Call).sit, (*Call).doTasks}
	idleRoute       = []phase{(*Call).awaitStep, (*Call).clearState, (*Call).showLate, (*Call).awaitMicrobatches}
	catchUpRoute    = []phase{(*Call).awaitChecked, (*Call).catchUp}
)

// Begin takes a request to average, to contribute, for a result, for microbatches or to catch up.
// Call Advance, and do what it says, until that is a Finish.
func (h *Holdings) Begin(now time.Time, r Request) *Call {
	c := &Call{Request: r, core: h.core, held: h, began: now, now: now, since: now}
	switch {
	case r.Op == trainer.OpAverage:
		c.route = averageRoute
	case r.Op == trainer.OpContribute:
		c.route = contributeRoute
	case r.Op == trainer.OpResult:
		c.route, c.skips = resultRoute, r.At != nil || c.core.Member.HasRefused(r.Step)
	case r.Op == trainer.OpPipeline && r.Idle:
		c.route = idleRoute
	case r.Op == trainer.OpPipeline:
		c.route = pipelineRoute
	default:
		assert.That(r.Op == trainer.OpCatchUp, "a call has a route")
		c.route = catchUpRoute
	}
	if err := h.Refusal(); err != nil {
		c.Abandon(now, err)
		return c
	}
	if r.Op == trainer.OpAverage || r.Op == trainer.OpPipeline {
		c.core.Member.MeetTrainer()
	}
	if r.Op == trainer.OpAverage && r.At == nil { // so no result is all that there is of a model
		c.core.Member.KeepRestored(false)
	}
	return c
}

// Advance takes the call as far as it can go now, and returns what it needs next.
func (c *Call) Advance(now time.Time) Action {
	c.now = now
	if due := c.due; due != nil {
		c.due = nil
		return due
	}
	assert.That(!c.isOver, "a call ends with its Finish")
	if err := c.core.Futility(c.Request, c.held); err != nil {
		return c.finish(err)
	}
	for len(c.route) > 0 {
		switch action := c.route[0](c, now).(type) {
		case nil:
			c.endPhase(now)
		case Wait:
			if err := c.core.Timeout(now, c.began, c.Step); err != nil {
				return c.finish(err)
			}
			return action
		default:
			return action
		}
	}
	return c.finish(nil)
}

func (c *Call) endPhase(now time.Time) { c.route, c.since = c.route[1:], now }

// Abandon has the next Advance end the call with an error, as when its trainer has gone, unless the call has its end already.
// A hand-in that has been taken stands.
func (c *Call) Abandon(now time.Time, why error) {
	c.now = now
	if !c.isOver {
		c.endPreview()
		c.core.Settle(now)
		c.due = c.finish(why)
	}
}

// finish ends the call with what it has so far. The error may be nil.
func (c *Call) finish(err error) Action {
	c.rise()
	c.isOver, c.outcome.Err = true, c.unlessStopped(err)
	return c.outcome
}

// unlessStopped turns a catch-up's "ask again" into "stopped" once the run has ended, as those who could answer have then left.
func (c *Call) unlessStopped(err error) error {
	failed, isTold := errors.AsType[*trainer.Error](err)
	s := c.core.Member.Schedule()
	if c.Op == trainer.OpCatchUp && s != nil && s.RunState == pb.Controls_STATE_STOPPED && isTold && failed.Code == trainer.CodeUnavailable {
		return Failure(trainer.CodeStopped, "the organiser has ended the run after step %d. This trainer does not have that step's model, "+
			"so get it from the organiser (%s)", s.Step-1, failed.Message)
	}
	return err
}

// Futility is the error of a request that nothing will come of, or nil. The peer's own requests have no holdings.
func (c *Core) Futility(r Request, h *Holdings) error {
	s := c.Member.Schedule()
	switch {
	case c.stranded:
		return ErrStranded
	case c.suspended != "":
		return Failure(trainer.CodeSuspended, "this peer is out of the run: %s", c.suspended)
	case c.lines.IsLedgerOld():
		return ErrOldLedger
	case s != nil && s.RunState == pb.Controls_STATE_STOPPED && r.Step >= s.Step:
		return Failure(trainer.CodeStopped, "the organiser has ended the run after step %d: there is nothing left to train", s.Step-1)
	case h == nil:
		return nil
	}
	h.noteEdition()
	switch computes := r.HandsIn() || r.Op == trainer.OpPipeline; {
	case (computes && r.At != nil || r.skips) && !h.MayCompute(r.Step):
		return errOtherEdition
	case computes && s != nil && r.Step >= s.Step && c.BarsOwnScripts(s.Edition) && !h.hasCode: // it gives no recipe, or did before the code was published
		return Failure(trainer.CodeWrongRecipe, OnlyPublished)
	}
	return nil
}

// OnlyPublished is why a script of the volunteer's own is refused.
const OnlyPublished = "this run trains only with its published code: start `swarmweave volunteer` with no script, " +
	"or have the organiser publish again with --own-scripts"

// BarsOwnScripts reports whether an edition has no place for one on this peer. An archive's computes no gradient.
func (c *Core) BarsOwnScripts(edition *pb.Edition) bool {
	return edition.GetOnlyPublished() && !c.config.Launches && c.archive == nil
}

// Timeout is the error of a request about a step that has waited too long for a leader, or nil.
func (c *Core) Timeout(now, began time.Time, step uint64) error {
	switch {
	case now.Sub(began) <= LeaderPatience:
	case now.Sub(c.lines.LastOrderAt()) > LeaderPatience:
		return Failure(trainer.CodeUnavailable, "no coordinator has answered for %v; check the connection, then ask for step %d again", LeaderPatience, step)
	case !c.pacedAt.IsZero() && now.Sub(c.pacedAt) > LeaderPatience:
		return Failure(trainer.CodeUnavailable, "the coordinators have had no place for this peer for %v; ask for step %d again. "+
			"If the run was restored or forced, they have lost steps: restart this peer and its trainer", LeaderPatience, step)
	}
	return nil
}

// awaitStep lasts until the peer has a stage, and the stage is at most one step short of the call's, or could have that open.
func (c *Call) awaitStep(now time.Time) Action {
	s := c.core.Member.Schedule()
	switch {
	case s != nil && c.Step <= s.Step+1:
		return nil
	case s != nil && c.Step < s.Step+step.MostDepth && c.Op == trainer.OpPipeline && c.core.Station.Pipeline().GetOverlap():
		return nil
	case s == nil || c.informedAt.IsZero() || now.Sub(c.core.pacedAt) > awayAfter:
		c.informedAt = now
	case now.Sub(c.informedAt) > catchUpPatience:
		if err := c.checkStage(s.Stage); err != nil {
			return c.finish(err)
		}
		return c.finish(Failure(trainer.CodeWrongStep, "the stage is at step %d, not %d: steps go up by one, and status names the next", s.Step, c.Step))
	}
	return Wait{}
}

// clearState lasts until the trainer may compute on its state: at step 0, when that is fixed as the stage's first.
func (c *Call) clearState(now time.Time) Action {
	const forever = time.Duration(1<<63 - 1)
	if c.At == nil {
		return nil
	}
	waited := now.Sub(c.began)
	if c.firstsInUse {
		waited = forever // another trainer has done the waiting
	}
	switch clearance := c.held.Clear(c.At, c.Start, waited); {
	case clearance.Outdated:
		return c.finish(Failure(trainer.CodeStale, "this peer's stage starts from other weights than the trainer has: catch up, and compute the step again"))
	case clearance.Request != nil:
		return AskFirst{clearance.Request}
	}
	return nil
}

// Answered takes the ledger's answer to an AskFirst, which the holdings must have learnt.
func (c *Call) Answered(reply *pb.FirstWeightsReply) {
	c.firstsInUse, c.hasAsked = reply.GetInUse(), true
}
