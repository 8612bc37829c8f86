package plans

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

func placed(stages ...[]uint64) (plan placement.Plan) {
	for _, ids := range stages {
		plan.Stages = append(plan.Stages, [][]uint64{ids})
	}
	return plan
}

// propose is for stages that have begun the given steps.
func (b *Book) propose(plan placement.Plan, reached map[uint64]uint64, steps ...uint64) *pb.Plan {
	var fronts []Front
	for stage, step := range steps {
		fronts = append(fronts, Front{stage, step, step + 1, b.For(stage, step), false})
	}
	return b.Propose(plan, &pb.Settings{}, nil, fronts, reached)
}

func twoPairs() *Book {
	b := Open(nil)
	b.propose(placed([]uint64{1, 2}, []uint64{3, 4}), nil, 0, 0)
	b.Adopt(1)
	return b
}

func TestAPlanHoldsOnceItIsStoredAndFromAStepThatNoStageHasBegun(t *testing.T) {
	b := twoPairs()
	b.propose(placed([]uint64{1, 2}, []uint64{3, 5}), nil, 7, 5)
	if b.For(1, 8).Version != 1 || b.StageOf(5) != -1 || b.MayChange(1, 7) || !b.MayChange(1, 8) {
		t.Errorf("before it is stored: %+v", b)
	}
	if newcomers := b.Adopt(5); !slices.Equal(newcomers, []uint64{5}) || b.For(1, 7).Version != 1 || b.For(1, 8).Version != 2 {
		t.Errorf("the newcomers are %v, and the plans %v", newcomers, b.plans)
	}
}

func TestAPlanBeginsSoonerInALaggingStageOnlyForPeersThatWereInNoLaterStep(t *testing.T) {
	reached := map[uint64]uint64{2: 100, 5: 0, 6: 90}
	for comer, want := range map[uint64]uint64{5: 11, 6: 101, 2: 101, 7: 101} {
		b := twoPairs()
		plan := b.propose(placed([]uint64{1}, []uint64{3, 4, comer}), reached, 100, 10)
		b.Adopt(10)
		if plan.FirstStepIn(0) != 101 || plan.FirstStepIn(1) != want || b.SeatsSoon(Front{1, 10, 11, b.For(1, 10), false}, comer) != (want == 11) {
			t.Errorf("with peer %d, the plan is %v", comer, plan)
		}
	}
}
