package pursuit

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// trailing has steps of a second go on for an hour beside a joiner that never gains. It returns the seconds of all respites, and of the longest.
func trailing(down float64, traffic *pb.Traffic) (all, longest int) {
	var p Pursuit
	lag := checkpoint.Lag{Bytes: 5000, ResultBytes: 1000, Up: math.Inf(1), Down: down}
	for second, lasted := int64(0), 0; second < 3600; second++ {
		now := time.Unix(1e9+second, 0)
		p.Receive(traffic)
		if p.Follow(now, Sight{Life: 1, Goal: &pb.Position{}, Lag: lag}); p.HasRespite(now) {
			all, lasted, longest = all+1, lasted+1, max(longest, lasted+1)
			continue
		}
		p.EndStep(Step{Standing: &pb.Standing{}, Lag: lag, EndedAt: now, Deadline: 6 * time.Second, MayPause: true, Starves: true})
		lasted, lag.Bytes = 0, lag.Bytes+lag.ResultBytes
	}
	return all, longest
}

func TestAJoinerThatNeverGainsStopsNoPipeline(t *testing.T) {
	if all, longest := trailing(1e6, nil); all == 0 || all > 72 || longest > 6 {
		t.Errorf("one that gets nothing has paused it for %d s, and %d s at once", all, longest)
	}
	if all, longest := trailing(1e6, &pb.Traffic{ReceivedBytes: 500, IntervalUs: 1e6}); all > 900 || longest < 55 || longest > 60 {
		t.Errorf("one that claims traffic has paused it for %d s, and %d s at once", all, longest)
	}
	if all, _ := trailing(100, nil); all > 0 {
		t.Errorf("one whose own link is too slow has paused it for %d s", all)
	}
}
