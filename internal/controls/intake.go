package controls

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Each receipt has an intake, from which the next step's size and its place in the data follow. So neither an abort nor a rewind
// moves a schedule (journal/1041-the-ledger-counts-the-data.md).

const (
	// The samples of a step that has aborted so often may be the cause, and are skipped. The last tries follow a wait.
	mostTries = 4
	// Every task of a pipeline lists them. What is skipped beyond so many delays nothing.
	mostGaps = 256
)

// Plans gives the one that is in force for a step.
type Plans func(step uint64) *pb.Plan

func keepsIntake(run *pb.Settings, plan *pb.Plan, last *pb.Receipt) bool {
	isOneModel := run.Stages <= 1 || run.Pipeline.GetMicrobatches() > 0
	return isOneModel && (last.GetIntake() != nil || Level(plan.GetControls()) >= wire.Level11)
}

// IntakeOf is that after the last receipt, which may be nil, given the next step's plan. It is nil while the run keeps none.
func IntakeOf(run *pb.Settings, plan *pb.Plan, last *pb.Receipt) *pb.Intake {
	if last.GetIntake() != nil || !keepsIntake(run, plan, last) {
		return last.GetIntake()
	}
	next := last.GetStep() + 1
	first := &pb.Intake{Before: last.GetStep(), EditionBefore: last.GetEdition().GetNumber(), Microbatches: MicrobatchesBefore(byNumber(run, plan, next), next)}
	for edition := uint64(0); last != nil && edition <= first.EditionBefore; edition++ {
		first.Editions = append(first.Editions, edition)
	}
	return first
}

// PipelineAt is that of an undecided step, if all between the last receipt and it commit. It is nil without a pipeline.
func PipelineAt(run *pb.Settings, plans Plans, last *pb.Receipt, number uint64) *pb.Pipeline {
	next := last.GetStep() + 1
	intake := IntakeOf(run, plans(next), last)
	if intake == nil || run.Pipeline.GetMicrobatches() == 0 {
		return byNumber(run, plans(number), number)
	}
	before, place := intake.Microbatches, intake.Microbatches+intake.Skipped
	if last.GetIntake() != nil {
		before = last.MicrobatchesBefore + uint64(last.Microbatches)
	}
	sizeOf := func(open uint64) uint32 {
		return byNumber(run, plans(open), intake.Before+intake.Steps+1+open-next).Microbatches
	}
	for earlier := next; earlier < number; earlier++ {
		before, place = before+uint64(sizeOf(earlier)), place+uint64(sizeOf(earlier))
	}
	pipeline := pb.ShallowCopy(run.Pipeline)
	pipeline.Microbatches, pipeline.Growth = sizeOf(number), nil
	pipeline.Surplus = int64(before - (number-1)*uint64(pipeline.Microbatches))
	if pipeline.ByPlace {
		pipeline.Place = &pb.Place{First: place, Gaps: intake.Gaps}
	}
	return pipeline
}

// IntakeAfter is the intake after a receipt, given that before it, which may be nil.
// If the receipt gives steps up, kept is that of the step to which it goes back, or nil if nobody knows it.
func IntakeAfter(run *pb.Settings, before *pb.Intake, r *pb.Receipt, kept *pb.Intake) *pb.Intake {
	if before == nil {
		return nil
	}
	t, byPlace, size := pb.ShallowCopy(before), run.Pipeline.GetByPlace(), uint64(r.Microbatches)
	_, hasTrained := slices.BinarySearch(t.Editions, r.Edition.GetNumber())
	switch {
	case r.Aborted == "":
		t.Steps, t.Weight, t.Tries = t.Steps+1, t.Weight+r.Totals().Weight, 0
		t.Microbatches, t.Lost = t.Microbatches+size, t.Lost+uint64(r.LostMicrobatches)
		t.LastEdition = new(r.Edition.GetNumber())
		if !hasTrained {
			t.Editions = slices.Sorted(slices.Values(append(slices.Clone(t.Editions), r.Edition.GetNumber())))
		}
	case !byPlace:
		t.Skipped += size
	case r.Rollback() == nil && mayBeTheData(r, t.LastEdition != nil && *t.LastEdition == r.Edition.GetNumber()):
		if t.Tries++; t.Tries == mostTries {
			t.Gaps = withGap(t, size, r.Edition.GetNumber())
			t.Skipped, t.Tries = t.Skipped+size, 0
		}
	}
	if r.Rollback() != nil && kept != nil {
		givenUp := t.Microbatches - min(kept.Microbatches, t.Microbatches)
		t.Before, t.Steps, t.Weight, t.Tries = kept.Before, kept.Steps, kept.Weight, 0
		t.Microbatches, t.Lost = t.Microbatches-givenUp, kept.Lost
		if byPlace && givenUp > 0 {
			t.Gaps = withGap(t, givenUp, t.GetLastEdition())
		}
		t.Skipped += givenUp
	}
	return t
}

// mayBeTheData is false of a step that nobody has computed. An edition that has not made the last commit is the likelier
// cause of any other abort, unless two workers have refused one microbatch. Its trainers may refuse to go on from there.
func mayBeTheData(r *pb.Receipt, isEditionProven bool) bool {
	cause := step.Cause(r.Cause)
	return r.Key != nil && cause != step.Cancelled && (isEditionProven || cause == step.RefusedTwice)
}

// withGap gives an intake's gaps and one more, which begins where its model is. No gap ever changes what has been read before
// it, so each source of a mixture goes on from where it was (journal/1170-each-source-skips-its-own.md).
func withGap(t *pb.Intake, microbatches, edition uint64) []*pb.Gap {
	added := &pb.Gap{From: t.Microbatches + t.Skipped, Microbatches: microbatches, Edition: edition}
	for _, gap := range t.Gaps {
		added.From -= gap.Microbatches * (1 + gap.Repeats)
	}
	earlier := slices.Clone(t.Gaps)
	if n := len(earlier) - 1; n >= 0 && earlier[n].From == added.From && earlier[n].Microbatches == microbatches && earlier[n].Edition == edition {
		added.Repeats, earlier = earlier[n].Repeats+1, earlier[:n]
	}
	if len(earlier) == mostGaps {
		return earlier
	}
	return append(earlier, added)
}

// RetriesSamples reports whether a pipeline that goes by its place has had an abort that its samples may have caused.
func RetriesSamples(run *pb.Settings, last *pb.Receipt) bool {
	return run.Pipeline.GetByPlace() && !last.ChangesState() && mayBeTheData(last, true)
}

// IntakeBack is that after an earlier step, given the last receipt and the figures of the steps that the model has had since.
func IntakeBack(last *pb.Receipt, to uint64, since []*pb.Figures) *pb.Intake {
	t := pb.ShallowCopy(cmp.Or(last.Intake, &pb.Intake{Before: last.Step, Microbatches: last.MicrobatchesBefore + uint64(last.Microbatches)}))
	for _, f := range since {
		if f.Step > t.Before {
			t.Steps, t.Weight, t.Lost = t.Steps-min(1, t.Steps), max(0, t.Weight-f.Weight), t.Lost-min(uint64(f.Lost), t.Lost)
		}
		t.Microbatches -= min(uint64(cmp.Or(f.Microbatches, last.Microbatches)), t.Microbatches)
	}
	t.Before = min(t.Before, to)
	return t
}
