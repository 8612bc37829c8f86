package step

import "time"

// The conductor's rates may be far off. So the step finds the rate of a seat that keeps it waiting: one that has work queued while
// another of its stage is done.
const (
	// Those that are done must have had so many cells.
	leastFinished = 10
	// After so much of that, a seat's rate is what it has shown.
	lateAfter = 2 * time.Second
)

// observe limits the rates of the seats that are late in the oldest step.
func (s *Step) observe(passed time.Duration, roster [][]Candidate, shown limits) {
	for stage, row := range s.stages {
		rates, rate, finished, spareRate, bestRate := map[Worker]float64{}, 0.0, 0, 0.0, 0.0
		for _, t := range s.takers(roster[stage], nil) {
			rate += t.Rate
			if seat := s.seat(t.seat); seat != nil && t.left == 0 {
				finished, spareRate, bestRate = finished+seat.owes.CountWithout(), spareRate+t.Rate, max(bestRate, t.Rate)
			}
		}
		// A seat with a few cells may be done at any time, which says nothing of the others.
		if finished < max(1, min(leastFinished, s.Width(stage)/8)) {
			continue
		}
		for _, candidate := range roster[stage] {
			if candidate.works() {
				rates[candidate.Worker] = candidate.Rate
			}
		}
		for _, number := range row.seats {
			seat := s.seat(number)
			believed := rates[seat.Worker]
			if believed == 0 || seat.queued == 0 || seat.left() == 0 {
				continue
			}
			repairS := leastMicrobatches/bestRate + float64(seat.owes.CountWithout())/spareRate
			shownS := leastMicrobatches * (s.asOldest - seat.pace.late).Seconds() / float64(finished) // all may be slower than they believe
			if seat.pace.late += passed; seat.pace.late < max(lateAfter, seconds(max(min(leastMicrobatches/believed, repairS), shownS))) {
				continue
			}
			// Over the whole step, as a busy link can hold all its gradients back for seconds. Half a cell stands for none.
			counted := max(0.5, float64(seat.owes.CountWithout()-seat.left()))
			if own := counted / (float64(s.Width(stage))/rate + seat.pace.late.Seconds()); farOff*own < believed {
				shown[seat.Worker] = own
			}
		}
	}
}
