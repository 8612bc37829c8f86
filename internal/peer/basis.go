package peer

import (
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// A trainer says which stage its values are for, and which outcome they rest on. It may leave out only what has one
// possible answer: journal/580-a-trainer-says-what-it-has.md.

// basis is the step whose outcome a request rests on, or nil.
func (c *call) basis() *pb.Position {
	if c.State == nil && c.Stage != nil && c.Op == trainer.OpAverage {
		return &pb.Position{Stage: *c.Stage, Step: c.Step - 1}
	}
	return position(c.State)
}

// checkTrainer refuses a trainer that has another recipe, or whose weights may be of a lost step.
func (c *call) checkTrainer() error {
	if err := c.checkAccepted(); err != nil {
		return err
	}
	return c.checkHistory()
}

func (c *call) checkHistory() error {
	at := c.basis()
	if at.GetStep() == 0 || c.History == trainer.NoHistory {
		return nil
	}
	var err error
	if c.History == "" {
		err = c.checkUnnamed(at)
	}
	if err == nil && (c.State != nil || c.History != "") {
		err = c.checkMark(at)
	}
	switch {
	case errors.Is(err, history.ErrLost):
		return failure(trainer.CodeLostHistory, "the run has no step %d in stage %d from which the trainer's state could come; a restore or a "+
			"forced start may have lost it. Keep a copy of the weights, then load ones from before the lost steps, or catch up with no state",
			at.Step, at.Stage)
	case errors.Is(err, history.ErrTooOld):
		return nil // no step can be computed on it
	}
	return err
}

// checkMark is history.ErrLost unless the ledger has the step, with the trainer's history if that names one.
func (c *call) checkMark(at *pb.Position) error {
	mark, err := c.markOf(at)
	if err == nil && c.History != "" && c.History != history.Format(mark.History) {
		return history.ErrLost
	}
	return err
}

// checkUnnamed is for a request without a history. A step's number names one outcome, unless it was decided after a
// restore or a forced start.
func (c *call) checkUnnamed(at *pb.Position) error {
	var doubtfulFrom uint64
	err := c.await(func(time.Time) (bool, error) {
		doubtfulFrom = c.dossier.term.GetDoubtfulFrom()
		return c.epoch != 0, nil // until a conductor is heard, the term may be an earlier life's
	})
	if err != nil || doubtfulFrom == 0 {
		return err
	}
	receipt, err := c.readHistory(at.Stage, at.Step)
	if err != nil || receipt.Epoch < doubtfulFrom {
		return err
	}
	cure := "send the `history` of the last receipt that its weights have, or of the reply that named them. If it has kept none, catch up with no state first"
	if c.State == nil {
		cure = "give `average` the `history` of that step's receipt, as kept with the weights, or \"" + trainer.NoHistory + "\" if its values rest on no earlier average"
	}
	return failure(trainer.CodeLostHistory, "step %d of stage %d may have been decided twice, as the run was restored or forced, and the trainer does not show "+
		"that it goes on from that step and not from a lost one. Keep a copy of the weights, and %s", at.Step, at.Stage, cure)
}

// needsStage is true of a hand-in that says nothing of its stage, though it has something that belongs to one.
func (c *call) needsStage() bool {
	return c.State == nil && c.Stage == nil && (c.Weight > 0 || c.History != "")
}

// checkStageless binds such a hand-in to the only stage that it can be for, or refuses it. The peer must have a schedule.
func (c *call) checkStageless() error {
	if !c.needsStage() {
		return nil
	}
	c.mu.Lock()
	s, tasked := c.member.Schedule(), c.tasked[c.Step%2]
	c.mu.Unlock()
	switch {
	case !s.HasSiblings:
		c.Stage = new(s.Stage)
	case tasked.GetStep() == c.Step:
		c.Stage = new(tasked.Stage)
	case s.Pipelined && c.Weight > 0:
		return failure(trainer.CodeStale, "this peer has given out no microbatches of step %d since it started: throw the gradient away, and ask for them", c.Step)
	default:
		return failure(trainer.CodeBadRequest, "this run has several stages, and may move a peer at any time: give each `average` the `stage` "+
			"that its values are for, as `status` names it (in Go, set the client's Stage)")
	}
	return c.checkHistory()
}

// checkMissed is for a hand-in whose step a stage has committed without this peer. Its trainer is about to go on from there.
func (c *call) checkMissed(stage uint32) error {
	if c.needsStage() {
		c.Stage = &stage
		return c.checkHistory()
	}
	return c.checkStageOf(stage)
}
