package survey

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

func planFrom(step uint64, stages ...[]uint64) *pb.Plan {
	plan := &pb.Plan{Version: step, FirstStep: step}
	for _, peers := range stages {
		plan.Stages = append(plan.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: peers}}})
	}
	return plan
}

func TestThePlannerIsToldOfAnAbsentWorkerUntilItIsBackOrLongGone(t *testing.T) {
	s, book := NewSurveyor(), plans.Open([]*pb.Plan{planFrom(1, []uint64{1}, []uint64{2})})
	for _, c := range []struct {
		atS             int64
		isThere, isBack bool
		forS            float64 // or -1 if it is no absentee
	}{{0, true, false, -1}, {10, false, false, 0}, {50, false, false, 40}, {60, true, true, -1}, {61, true, false, -1}, {70, false, false, 0}, {700, false, false, -1}} {
		survey := &Survey{work: placement.Work{ComputeS: 1}}
		survey.swarm.Peers = []placement.Peer{{ID: 1, Contributes: true}, {ID: 2, Compute: 3, Contributes: c.isThere}}
		isBack, absent := s.followWorkers(time.Unix(1e6+c.atS, 0), survey, book), survey.swarm.Absent
		if isBack != c.isBack || (len(absent) > 0) != (c.forS >= 0) {
			t.Fatalf("after %d s it is back: %t, and %+v are absent", c.atS, isBack, absent)
		}
		if home := survey.swarm.Peers[1].Trained; isBack && (home == nil || *home != 1) {
			t.Errorf("it would be placed as a newcomer")
		}
		if len(absent) > 0 && (absent[0].ForS != c.forS || absent[0].Stage != 1 || absent[0].Compute != 3 || !absent[0].Contributes) {
			t.Errorf("after %d s the planner is shown %+v", c.atS, absent)
		}
	}
}

func TestAMoveIsTakenBackOnlyUntilItsStepHasBegun(t *testing.T) {
	book := plans.Open([]*pb.Plan{planFrom(1, []uint64{1}, []uint64{2, 3}), planFrom(9, []uint64{1, 2}, []uint64{3})})
	for unbegun, want := range map[uint64]int{9: 1, 10: 0} {
		s := &Survey{start: plans.Placement(book.Newest())}
		s.takeBackMoves(Run{Plans: book, Stages: []Stage{{Front: plans.Front{Unbegun: unbegun}}}})
		if got := s.start.StageOf()[2]; got != want || s.IsOvertaken(unbegun) || s.IsOvertaken(unbegun+1) != (want == 1) {
			t.Errorf("before step %d, the search starts with the mover in stage %d", unbegun, got)
		}
	}
}
