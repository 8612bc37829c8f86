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

// checkTrainer refuses a trainer that has another recipe, or whose weights may be of a lost step.
func (c *call) checkTrainer() error {
	c.mu.Lock()
	refusal := c.held.Refusal()
	c.mu.Unlock()
	if refusal != nil {
		return refusal
	}
	return c.checkHistory()
}

func (c *call) checkHistory() error {
	at := c.request().Basis()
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
	err := c.await(func(time.Time) bool {
		doubtfulFrom = c.dossier.term.GetDoubtfulFrom()
		return c.core.Epoch() != 0 // until a conductor is heard, the term may be an earlier life's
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
