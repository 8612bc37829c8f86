package crew

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/step"
)

func TestOnlyFastLinesBehindNATLeaveTheirSites(t *testing.T) {
	peer := func(id uint64, rank int, isReachable bool, link float64) Peer {
		return Peer{Worker: step.Worker{Peer: id}, Rank: rank, IsReachable: isReachable, Link: link}
	}
	peers := []Peer{peer(1, 0, true, 100), peer(2, 1, true, 100), peer(3, 1, false, 2), peer(4, 1, false, 50), peer(5, 2, true, 100)}
	for stage, want := range [][]uint64{{4, 1, 3, 2, 5}, {1, 2, 3, 5, 4}} {
		var line []uint64
		for _, p := range New(step.Key{}, stage, nil).lineUp(peers, false) {
			line = append(line, p.Peer)
		}
		if !slices.Equal(line, want) {
			t.Errorf("stage %d stands as %v, not %v", stage, line, want)
		}
	}
}
