package ways_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pipeline/ways"
)

func TestTwoPeersBehindNATKeepOneRelayWhileItIsThere(t *testing.T) {
	peers := []ways.Peer{
		{ID: 1, Site: 1}, {ID: 2, Site: 2, SealKey: []byte{2}},
		{ID: 3, Address: "far", Site: 3, Link: 2e6}, {ID: 4, Address: "near", Site: 2, Link: 1e6},
	}
	var w ways.Ways
	check := func(present []ways.Peer, relay uint64) {
		t.Helper()
		w.Update(present)
		if there, back := w.To(1, 2), w.To(2, 1); there.GetHop() != relay || back.GetHop() != relay || (relay != 0 && (there.SealKey == nil || there.WindowBytes == 0)) {
			t.Errorf("the ways are %v and %v, and not through %d", there, back, relay)
		}
	}
	check(peers, 4)
	peers[2].Link = 1e9
	check(peers, 4)
	if out, in := w.To(1, 3), w.To(3, 1); out.Hop != 3 || out.HopAddress != "far" || in.Hop != 1 || in.HopAddress != "" {
		t.Errorf("one end can be dialled, and the ways are %v and %v", out, in)
	}
	check(peers[:3], 3)
	check(peers[:2], 0)
}
