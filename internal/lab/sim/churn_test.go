package sim

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestChurnSeeds(t *testing.T) {
	t.Parallel()
	s := runSeeds(t, Churn, *seeds/10)
	faults := s.Fences[pb.Fault_FAULT_ABSENCE:pb.Fault_FAULT_CONTRADICTION]
	if min(slices.Min(faults), s.Folded, s.Repeats, s.Takeovers, s.Ahead, s.Refusals) == 0 || s.Repaired < s.Seeds {
		t.Errorf("too little was repaired: %+v", s.PipelineTally)
	}
}

const inConductor, inStation = "../coordinator/conductor/", "../pipeline/station/"

// The step's own last check turns a gap into an abort. Without it the judge sees the bug itself.
var uncheckedReceipts = edit{"../step/step.go", "err := receipt.Check(s.Shape); err != nil", "err := receipt.Check(s.Shape); false"}

// These are in the shells around the step's cores, whose own bugs package stepsearch plants. Each has the promise that it must be seen to break.
var plantedRepairBugs = map[Promise][]plantedBug{
	rightAverage: {
		{"a repair takes the place of its peer's first sum", []edit{
			{"member/fold.go", "float64(f.earlier.Weight*float64(value))", "0*float64(value)"},
		}},
		{"a repair is folded in with the weight of the first sum", []edit{
			{"member/fold.go", "float64(f.weight*float64(values[i]))", "float64(f.earlier.Weight*float64(values[i]))"},
		}},
	},
	countedOnce: {
		{"a repeat counts", []edit{
			{inStation + "task.go", "Repeat: !g.Counts,", ""},
		}},
		{"a fenced sum is averaged beside its repair", []edit{
			{inConductor + "contributions.go", " || s.stage.followed.Voids(s.stage.index, c.ID)", ""},
			{inConductor + "contributions.go", " || counted != len(s.listed)", " || counted < len(s.listed)"},
			{"../step/world.go", "len(r.Averaged) == len(members) && ", ""},
		}},
		{"a dropped pass is not forgotten", []edit{
			{inStation + "task.go", " Forget: g.forget,", ""},
		}},
	},
	sameBatch: {
		{"a step commits before all its microbatches are in", []edit{
			uncheckedReceipts,
			{"../step/step.go", "return !isWithin(seat.owes, seat.contributed) }", "return !isWithin(seat.owes, seat.contributed) && len(seat.contributions) == 0 }"},
			{"../step/step.go", "areAll && isWithin(seat.owes, seat.contributed)", "areAll && (isWithin(seat.owes, seat.contributed) || len(seat.contributions) > 0)"},
		}},
	},
	rightState: {
		{"dropout is taken for deterministic", []edit{
			{"../peer/core/tasks.go", "IsRepeatable: a.Repeatable", "IsRepeatable: true"},
		}},
	},
	plansInOrder: {
		{"a parcel loses its step on the wire", []edit{
			{"../step/worker/exchange.go", "s, from := w.sheet(p.Key, p.To.Number), before", "s, from := w.sheet(p.Key, p.To.Number), before\nif s != nil {\ns = w.sheet(w.sheets[0].Key, p.To.Number)\n}"},
			{"../step/worker/exchange.go", "return s.Entry == slot.Entry && c != nil", "return c != nil"},
		}},
	},
	commits: {
		{"a heartbeat is not heard", []edit{
			{inStation + "trainer.go", "s.trainer.beats, s.trainer.quiet = true, 0", "s.trainer.beats = true"},
		}},
		{"a dead worker's microbatches are not dealt again", []edit{
			{"../step/repair.go", "vacant.AddAll(seat.holds)\n", "return r, abortf(NoWorker, stage, \"a worker has died\")\n"},
		}},
	},
	nobodyLeft: {
		{"the round takes no second hand-in", []edit{
			{inConductor + "contributions.go", "(is[0].Seat == was[0].Seat && len(is) > len(was))", "false"},
		}},
	},
}

func TestPlantedRepairBugs(t *testing.T) {
	t.Parallel()
	for promise, bugs := range plantedRepairBugs {
		plantAll(t, bugs, Churn, "^TestChurnSeeds$", promise)
	}
}
