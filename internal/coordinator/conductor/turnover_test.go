package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestInALargeRunDeathsGetNoPlanAndNewcomersComeInBatches(t *testing.T) {
	now := time.Unix(1e6, 0)
	c := &Conductor{stageByID: map[uint64]int{}, plannedAt: now}
	c.stages = []*stage{{Conductor: c, last: &pb.Receipt{ElapsedMs: 30_000}}}
	for id := range uint64(160) {
		c.stageByID[id] = 0
	}
	for _, test := range []struct {
		turnover
		after time.Duration
		want  bool
	}{
		{turnover{0, 9}, 5 * time.Minute, false},
		{turnover{0, 10}, 0, true},
		{turnover{0, 1}, tidyEvery, true},
		{turnover{3, 3}, 19 * time.Second, false},
		{turnover{1, 0}, 20 * time.Second, true},
	} {
		if got := c.callsForPlan(now.Add(test.after), test.turnover); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
