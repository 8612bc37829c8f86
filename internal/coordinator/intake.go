package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
)

// recallIntakes tells the conductor what the model had been trained on at each step that the controls' waivers go back to.
// The receipts of those may be long gone.
func (c *Coordinator) recallIntakes(t *term, latest *pb.Controls) error {
	if latest.GetVersion() <= t.recalled {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
	defer cancel()
	intakes := map[uint64]*pb.Intake{}
	for _, waiver := range latest.Waivers {
		if _, isKnown := intakes[waiver.ToStep]; isKnown {
			continue
		}
		intake, err := c.intakeAt(ctx, waiver.ToStep)
		if err != nil {
			return err
		}
		intakes[waiver.ToStep] = intake
	}
	t.recalled = latest.Version
	c.mu.Lock()
	defer c.mu.Unlock()
	t.conductor.Recall(intakes)
	return nil
}

// intakeAt is nil if no step has been decided.
func (c *Coordinator) intakeAt(ctx context.Context, step uint64) (*pb.Intake, error) {
	last, err := c.lastReceipt(ctx)
	if last == nil {
		return nil, err
	}
	since, err := c.ledger.Chronicle(ctx, step)
	if err != nil {
		return nil, err
	}
	isLacked := func(f *pb.Figures) bool { return f.Step > last.Step || chronicle.IsGivenUp(last.Rollbacks, f.Step) }
	return controls.IntakeBack(last, step, slices.DeleteFunc(since.Steps, isLacked)), nil
}

// lastReceipt is the first stage's, or nil.
func (c *Coordinator) lastReceipt(ctx context.Context) (*pb.Receipt, error) {
	last, err := c.ledger.LastReceipt(ctx, 0)
	if errors.Is(err, records.ErrUndecided) {
		err = nil
	}
	return last, err
}

// describeData tells a trainer whether it is to go by the run's place, and, if it asks about another edition, the intake.
func (c *Coordinator) describeData(ctx context.Context, theirs *pb.Recipe, reply *pb.RecipeReply) error {
	if len(reply.Missing) == 0 && (theirs.Since == nil || *theirs.Since == theirs.Edition) {
		return nil
	}
	last, err := c.lastReceipt(ctx)
	reply.Intake = controls.IntakeOf(c.ledger.Settings(), &pb.Plan{Controls: c.controls(ctx)}, last)
	reply.ByPlace = reply.ByPlace || len(reply.Missing) == int(reply.Stages) && reply.Intake != nil
	return err
}
