package conductor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestNoStepOpensWithAnInterimSeatThatAPlanIsTakingBack(t *testing.T) {
	const newcomer = 7
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.join(newcomer)
	if p.pass(t, 5*time.Second); len(p.plan.Interim) != 1 {
		t.Fatalf("the plan is %v", p.plan)
	}
	p.reports[newcomer].Leaving, p.isSlow = true, true
	for p.plan.Version == 2 {
		p.pass(t, time.Second)
	}
	p.finishStep(t, 1)
	p.PlanStored(p.now)
	p.pass(t, time.Second)
	stage := p.Glance(p.now).Stages[1]
	if stage.Step != 12 || slices.ContainsFunc(stage.Seats, func(s *pb.Glance_Seat) bool { return s.Id == newcomer }) {
		t.Errorf("step %d has the seats %v, and the ledger %v", stage.Step, stage.Seats, p.plan.Interim)
	}
}

// In the end no plan would fit into the ledger.
func TestAKeyThatComesAndGoesDoesNotSwellThePlans(t *testing.T) {
	const key = 7
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.join(key)
	for range 10 {
		p.pass(t, 5*time.Second)
		p.reports[key].Leaving = true
		p.pass(t, 35*time.Second)
		p.reports[key].Leaving = false
	}
	if p.plan.Version < 20 || len(p.plan.Interim) > 2 {
		t.Errorf("plan %d has %d interim seats", p.plan.Version, len(p.plan.Interim))
	}
}

func TestACrowdInALaggingStageIsDividedIntoGroups(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.pass(t, 2*time.Second)
	for id := range uint64(300) {
		p.join(10 + id)
	}
	p.pass(t, time.Second)
	sizes := []int{}
	first := &pb.Plan{Stages: []*pb.Plan_Stage{{}, {Groups: []*pb.Plan_Group{{Peers: []uint64{5}}}}}}
	for _, group := range first.With(p.plan.Interim, 12).Stages[1].Groups {
		sizes = append(sizes, len(group.Peers))
	}
	if len(p.plan.Interim) < 100 || slices.Max(sizes) > 64 {
		t.Errorf("%d newcomers make groups of %v", len(p.plan.Interim), sizes)
	}
}

// Its steps abort for want of weight, so it loses nothing by skipping them.
func TestAPeerDoesNotWaitForALaggingStageWhoseWeightsAreAllZero(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7, 8})
	p.giveStates(1, 7, 8)
	p.pass(t, 2*time.Second)
	p.reports[7].HandIn, p.reports[8].HandIn = &pb.HandIn{Id: 7}, &pb.HandIn{Id: 8}
	for p.steps[1] == 10 {
		p.pass(t, 100*time.Millisecond)
	}
	p.reports[7].HandIn, p.reports[8].HandIn = nil, nil
	if p.pass(t, 80*time.Second); len(p.present(0))+len(p.present(1)) != 8 || len(p.present(1)) < 3 {
		t.Errorf("after the steps %v, the stages have %v and %v", p.steps, p.present(0), p.present(1))
	}
}
