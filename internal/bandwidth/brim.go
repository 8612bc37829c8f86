package bandwidth

import "time"

// What a link carries in one sample is known to about 3%, so a gauge that goes by that must leave room. But a short
// queue that neither grows nor shrinks shows the rate exactly, and while it stands the link is never idle.
// So an uplink that its sender's pacer keeps full is steered by its queue. A downlink is not: frames from many
// senders arrive at random, and make a queue long before it is full.

const (
	// The queue to hold. It is longer than a busy receiver's delays, which must not pass for one.
	brimLag = 12 * time.Millisecond
	// A longer one may hide a full buffer and more bytes behind it. One longer still is left to the bolder rules.
	longLag     = 24 * time.Millisecond
	mostBrimLag = 40 * time.Millisecond
	// A queue is brought to its length in about this long: twice the time from a report to its order.
	steerTime = time.Second
	// While the queue is short, the rate grows by this much for each sample that it has been so. After so many,
	// which makes 6%, the link has become faster and is tried in leaps.
	creep            = 0.0002
	mostShortSamples = 24
)

// A brim is the state of that steering.
type brim struct {
	steering bool
	excess   float64 // of the pace over the rate
	long     int     // samples in a row with a long queue
	short    int     // samples since the queue last had its length
}

// steer takes a sample of an uplink that is at its known limit, and reports whether it was one.
func (g *Gauge) steer(now time.Time, s Sample) bool {
	const nearlyAll, all = 0.9, 0.95
	known := g.confirmed && !g.IsFallen() && g.step < boldStep
	filled := len(g.window) >= heldSamples && g.carried(heldSamples) > nearlyAll*g.rate && (s.Ending || s.Offered > nearlyAll*g.rate)
	b := &g.brim
	if b.steering = s.Uplink && known && filled && s.Lag <= mostBrimLag; !b.steering {
		return false
	}
	if b.long++; s.Lag < longLag {
		b.long = 0
	}
	if b.excess = float64(brimLag-s.Lag)/float64(steerTime) - perSample*float64(min(b.long, mostSamples)); s.Ending {
		b.excess -= float64(brimLag) / float64(steerTime) // a packet that is lost now would be the tail of the round
	}
	g.crowded, g.swamped, g.full, g.lag, g.calmUntil = 0, 0, false, 0, now.Add(longestCalm)
	switch {
	case s.Lag >= brimLag*2/3:
		// A queue that stays too long means that the rate itself is too high.
		g.set(g.rate * (1 - float64(max(0, s.Lag-CrowdedLag))/float64(steerTime)*float64(s.Interval)/float64(2*steerTime)))
		b.short, g.peak, g.found, g.usual, g.fullAt = 0, g.rate, g.rate, g.rate, now
	case s.Ending:
	case b.short == mostShortSamples:
		*b, g.confirmed, g.step, g.calmUntil = brim{}, false, doubtStep, now
	case g.carried(heldSamples) > all*g.rate: // or else it was idle for want of bytes
		b.short++
		g.set(g.rate * (1 + creep*float64(b.short)))
		g.peak = max(g.peak, min(g.rate, g.carried(windowSize)))
	}
	return true
}
