package survey

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/placement"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTheBarLiesBetweenThoseWhoRestAndThoseWhoWork(t *testing.T) {
	const mbit, slow, fast = 125_000, 2, 400
	s := Survey{work: placement.Work{Stages: 2, GroupMin: 16, GroupMax: 64, VectorBytes: 50e6, StateBytes: 150e6, Microbatches: 32, ActivationBytes: 0.5e6, ComputeS: 0.5}}
	for id := range uint64(12) {
		peer := placement.Peer{ID: id + 1, Up: fast * mbit, Down: fast * mbit, Compute: 1, Reachable: true, Aggregates: true, Contributes: true}
		if id >= 8 {
			peer.Up = slow * mbit
		}
		s.swarm.Peers = append(s.swarm.Peers, peer)
	}
	testkit.Check(t, s.Place())
	bar := s.Bar()
	if bar.Resting != 4 || bar.StageBytes != 200e6 || bar.LeastRate <= slow*mbit || bar.LeastRate > fast*mbit || s.rests(bar.LeastRate) || !s.rests(bar.LeastRate/1.3) {
		t.Errorf("the bar is %v", bar)
	}
	s.work.NobodyRests = true
	if testkit.Check(t, s.Place()); s.Bar().LeastRate != 0 {
		t.Errorf("where nobody may rest, the bar is %v", s.Bar())
	}
}
