package pacing

import (
	"testing"
	"time"
)

func TestLossesAsALongDelayEndsLeaveTheNoiseAboveZero(t *testing.T) {
	u, now := &Uplink{}, time.Unix(1e9, 0)
	u.Raise(1e6)
	u.base = 0.3
	for _, queue := range []float64{0.3, 0.3, 0.3, 0} {
		u.Observe(now, Sample{Interval: time.Second / 4, Offered: 1e6, Delivered: 1e6, Lost: 2e5, Spent: 1, AllLose: true, Queue: queue})
	}
	if u.noise < 0 { // from where it would run away, and no jitter would ever count again
		t.Errorf("the noise is %v", u.noise)
	}
}
