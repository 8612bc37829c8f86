package pacing

import (
	"math"
	"slices"
	"time"
)

// A paced sender would starve a household's upload, and one that only kept its queue short would be starved by it.
// So when the line is slower than usual and yet has a queue, the sender takes a fixed share, whatever the delay.
// That is also the test. A queue of its own goes, the delay of a longer route stays just as it was, and only other
// traffic makes a queue that shrinks and comes back.

const (
	// A sender takes this part of its line, or the smaller if it is to give way.
	fairShare, yieldedShare = 0.55, 0.15
	// It takes this many samples to tell that there is other traffic, or that there is none.
	spell = 6
	// The whole line is tried again after this long, or up to five times as long behind a long queue.
	shareFor = 12 * time.Second
)

// A household is what a sender has seen of other traffic on its line.
type household struct {
	signs    int       // rises while there seems to be some, and falls while there does not
	until    time.Time // zero while the line is not shared
	queue    float64   // when the sharing began, or its lowest since
	unmoved  int       // samples for which it has stayed so, or negative once it has not
	trough   float64   // its least since it last grew
	gotShare bool
}

// isBacklogged reports whether bytes wait far longer than the queue explains: the line does not have that much to give.
func (s Sample) isBacklogged() bool { return s.Waited > 2*s.Queue+3*lossWait }

// listen looks out for other traffic. That usually leaves the sender something, unlike a line that has fallen, so
// it takes longer to believe in when little is left.
func (u *Uplink) listen(now time.Time, s Sample, target float64) {
	h := &u.household
	offered, delivered := u.mean(2)
	slowed, draining := u.rate < keepingUp*u.usual, delivered > offered+max((1-keepingUp)*delivered, u.frameRate(s))
	lossy := slices.ContainsFunc(u.window, func(s Sample) bool { return s.Lost > 0 })
	stubborn := s.Queue > u.calm+target && (lossy || u.trim > testTrim/2 || s.Queue > u.calm+10*target)
	if h.signs = max(0, h.signs-1); slowed && stubborn && !draining && !s.isBacklogged() {
		h.signs += 2
	}
	if h.signs > 2*spell || (h.signs > spell && u.rate > u.usual/5) {
		*h = household{signs: spell, queue: s.Queue, trough: s.Queue, until: now.Add(time.Duration(float64(shareFor) * (1 + 4*min(s.Queue, 1))))}
		u.step, u.trim = 0, 0
	}
}

// share holds the rate at the sender's part of the line, for as long as the other traffic's queue stands.
func (u *Uplink) share(now time.Time, s Sample, delivered, target float64) {
	h, share := &u.household, fairShare*max(u.usual, u.Best) // a line that wanders may not have been at its best of late
	if u.Yields {
		share = yieldedShare * u.usual
	}
	share = max(share, min(u.Least, u.usual))
	if h.signs--; s.Queue > u.calm+target {
		h.signs = spell
	}
	if s.Queue < h.queue-shortQueue {
		h.queue, h.unmoved = s.Queue, 0 // the others may have gone, and what is left be the route's
	}
	if h.unmoved++; h.unmoved < 0 || math.Abs(s.Queue-h.queue) > shortQueue/2 {
		h.unmoved = math.MinInt32
	}
	if h.trough = min(h.trough, s.Queue); h.gotShare && s.Queue > h.trough+3*mostJitter {
		h.trough, h.until = s.Queue, later(h.until, now.Add(2*shareFor)) // it has shrunk and come back, so the others are still there
	}
	u.rate, u.fullAt, h.gotShare = min(share, (1+testTrim)*u.rate), now, h.gotShare || delivered > 0.95*share
	if s.isBacklogged() {
		u.rate = min(u.rate, max(delivered, (1-2*testTrim)*u.rate))
	}
	switch overdue := now.After(h.until); {
	case h.unmoved >= spell:
		u.base, u.calm = s.Queue, s.Queue
	case overdue && !h.gotShare:
		u.usual *= 1 - 2*testTrim // it may be the line that has slowed
	case h.signs > 0 && !overdue:
		u.budget = u.rate
		return
	}
	u.rate = min(0.97*u.usual, u.rate*u.usual/share)
	u.budget, u.household, u.window = u.rate, household{}, nil
}
