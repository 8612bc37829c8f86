package step

import "time"

// The conductor's rates may be far off. So the step times a seat that keeps it waiting: one that has work queued while another
// of its stage is done. Those who only wait for such a seat have nothing queued.
const (
	// Those that are done must have had so many cells.
	leastFinished = 10
	// After so much of that, a seat's rate is what it has shown.
	lateAfter = 2 * time.Second
	// One that has by then got no further for so long is fenced, as even its sum may be stuck in its trainer.
	stalledAfter = 8 * time.Second
	// Both are at least as long as this many of its microbatches should take, unless those that are done could do all its cells sooner.
	// A trainer that hangs seems ever slower.
	leastMicrobatches, longestS = 3, 3600
)

type pace struct {
	late, still  time.Duration
	done, queued int // at the last tick
	isStalled    bool
}

// done grows with each cell that a seat counts, and each that it contributes.
func (s *seat) done() int {
	return 2*s.owes.CountWithout() - s.left() - s.owes.CountWithout(s.contributed)
}

// watch lets time pass for the seats that keep the oldest step waiting.
func (s *Step) watch(passed time.Duration, roster [][]Candidate, shown limits) {
	s.watched += passed
	for stage, row := range s.stages {
		rates, rate, finished, spareRate, bestRate := map[Worker]float64{}, 0.0, 0, 0.0, 0.0
		for _, t := range s.takers(roster[stage], nil) {
			rate += t.Rate
			if seat := s.seat(t.seat); seat != nil && t.left == 0 {
				finished, spareRate, bestRate = finished+seat.owes.CountWithout(), spareRate+t.Rate, max(bestRate, t.Rate)
			}
		}
		// A seat with a few cells may be done at any time, which says nothing of the others.
		isAwaited := finished >= max(1, min(leastFinished, s.Width(stage)/8))
		for _, candidate := range roster[stage] {
			if isAwaited && candidate.works() {
				rates[candidate.Worker] = candidate.Rate
			}
		}
		for _, number := range row.seats {
			seat := s.seat(number)
			p, least := &seat.pace, time.Duration(0)
			if own := rates[seat.Worker]; own > 0 {
				repairS := leastMicrobatches/bestRate + float64(seat.owes.CountWithout())/spareRate
				shownS := leastMicrobatches * (s.watched - p.late).Seconds() / float64(finished) // all may be slower than they believe
				least = time.Duration(min(max(min(leastMicrobatches/own, repairS), shownS), longestS) * float64(time.Second))
			}
			if seat.done() != p.done || seat.queued < p.queued {
				p.still = 0
			}
			p.done, p.queued, p.isStalled = seat.done(), seat.queued, false
			if seat.queued == 0 || isWithin(seat.owes, seat.contributed) {
				continue
			}
			p.still += passed
			if !isAwaited {
				continue
			}
			p.late += passed
			p.isStalled = p.still > max(stalledAfter, least)
			// Over the whole step, as a busy link can hold all its gradients back for seconds. Half a cell stands for none.
			if p.late >= max(lateAfter, least) && seat.left() > 0 {
				counted := max(0.5, float64(seat.owes.CountWithout()-seat.left()))
				if own := counted / (float64(s.Width(stage))/rate + p.late.Seconds()); farOff*own < rates[seat.Worker] {
					shown[seat.Worker] = own
				}
			}
		}
	}
}
