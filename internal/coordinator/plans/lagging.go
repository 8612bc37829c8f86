package plans

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Without microbatches, a stage can fall far behind. A plan begins beyond the foremost, so it might never get to one that
// gives it peers. A plan with newcomers for it therefore begins sooner there. One with other peers cannot, as no peer goes
// back to an earlier step.

// The ledger checks each stage in which a plan begins sooner, and takes only so many checks at once.
const mostSooner = 100

const severalStages = -1

// Whereabouts say where the plans have their peers. They hold until the book adopts another.
type Whereabouts struct {
	book *Book
	// from has, by the index of a plan, the stage in which it and all later ones put each of their peers.
	from map[int]map[uint64]int
}

// Whereabouts are worked out as they are asked for.
func (b *Book) Whereabouts() Whereabouts { return Whereabouts{b, map[int]map[uint64]int{}} }

// MaySit reports whether a peer that has reached some step could have a seat from a stage's next one on:
// it is in no other at any step to come.
func (w Whereabouts) MaySit(front Front, id, reached uint64) bool {
	first := w.book.inForce(front.Step)
	if w.from[first] == nil {
		w.from[first] = stagesIn(w.book.plans[first:])
	}
	if stage, has := w.from[first][id]; has {
		return stage == front.Stage
	}
	return reached <= front.Unbegun
}

func stagesIn(plans []*pb.Plan) map[uint64]int {
	stages := map[uint64]int{}
	for _, plan := range plans {
		for id, stage := range plan.StagesByPeer() {
			if was, has := stages[id]; has && was != stage {
				stage = severalStages
			}
			stages[id] = stage
		}
	}
	return stages
}

// stageFirstSteps are a new plan's, or nil if it would keep no newcomer waiting.
func (b *Book) stageFirstSteps(plan *pb.Plan, fronts []Front, reached map[uint64]uint64) []uint64 {
	steps, sooner, known := slices.Repeat([]uint64{plan.FirstStep}, len(fronts)), 0, b.Whereabouts()
	for _, front := range fronts {
		isStuck := front.IsStuck && front.Unbegun < plan.FirstStep
		if !isStuck && !placement.IsFarBehind(front.Step, plan.FirstStep) || sooner == mostSooner {
			continue
		}
		ids, seated := PeersIn(plan, front.Stage), PeersIn(b.For(front.Stage, front.Unbegun), front.Stage)
		isNew := func(id uint64) bool { return !slices.Contains(seated, id) }
		cannotSit := func(id uint64) bool {
			step, isKnown := reached[id]
			if !isKnown {
				step = math.MaxUint64
			}
			return !known.MaySit(front, id, step)
		}
		// A seat that its peer has left behind keeps that from being the stage's guest.
		hasMovedOn := func(id uint64) bool { return reached[id] > front.Unbegun && !slices.Contains(ids, id) }
		if (slices.ContainsFunc(ids, isNew) || slices.ContainsFunc(seated, hasMovedOn)) && !slices.ContainsFunc(ids, cannotSit) {
			steps[front.Stage], sooner = front.Unbegun, sooner+1
		}
	}
	if sooner == 0 {
		return nil
	}
	return steps
}

// SeatsSoon reports whether a peer has a seat in a stage, or gets one within a few of its steps.
func (b *Book) SeatsSoon(front Front, id uint64) bool {
	return slices.ContainsFunc(b.plans, func(plan *pb.Plan) bool {
		isNear := plan.Version >= front.Plan.GetVersion() && !placement.IsFarBehind(front.Step, plan.FirstStepIn(front.Stage))
		return isNear && slices.Contains(PeersIn(plan, front.Stage), id)
	})
}
