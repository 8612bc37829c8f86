package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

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
