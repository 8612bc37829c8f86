package guard_test

import (
	"slices"
	"testing"
)

// Five keys of eight hand in wild gradients. Those of five persons would be a true spike.
func TestOnePersonsKeysSetNoStandard(t *testing.T) {
	for person, counts := range map[uint64]bool{0: true, 7: false} {
		s := newStage(t, slices.Repeat([]float64{8}, 8)...)
		for range 20 {
			s.round()
		}
		for _, v := range s.volunteers[:5] {
			v.person, v.gradient = person, times(100)
		}
		if s.round(); (slices.Max(s.used[:5]) > 0) != counts || slices.Contains(s.used[5:], 0) {
			t.Errorf("as person %d, the weights are %v", person, s.used)
		}
	}
}

func TestAWildGradientBesideOnePersonsMachinesDoesNotBecomeTheUsualOne(t *testing.T) {
	s := newStage(t, slices.Repeat([]float64{8}, 5)...)
	for _, v := range s.volunteers {
		v.person = 7
	}
	s.volunteers[4].person, s.volunteers[4].gradient = 8, times(100)
	s.round()
	for step := 2; step <= 20 && len(s.last.Suspensions) == 0; step++ {
		if s.round(); s.used[4] > 0 || slices.Contains(s.used[:4], 0) {
			t.Fatalf("in step %d the weights are %v", step, s.used)
		}
	}
}

func TestOnePersonsNeighboursFrameNobodyElse(t *testing.T) {
	for sender, suspensions := range map[uint64]int{0: 0, 5: 0, 7: 1} {
		g := settled()
		for step := range 6 {
			peers := told(3, slices.Concat(sound(2), sound(3), both(1, 20)))
			peers[0].Person, peers[0].Sightings[0].Person, peers[0].Sightings[1].Person = sender, 7, 7
			g = commit(step, g, peers)
		}
		if len(g.Suspensions) != suspensions {
			t.Errorf("against person %d they bring about %v", sender, g.Suspensions)
		}
	}
}
