package bandwidth_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// An uplink has a sender that gets each pace half a second after the sample that led to it.
type uplink struct {
	gauge  *bandwidth.Gauge
	now    time.Time
	orders [2]float64
	queueS float64
}

// run returns the part of the link that was used, and its longest queue.
func (u *uplink) run(rate float64, seconds int) (used, longestS float64) {
	const intervalS = 0.25
	for range seconds * 4 {
		pace := u.orders[0]
		u.queueS += (pace/rate - 1) * intervalS
		idleS := max(0, -u.queueS)
		u.queueS += idleS
		used, longestS = used+intervalS-idleS, max(longestS, u.queueS)

		u.now = u.now.Add(time.Second / 4)
		u.gauge.Observe(u.now, bandwidth.Sample{
			Bytes: rate * (intervalS - idleS), Interval: time.Second / 4, Lag: time.Duration(u.queueS * 1e9), Offered: pace, Uplink: true,
		})
		u.orders = [2]float64{u.orders[1], u.gauge.Pace()}
	}
	return used / float64(seconds), longestS
}

func TestAnUplinkIsKeptFullWithAShortQueueWhenItsRateDrifts(t *testing.T) {
	const believed = 1.2e6
	for _, rate := range []float64{0.8, 0.9, 0.97, 1, 1.03, 1.1, 1.3} {
		u := uplink{gauge: bandwidth.Recall(believed, believed, 0, true), now: time.Unix(1e9, 0), orders: [2]float64{believed, believed}}
		u.run(believed, 10)
		u.run(rate*believed, 30)
		if used, longestS := u.run(rate*believed, 60); used < 0.998 || longestS > 0.03 {
			t.Errorf("at %v times its old rate, %.4f of the link was used, with a queue of up to %.3f s", rate, used, longestS)
		}
	}
}
