package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
)

// A Verdict is what the ledger says of a model, by stage.
type Verdict struct {
	// Last has the last receipts, or nil for a stage that has decided no step.
	Last []*pb.Receipt
	// Traces are nil, history.ErrLost or history.ErrTooOld.
	Traces []error
	// IsLive says that trainers are known to be at work.
	IsLive bool
	// Disputes may be about steps that were given up.
	Disputes []*pb.Checkpoints_Dispute
	// Unnamed are the stages whose files no checkpoint names.
	Unnamed []uint32
	// Unanswered is why there are only the receipts in the archive's folder to go by, or nil.
	Unanswered error
}

// doubt says why the ledger would not have a model leave the run, or is empty.
func (v Verdict) doubt(model []*pb.Snapshot) (why string) {
	for _, at := range model {
		why = cmp.Or(why, checkpoint.Evidence{File: at, Disputes: v.Disputes, Rollbacks: v.Last[at.Stage].GetRollbacks()}.Doubt())
	}
	return why
}

// A Ledger is asked about each stage's state.
type Ledger func(ctx context.Context, model []*pb.Snapshot) (Verdict, error)

func (ask Ledger) judge(ctx context.Context, store archivestore.Store, model []*pb.Snapshot) Verdict {
	verdict, err := ask(ctx, model)
	if err != nil {
		last := store.LastReceipts(len(model))
		return Verdict{Last: last, Disputes: store.Disputes(last), Unanswered: err}
	}
	return verdict
}

// Choose returns the archive's model of a choice, which the caller must close. It passes over steps that were given up
// while the archive was off, and never gives a lost step for the run's own of that number.
func Choose(ctx context.Context, store archivestore.Store, choice archivestore.Choice, ask Ledger) (archivestore.Model, Verdict, error) {
	model, verdict, err := ask.choose(ctx, store, choice)
	if i := slices.IndexFunc(model.Stages, verdict.hasReplaced); i >= 0 {
		model.Close()
		return archivestore.Model{}, verdict, fmt.Errorf("the archive's model is not the run's step %d, but one that was lost when the run was restored or forced. "+
			"Keep the archive running, and export the step that `status` names. The lost state stays in %s", model.Stages[i].Snapshot.Step, model.Stages[i].Name())
	}
	return model, verdict, err
}

// hasReplaced reports whether the run has decided a state's step again. After a rollback, no number is used twice.
func (v Verdict) hasReplaced(state *archivestore.State) bool {
	at := state.Snapshot
	if v.Last[at.Stage].GetStep() < at.Step || (archivestore.Choice{Last: v.Last}).IsGivenUp(at) {
		return false
	}
	if v.Unanswered != nil || errors.Is(v.Traces[at.Stage], history.ErrTooOld) {
		return state.IsGivenUp()
	}
	return errors.Is(v.Traces[at.Stage], history.ErrLost)
}

// hasLost asks about a state in the place of the model's of its stage.
func (ask Ledger) hasLost(ctx context.Context, model []*pb.Snapshot, at *pb.Snapshot) bool {
	model[at.Stage] = at
	verdict, err := ask(ctx, model)
	return err == nil && errors.Is(verdict.Traces[at.Stage], history.ErrLost)
}

func (ask Ledger) choose(ctx context.Context, store archivestore.Store, choice archivestore.Choice) (archivestore.Model, Verdict, error) {
	model, err := store.Choose(choice)
	if err != nil {
		return model, Verdict{}, err
	}
	verdict := ask.judge(ctx, store, model.Snapshots())
	choice.Last, choice.Disputes = verdict.Last, verdict.Disputes
	if model.Damage == "" && model.Doubted == nil && len(verdict.Disputes) == 0 && !slices.ContainsFunc(model.Snapshots(), choice.IsGivenUp) {
		return model, verdict, nil
	}
	model.Close()
	if choice.Step == 0 && model.Damaged != nil && verdict.Unanswered == nil && ask.hasLost(ctx, model.Snapshots(), model.Damaged) {
		choice.Lost = append(choice.Lost, model.Damaged)
		return ask.choose(ctx, store, choice)
	}
	if model, err = store.Choose(choice); err == nil && verdict.Unanswered == nil {
		verdict = ask.judge(ctx, store, model.Snapshots())
	}
	return model, verdict, err
}

// Refusal says why a model cannot pass for the run's newest checkpoint, or is nil. The schedule then fails, and so does
// the command, unless the organiser has named the step.
func Refusal(model archivestore.Model, verdict Verdict) error {
	switch {
	case slices.Contains(verdict.Traces, history.ErrLost):
		return fmt.Errorf("the archive's newest model is not the run's step %d, but comes from steps that were lost when the run was restored or forced. "+
			"Start the archive again, and export once `status` names a step", model.Step)
	case model.PassedOver() != "":
		return errors.New(model.PassedOver())
	}
	for _, stage := range verdict.Unnamed {
		if state := model.Stages[stage]; state.Basis == pb.Checkpoint_BASIS_SINGLE || state.Basis == pb.Checkpoint_BASIS_ONCE {
			return fmt.Errorf("stage %d's state of step %d rests on one volunteer, and the ledger no longer names it: another computation has differed, or has taken its place. "+
				"Keep the archive running, and see `swarmweave status`", stage, state.Snapshot.Step)
		}
	}
	if why := verdict.doubt(model.Snapshots()); why != "" { // the ledger has learnt of that since the choice
		return errors.New(why)
	}
	return nil
}

// Shortfall is like Refusal, for a model that stops short of the last step of a run which the ledger says has ended.
func Shortfall(model archivestore.Model, verdict Verdict) error {
	if verdict.IsLive || verdict.Unanswered != nil {
		return nil
	}
	for stage, at := range model.Snapshots() {
		if last := observe.LastTrained(verdict.Last[stage]); last > at.Step && model.HasLater && !model.IsApart() {
			return fmt.Errorf("stage %d has reached step %d, and not all have a checkpoint of one later step than %d. To export each one's newest, add --latest to `export`", stage, last, at.Step)
		} else if last > at.Step {
			return fmt.Errorf("the run has reached step %d, and nobody trains, but the archive's newest model is of step %d. %s", last, at.Step, observe.ToExportTheLastStep)
		}
	}
	return nil
}
