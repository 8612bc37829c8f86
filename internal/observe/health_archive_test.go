package observe

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAHaltHidesNoWarningOfTheArchives(t *testing.T) {
	for state, verdict := range map[pb.Controls_State]string{pb.Controls_STATE_PAUSED: Paused, pb.Controls_STATE_STOPPED: Stopped} {
		r := New(&pb.Settings{Stages: 1})
		r.lastPlan = &pb.Plan{FirstStep: 5, Controls: &pb.Controls{State: state}}
		health := r.health(time.Unix(1e9, 0), Overview{InTouch: true, Step: 5, Archive: &Archive{Warning: "It lacks a backup."}})
		if health.Verdict != verdict || !slices.Contains(health.Concerns, "It lacks a backup.") {
			t.Errorf("it says %v", health)
		}
	}
}
