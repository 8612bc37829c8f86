package pacing

// An uplink is steered by samples in which it was busy throughout, and a round of under a second has too few. So until
// a line has first been full, a spurt at its budget that leaves no trace raises that too. journal/204-the-ways-in.md has the figures.

const (
	// A spurt lasts this part of a sample at least. A shorter one would make no queue to speak of.
	leastSpurt = 0.25
	spurtGain  = 1.5
)

// heedSpurt takes the part of the sample for which the budget has held frames back.
func (s *Sender) heedSpurt(sample Sample, held float64) {
	u := &s.Uplink
	if sample.Queue > shortQueue || sample.Waited > shortQueue || sample.Lost > 0 {
		s.clearSamples = 0
		return
	}
	s.clearSamples++
	wasFull := u.Confirmed || u.limit > 0 || !u.fullAt.IsZero()
	isSpurt := held > leastSpurt && sample.Spent < keepingUp && sample.Delivered > keepingUp*sample.Offered
	if isSpurt && !wasFull && s.clearSamples > 1 {
		u.Raise(spurtGain * s.Budget())
	}
}
