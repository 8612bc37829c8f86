package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
)

type exportCommand struct {
	To string `arg:"" type:"path" help:"The folder in which to create model.safetensors and optimizer.safetensors, beside a copy of the archive's model-files."`
	archiveFlags
	Step *uint64 `placeholder:"N" help:"Take the checkpoint of this step, from 1 on. The default is the newest, which must be of the last step if the run has ended."`
	// Off by default, as the model is then of no one step. Turn it on when stages have ended apart, to have all that each has
	// learnt. The gain was not measured (journal/bugs/last-step-needs-two.md).
	Latest bool `help:"Take each stage's newest state, up to --step if that is given, though their steps differ. Not for a pipeline."`
	// Off by default, as only the ledger knows of steps that were given up while the archive was off. Turn it on for a copy of
	// the folder, whose coordinators' addresses may be others' by now. It saves the wait for them (journal/220-the-model-comes-out.md).
	Offline bool `help:"Dial nobody, and go by the folder alone."`
}

func (c exportCommand) Run(ctx context.Context) error {
	store, choice := archivestore.Store{Dir: c.Dir}, archivestore.Choice{Latest: c.Latest}
	if c.Step != nil {
		if choice.Step = *c.Step; choice.Step == 0 {
			return fmt.Errorf("step 0 has the first weights, of which the archive keeps no record to check an export against: give a later step, "+
				"or leave --step out for the newest. If it has them, they are the files stage-*-step-0-* in %s", store.Snapshots().Dir)
		}
	}
	model, verdict, err := exporter.Choose(ctx, store, choice, c.ledger())
	if err != nil {
		return err
	}
	defer model.Close()
	if refusal := c.refusal(model, verdict); refusal != nil && model.Doubted.IsUnaudited() {
		return fmt.Errorf("nothing was exported, as %w. For the newest model that is not in doubt, add %s", refusal, flagsFor(model))
	} else if refusal != nil {
		return fmt.Errorf("nothing was exported, as %w. To take what the archive has all the same, add %s", refusal, flagsFor(model))
	}
	if err := model.Export(c.To); err != nil {
		return err
	}
	c.describe(model)
	if verdict.Unanswered != nil && !c.Offline {
		fmt.Printf("Warning: no coordinator answers, so the run may have lost that step (%v).\n", verdict.Unanswered)
	}
	var warnings []string
	if c.Step == nil {
		warnings = behind(model, verdict.Last)
	} else if !slices.Contains(verdict.Traces, history.ErrLost) {
		verdict.Traces = nil // older checkpoints are meant to outlast the receipts
	}
	for _, warning := range append(observe.TraceWarnings(model.Step, verdict.Traces), warnings...) {
		fmt.Println("Warning:", warning)
	}
	return nil
}

// ledgerOf asks the coordinators that an archive's folder names.
func ledgerOf(dir string) exporter.Ledger {
	return func(ctx context.Context, model []*pb.Snapshot) (exporter.Verdict, error) {
		return peer.Judge(ctx, dir, model)
	}
}

func (c exportCommand) ledger() exporter.Ledger {
	if !c.Offline {
		return ledgerOf(c.Dir)
	}
	return func(context.Context, []*pb.Snapshot) (exporter.Verdict, error) {
		return exporter.Verdict{}, errors.New("none was asked")
	}
}

// refusal is nil if the model is the one that was asked for. A script reads no warnings.
func (c exportCommand) refusal(model archivestore.Model, verdict exporter.Verdict) error {
	if c.Step != nil {
		return nil
	}
	if err := exporter.Refusal(model, verdict); err != nil || c.Offline || verdict.IsLive {
		return err
	}
	if verdict.Unanswered != nil {
		return fmt.Errorf("no coordinator answers, so the run may have gone further than step %d, or lost it (%w). Start one, or add --offline", model.Step, verdict.Unanswered)
	}
	return exporter.Shortfall(model, verdict)
}

// flagsFor are those that ask for a model by its step.
func flagsFor(model archivestore.Model) string {
	newest := slices.MaxFunc(model.Snapshots(), func(a, b *pb.Snapshot) int { return cmp.Compare(a.Step, b.Step) })
	if model.IsApart() {
		return fmt.Sprint("--latest --step ", newest.Step)
	}
	return fmt.Sprint("--step ", newest.Step)
}

// behind says how the newest model differs from all that was trained.
func behind(model archivestore.Model, last []*pb.Receipt) (warnings []string) {
	if !model.IsApart() {
		return observe.ExportWarnings(model.Step, last)
	}
	for stage := range last {
		warnings = append(warnings, observe.ExportWarnings(model.Stages[stage].Snapshot.Step, last[stage:stage+1])...)
	}
	return warnings
}

// notes are about the states that rest on less than two keys or the archive's own script.
var notes = map[pb.Checkpoint_Basis]string{
	pb.Checkpoint_BASIS_UNSPECIFIED: "was archived by an older release, and no checkpoint names it",
	pb.Checkpoint_BASIS_MIGRATED:    "is the one that an older release left, and was not computed again",
	pb.Checkpoint_BASIS_SINGLE:      "rests on one volunteer, which was alone in its stage, and computed it twice",
	pb.Checkpoint_BASIS_ONCE:        "rests on one volunteer, which was alone in its stage, and computed it only once",
	pb.Checkpoint_BASIS_ACCEPTED:    "rests on one volunteer, whose word the organiser has accepted",
}

// describe says what was exported, and what else the folder has.
func (c exportCommand) describe(model archivestore.Model) {
	if model.IsApart() {
		fmt.Printf("Exported each stage's newest state to %s. They are not of one step.\n", c.To)
	} else {
		fmt.Printf("Exported the model and its optimizer's state after step %d to %s.\n", model.Step, c.To)
	}
	for stage, state := range model.Stages {
		if model.IsApart() {
			fmt.Printf("Stage %d's is of step %d.\n", stage, state.Snapshot.Step)
		}
		if state.Doubt != "" {
			fmt.Printf("Warning: stage %d's state may not be the run's, as %s.\n", stage, state.Doubt)
		} else if note := notes[state.Basis]; note != "" {
			fmt.Printf("Note: stage %d's state %s.\n", stage, note)
		}
		if state.UnauditedStep > 0 {
			fmt.Printf("Note: stage %d's state rests on the volunteers' checkpoint of step %d, which the archive could not audit.\n", stage, state.UnauditedStep)
		}
	}
	if model.Damage != "" {
		fmt.Printf("Warning: %s.\n", model.Damage)
	}
	if model.HasLater {
		fmt.Println("Note: the archive has later states of some stages. To export each stage's newest, add --latest.")
	}
	if model.Doubted != nil {
		fmt.Printf("Warning: %s.\n", model.Doubted.Offer())
	}
}
