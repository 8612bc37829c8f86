package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestStragglersCannotKeepAStepOpenButDeathsCan(t *testing.T) {
	for name, c := range map[string]struct {
		reason          pb.Drop_Reason
		afterS, repairS float64
		aborted         bool
	}{
		"a straggler soon after the deadline":    {pb.Drop_REASON_TOO_SLOW, 15, 1, false},
		"one long after":                         {pb.Drop_REASON_TOO_SLOW, 21, 1, true},
		"one long after, where repairs are slow": {pb.Drop_REASON_TOO_SLOW, 21, 8, false},
		"a death long after":                     {pb.Drop_REASON_SILENT, 60, 1, false},
	} {
		s, start := stageOf(8), time.Now()
		s.start(start, start)
		s.deadline, s.seconds, s.changed = 10*time.Second, c.repairS, false
		now, seat := start.Add(seconds(c.afterS)), s.seats[0]
		seat.drop, seat.droppedAt = seat.dropped(c.reason, ""), now
		if s.decide(now); s.decided != c.aborted {
			t.Errorf("%s: want it aborted: %v", name, c.aborted)
		}
	}
}
