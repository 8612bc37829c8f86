package peer

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A large file takes seconds to sketch.
func TestAFileThatIsBeingSketchedCountsAsFetchedThoughAnOlderComparisonIsOpen(t *testing.T) {
	p := isolatedPeer(t)
	p.probing.own = []*ownProbe{{snapshot: &pb.Snapshot{Step: 2}, sketch: &pb.Sketch{}}, {snapshot: &pb.Snapshot{Step: 8}}}
	for range 2 {
		standing := &pb.Standing{}
		p.showProbes(time.Now(), &pb.Report{Standing: standing})
		if fetched, probed := standing.Fetching.GetStep(), standing.Probe.GetSnapshot().GetStep(); min(fetched, probed) != 2 || max(fetched, probed) != 8 {
			t.Errorf("the savers are to keep the steps %d and %d", fetched, probed)
		}
		p.probing.own[1].sketch = &pb.Sketch{}
	}
}
