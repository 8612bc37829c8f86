package core

import (
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/trainer"
)

// A sleeper's trainer hears this often that it is not forgotten, or it would time out.
const remindEvery = 5 * time.Second

// A journey is a call's way to the next thing that brings its trainer nearer its stage: a state to load, a result to apply,
// or word that it is there.
type journey struct {
	leg        replica.Leg // the last that the replica gave
	reading    member.Reading
	isAudited  bool // all that the leg rests on
	isReported bool // that the trainer waits for a leg
	hasAsked   bool // the ledger, about first weights
	notice     string
	remindedAt time.Time
}

// awaitChecked lasts until the states of an earlier life have been taken up.
func (c *Call) awaitChecked(time.Time) Action {
	if !c.held.IsChecked {
		return Wait{}
	}
	if c.core.archive == nil {
		c.core.Member.MeetTrainer()
	}
	return nil
}

// catchUp follows the replica's legs until one ends the call.
func (c *Call) catchUp(now time.Time) Action {
	if c.isAudited {
		c.isAudited = false
		return c.followLeg(now)
	}
	if c.At == nil || c.leg.Move == replica.Load { // which has failed
		c.held.Tend(now) // lets go of a state that has failed a read
		if c.held.Doubted > 0 {
			return Wait{} // it is being tried once more, and may be the only way
		}
	}
	if c.core.rest.GetRunIsOver() && !c.Last {
		return c.finish(Failure(trainer.CodeStopped, "the run has ended while this peer rested. This trainer does not have the last step's model, so get it from the organiser"))
	}
	leg, err := c.held.Next(now, c.Trainer)
	if errors.Is(err, replica.ErrNoFirst) && !c.hasAsked { // A revocation may have undone them since.
		leg.Move, err = replica.Ask, nil
	}
	c.leg = leg
	if c.core.rest.GetSleeps() && leg.Move == replica.Wait {
		return c.sleep(now)
	}
	if leg.Result != nil {
		c.reading = leg.Result.Reading()
		c.core.Member.Lend(now, leg.Result)
	}
	c.held.Tend(now)
	if !c.isReported {
		c.core.host.Wake(ReportDue)
	}
	c.isReported = leg.Move == replica.Wait
	switch {
	case errors.Is(err, shelf.ErrNoRoom):
		return c.finish(Failure(trainer.CodeNotSaved, "%v: free some space in %s", err, c.core.config.Folder))
	case err != nil:
		return c.finish(Failure(trainer.CodeUnavailable, "%v", err))
	case leg.Move == replica.Wait:
		return c.awaitLeg()
	case len(leg.Then) > 0:
		return Audit{leg.Then}
	}
	return c.followLeg(now)
}

// Audited says that all the results of an Audit have passed.
func (c *Call) Audited() { c.isAudited = true }

func (c *Call) followLeg(now time.Time) Action {
	switch leg := c.leg; leg.Move {
	case replica.Ask:
		return AskFirst{leg.Request}
	case replica.Initialise:
		return Initialise{leg}
	case replica.Load:
		return Load{leg, c.reading}
	case replica.Apply:
		if leg.Result == nil { // the step was aborted
			return c.tell(now, leg.Receipt)
		}
		return c.deliver(leg.Receipt, leg.Result, c.reading)
	case replica.GiveWay:
		return c.finish(ErrChanged)
	case replica.Keep:
		c.outcome.Save = true
	default:
		c.outcome.Current, c.outcome.Save = true, leg.Save
	}
	return c.finish(nil)
}

// Loaded says that the trainer is given the state of a Load or an Initialise in place of its own.
func (c *Call) Loaded() {
	c.held.Loaded(c.leg)
	c.core.Announce()
	c.outcome.Save = c.leg.Move == replica.Initialise && c.leg.Save
	c.due = c.finish(nil)
}

// awaitLeg tells the trainer once if it cannot catch up within the run's deadline.
func (c *Call) awaitLeg() Action {
	s := c.core.Member.Schedule()
	if s == nil || c.notice != "" {
		return Wait{}
	}
	seat, isSeated := s.Seat(c.core.config.ID)
	if !isSeated || s.Seats[seat].Drop.GetDeadlineNeededMs() == 0 {
		return Wait{}
	}
	c.notice = "this peer is left out: " + s.Seats[seat].Drop.Detail
	return Notify{Event: trainer.EventNotice, Notice: c.notice}
}

// sleep is the wait of a trainer whose peer sleeps.
func (c *Call) sleep(now time.Time) Action {
	if now.Sub(c.remindedAt) < remindEvery {
		return Wait{}
	}
	c.notice, c.remindedAt = whyIdled, now
	return Notify{Event: trainer.EventNotice, Notice: c.notice}
}
