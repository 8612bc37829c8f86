package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A cut was once blamed on whoever had the cut peer's seat in the next plan.
func TestNeighboursAreForgottenWhenSeatsAreNumberedAnew(t *testing.T) {
	v, now := boundedStage().seats[0].volunteer, time.Now()
	v.hear(now, &pb.Report{Life: 1, Number: 1, Plan: 1, Traffic: &pb.Traffic{Neighbours: []*pb.Traffic_Neighbour{{Seat: 2, Unheard: true}}}})
	if v.hear(now, &pb.Report{Life: 1, Number: 2, Plan: 1}); len(v.traffic.Neighbours) != 1 {
		t.Error("a report without traffic ended the cut")
	}
	if v.hear(now, &pb.Report{Life: 1, Number: 3, Plan: 2}); len(v.traffic.Neighbours) != 0 {
		t.Error("the cut was carried into another plan")
	}
}

func TestALateReportOfAnEarlierLifeIsNoRestart(t *testing.T) {
	v, now := boundedStage().seats[0].volunteer, time.Now()
	v.hear(now, &pb.Report{Life: 1, Number: 5})
	v.hear(now, &pb.Report{Life: 2, Number: 1})
	if v.hear(now, &pb.Report{Life: 1, Number: 4}) {
		t.Error("it is taken")
	}
	if !v.hear(now, &pb.Report{Life: 1, Number: 6}) {
		t.Error("lives have no order, so one that goes on reporting must be heard")
	}
}
