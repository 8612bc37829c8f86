package shape

import "time"

// skewWindow is how long a reading counts, at least. Clocks drift by some 0.1 ms in that time.
const skewWindow = 2 * time.Second

// Skew translates another machine's clock into this one's, as NTP does. A beat's lag is this clock at its arrival
// less the other clock at its departure: the skew plus its transit. The quickest beats each way took about equally
// long, so half the difference of the least lags is the skew.
type Skew struct {
	least, leastBefore time.Duration // the least lag in this window, and in the one before
	windowEnd          time.Duration
	theirLag           time.Duration
	heard, answered    bool
}

// Beat is what machines tell each other at least once a second.
type Beat struct {
	SentAt   time.Duration
	LeastLag time.Duration
	Heard    bool // whether LeastLag means anything yet
}

// Beat returns the beat to send now.
func (s *Skew) Beat(now time.Duration) Beat {
	return Beat{SentAt: now, LeastLag: min(s.least, s.leastBefore), Heard: s.heard}
}

// Hear takes in the other machine's beat.
func (s *Skew) Hear(b Beat, now time.Duration) {
	lag := now - b.SentAt
	if !s.heard {
		s.least, s.leastBefore, s.heard = lag, lag, true
	}
	if now >= s.windowEnd {
		s.least, s.leastBefore, s.windowEnd = lag, s.least, now+skewWindow
	}
	s.least = min(s.least, lag)
	s.theirLag, s.answered = b.LeastLag, b.Heard
}

// Known reports whether beats have gone both ways.
func (s *Skew) Known() bool { return s.answered }

// Local is this clock's reading when the other reads remote.
func (s *Skew) Local(remote time.Duration) time.Duration {
	return remote + (min(s.least, s.leastBefore)-s.theirLag)/2
}
