package observe_test

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAHaltThatIsHeldUpIsAStall(t *testing.T) {
	for _, c := range []struct {
		disagreeing      []string
		lasts            time.Duration
		verdict, concern string
	}{
		{nil, time.Second, observe.Paused, "Edition 1 begins with step 4"},
		{nil, time.Hour, observe.Stalled, "`swarmweave set --edition 0`"},
		{[]string{"ada", "bo"}, time.Second, observe.Stalled, "waits for ada and bo. If one is at fault, `swarmweave revoke` it"},
	} {
		record, now := observe.New(&pb.Settings{Stages: 1}), time.Unix(1e9, 0)
		archive := &pb.ArchiveGlance{Stages: []*pb.ArchiveGlance_Stage{{Disagreeing: c.disagreeing}}}
		for age, at := range []time.Time{now.Add(-c.lasts), now} {
			record.See(at, &pb.Glance{AgeMs: uint64(age + 1), NewestPlan: 1, Archive: archive, Stages: []*pb.Glance_Stage{{Step: 4, Seats: []*pb.Glance_Seat{{Id: 1}}}}})
			record.Planned(at, &pb.Plan{Version: 1, FirstStep: 4, Controls: &pb.Controls{Coming: &pb.Edition{Number: 1}}})
		}
		if health := record.Overview(now, nil).Health; health.Verdict != c.verdict || !strings.Contains(strings.Join(health.Concerns, " "), c.concern) {
			t.Errorf("it says %q, want %s and %q", health, c.verdict, c.concern)
		}
	}
}
