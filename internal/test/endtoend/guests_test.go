package endtoend_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAStageWithoutAnOwnerBorrowsOne(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.Stages, settings.Bounds = 2, &pb.Bounds{Norm: 1e6} })
	owner := s.add(1)[0]
	s.add(5, declareZero)
	var stages [2][]*volunteer
	home := 0
	testkit.Eventually(t, "one plan for all, and both stages ready", func() bool {
		stages = [2][]*volunteer{}
		plans, seats := map[uint64]bool{}, [2]int{}
		for _, v := range s.volunteers {
			status, err := v.Status(s.ctx)
			if v.id = status.ID; err != nil || !status.Ready {
				return false
			}
			if plans[status.Plan], seats[status.Stage] = true, status.StagePeers; v == owner {
				home = status.Stage
			}
			stages[status.Stage] = append(stages[status.Stage], v)
		}
		return len(plans) == 1 && seats[0]+seats[1] == len(s.volunteers)
	})
	for step := uint64(1); step <= 3; step++ {
		own, borrowing := s.handInAll(step, stages[home]), s.handInAll(step, stages[1-home])
		if receipt, _ := s.wantAverage(own...); len(receipt.Guests) > 0 {
			t.Errorf("the owner's own stage has the guests %v", receipt.Guests)
		}
		if receipt, _ := s.wantAverage(borrowing...); len(receipt.Guests) != 1 || receipt.Guests[0].ID != owner.id || receipt.Slices[0].Owner != owner.id {
			t.Errorf("the other has the guests %v, and the slices %v", receipt.Guests, receipt.Slices)
		}
	}
}

func TestThePeerOfAFailedTrainerAggregatesIfNoOtherCan(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) { settings.Bounds = &pb.Bounds{Norm: 1e6} })
	owner, others := s.add(1)[0], s.add(2, declareZero)
	s.settle()
	for step := uint64(1); step <= 2; step++ {
		s.handIn(owner, step, slices.Repeat([]float32{float32(math.NaN())}, values), 1)
		receipt, average := s.wantAverage(s.handInAll(step, others)...)
		if receipt.Slices[0].Owner != owner.id {
			t.Errorf("the slices are %v", receipt.Slices)
		}
		s.wantToFetch(owner, receipt, average)
	}
}
