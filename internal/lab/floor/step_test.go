package floor

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func TestAStepsLimitIsAsWorkedOutByHand(t *testing.T) {
	peers := func(count int, mbit, compute, share float64, reachable bool) (all []Presence) {
		e := scenario.NewEntry("peer", count, "here", mbit, mbit)
		e.Compute, e.Reachable = compute, reachable
		for i := range count {
			all = append(all, Presence{e.Peer(i), share})
		}
		return all
	}
	// A vector has 80 Mbit, and an activation 8.
	for name, c := range map[string]struct {
		stages int
		peers  []Presence
		wantS  float64
	}{
		"GPUs alone":                     {4, peers(8, 1e6, 1, 1, true), 4 * 100 * 0.1 / 8},
		"half of the time":               {4, peers(8, 1e6, 1, 0.5, true), 4 * 100 * 0.1 / 4},
		"links, in stages of two":        {2, peers(4, 100, 100, 1, true), (50*8 + 80) / 100.0},
		"the middle has two neighbours":  {3, peers(4, 100, 100, 1, true), (100*8 + 80) / 100.0},
		"owners carry the others' parts": {2, peers(8, 100, 0.8, 1, true), 3.175}, // n = 25 / T work, and 800 T = 1600 + 80 n + 80 (n - 4)
		"slow lines rest":                {2, append(peers(4, 100, 100, 1, true), peers(50, 1, 100, 1, false)...), (50*8 + 80) / 100.0},
		"nobody computes":                {1, peers(2, 100, 0, 1, true), math.Inf(1)},
	} {
		s := &scenario.Scenario{Network: scenario.Network{MTU: 1 << 30}, Work: scenario.NewWork(10, 1, 60)}
		s.Work.Stages, s.Work.Microbatches, s.Work.ComputeS, s.Work.ActivationMB = c.stages, 100, 0.1, 1
		if got := StepS(s, c.peers); got != c.wantS && !(math.Abs(got/c.wantS-1) < 0.003) {
			t.Errorf("%s: %v s, want %v", name, got, c.wantS)
		}
	}
}
