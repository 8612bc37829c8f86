package placement

import "testing"

func TestALinkThatWasNeverFullIsTakenForTheUsualOneThatIsAsFast(t *testing.T) {
	swarm := alike(12, 400, 400)
	for i := range 4 {
		swarm.Peers[i].Up, swarm.Peers[i].Down = 900*mbit, 900*mbit
	}
	for i, upMbit := range []float64{520, 950, 100} {
		p := volunteer(uint64(12+i), upMbit, upMbit)
		p.Unfilled = true
		swarm.Peers = append(swarm.Peers, p)
	}
	for i, wantMbit := range []float64{900, 950, 200} {
		if p := withLikelyLinks(swarm).Peers[12+i]; p.Up != wantMbit*mbit || p.Down != p.Up || !p.Unfilled {
			t.Errorf("%+v should have %v Mbit/s, and no right to rest", p, wantMbit)
		}
	}
}

func TestASlowLineThatWasNeverFullRestsWithItsManyLikes(t *testing.T) {
	swarm := alike(30, 100, 400)
	for i := range 10 {
		swarm.Peers[i].Up = 10 * mbit
	}
	swarm.Peers[0].Unfilled = true
	if plan := must(Place(swarm, pipelined(2, 100), 1)); len(plan.Idled) != 10 {
		t.Errorf("%v are idled", plan.Idled)
	}
}

func TestAStepIsNotMadeFarLongerToSeatAFewMore(t *testing.T) {
	toll := func(idled, working int) float64 {
		m := model{work: Work{Overlap: true}, idled: make([]uint64, idled), peers: make([]peer, working)}
		return m.idlingToll()
	}
	if most, half := toll(80, 20), toll(45, 55); most > half+replanGain {
		t.Errorf("four fifths may rest for a gain of %v, and half for %v", most, half)
	}
}
