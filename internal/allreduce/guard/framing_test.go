package guard_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func both(sender uint64, size float64) []word {
	return []word{{sender, ada, size, false}, {sender, ben, size, false}}
}

// Nobody lies. One peer has a spike, and then the whole stage's values are larger for good.
func TestASuspectIsNotBlamedForItsWholeStagesRise(t *testing.T) {
	for busy := 1; busy <= 5; busy++ {
		g := hear(0, settled(), 2, slices.Concat(both(1, 20), both(2, 2))...)
		for step := 1; step < 8; step++ {
			var words []word
			for id := range busy {
				words = append(words, both(uint64(id+1), 14)...)
			}
			g = hear(step, g, busy, words...)
		}
		if g.Suspensions != nil {
			t.Errorf("%d busy: %v", busy, g.Suspensions)
		}
	}
}

// Peer 2 really sends small values. Peer 1 is honest and never spikes. All witnesses are honest.
func TestNoSenderDragsTheStandardDown(t *testing.T) {
	for _, factor := range []float64{1.5, 2, 3, 4, 4.9} {
		framed := 0
		for seed := range uint64(20) {
			random, g := rand.New(rand.NewPCG(seed, 1)), settled()
			for step := 0; step < 200 && g.Suspensions == nil; step++ {
				g = hear(step, g, 2, slices.Concat(both(1, 2*math.Exp(0.2*random.NormFloat64())), both(2, math.Exp(float64(g.Forward.LogSize))/factor))...)
			}
			if len(g.Suspensions) > 0 && g.Suspensions[0].Id == 1 {
				framed++
			}
		}
		if framed > 0 {
			t.Errorf("factor %v: framed in %d of 20", factor, framed)
		}
	}
}

// For one step only peer 2 is busy, and its only witness lies low. Then the liar says no more than that.
func TestOneStepAloneFramesNobody(t *testing.T) {
	for name, first := range map[string][]word{"sender": both(2, 0.2), "witness": {{2, liar, 0.2, false}}} {
		g := hear(0, settled(), 2, first...)
		for step := 1; step < 8; step++ {
			g = hear(step, g, 2, slices.Concat(both(1, 2), first)...)
		}
		if g.Suspensions != nil {
			t.Errorf("%s: %v", name, g.Suspensions)
		}
	}
}

// A liar is the only witness of three busy peers of five. Two honest ones differ by 2.5 times, and nobody spikes.
func TestALiarCannotBorrowAWitnessOfTheStandard(t *testing.T) {
	g := settled()
	for step := range 8 {
		g = hear(step, g, 5, slices.Concat(both(1, 2.5), both(2, 1), []word{{3, liar, 0.48, false}, {4, liar, 0.48, false}, {5, liar, 0.48, false}})...)
	}
	if g.Suspensions != nil {
		t.Errorf("%v", g.Suspensions)
	}
}
