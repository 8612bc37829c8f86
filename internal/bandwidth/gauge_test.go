package bandwidth

import (
	"testing"
	"time"
)

// A link that is not known to have fallen takes its low rate for its own, and climbs back a tenth at a time.
func TestAFallIsRememberedHoweverItComes(t *testing.T) {
	for name, rates := range map[string][]float64{"at once": {2e6}, "in steps": {30e6, 20e6, 12e6, 7e6, 4e6}} {
		g, now := Guess(50e6, 0), time.Unix(1e9, 0)
		carry := func(rate float64, lag time.Duration) {
			for range 8 {
				now = now.Add(250 * time.Millisecond)
				g.Observe(now, Sample{Bytes: rate / 4, Interval: 250 * time.Millisecond, Lag: lag, Offered: 50e6})
			}
		}
		carry(45e6, 0) // it was never full
		for _, rate := range rates {
			carry(rate, time.Second)
		}
		if !g.IsFallen() {
			t.Errorf("%s: it does not count as fallen at %v Mbit/s", name, g.LogValue())
		}
	}
}

func TestRecallKeepsALowerBoundALowerBound(t *testing.T) {
	const believed, proven = 8e6, 2e6
	for _, filled := range []bool{false, true} {
		g := Recall(believed, proven, 0, filled)
		if g.Found() != filled || g.Rate() > proven/Headroom || g.Proven() < proven {
			t.Errorf("filled is %v, but found is %v, at %v Mbit/s", filled, g.Found(), g.LogValue())
		}
	}
}
