package step

import (
	"slices"
	"time"
)

// The conductor's rates may be far off. So the step times a seat that keeps it waiting: one that has work queued while another
// of its stage is done. A busy worker shows its true rate, and those who only wait for it have nothing queued.
const (
	// A seat is timed over so much of that.
	timedFor = 2 * time.Second
	// One that gets no further in so much of it is fenced, as even its sum may be stuck in its trainer.
	stalledAfter = 8 * time.Second
	// Both are at least as long as this many of its microbatches should take.
	leastMicrobatches, longestS = 3, 3600
	// What a worker has shown limits its rate, by this much less with each step.
	forgiveness = 1.15
)

type pace struct {
	timed, still  time.Duration
	counted, done int // when each of those began
	isStalled     bool
}

// done grows with each cell that a seat counts, and each that it contributes.
func (s *seat) done() int {
	return 2*s.owes.CountWithout() - s.left() - s.owes.CountWithout(s.contributed)
}

// limits has the rates that workers have shown. The next leader finds them anew.
type limits map[Worker]float64

// apply returns the roster with the rates that are to be believed.
func (l limits) apply(roster [][]Candidate) [][]Candidate {
	if len(l) == 0 {
		return roster
	}
	limited := make([][]Candidate, len(roster))
	for stage := range roster {
		limited[stage] = slices.Clone(roster[stage])
		for i, candidate := range roster[stage] {
			if limit, isLimited := l[candidate.Worker]; isLimited {
				limited[stage][i].Rate = min(candidate.Rate, limit)
			}
		}
	}
	return limited
}

func (l limits) relax() {
	const noLimit = 1e4 // microbatches a second
	for worker := range l {
		if l[worker] *= forgiveness; l[worker] > noLimit {
			delete(l, worker)
		}
	}
}

// watch lets time pass for the seats that keep the oldest step waiting.
func (s *Step) watch(passed time.Duration, roster [][]Candidate, shown limits) {
	isDone := func(t taker) bool {
		return t.seat != 0 && t.left == 0 && s.seat(t.seat).queued == 0 && !isEmpty(s.seat(t.seat).owes)
	}
	for stage, row := range s.stages {
		isAwaited := slices.ContainsFunc(s.takers(roster[stage], nil), isDone)
		least := map[Worker]time.Duration{}
		for _, candidate := range roster[stage] {
			if isAwaited && candidate.works() {
				least[candidate.Worker] = time.Duration(min(leastMicrobatches/candidate.Rate, longestS) * float64(time.Second))
			}
		}
		for _, number := range row.seats {
			seat := s.seat(number)
			p, counted := &seat.pace, seat.owes.CountWithout()-seat.left()
			if done := seat.done(); done != p.done {
				p.still, p.done = 0, done
			}
			if p.timed == 0 {
				p.counted = counted
			}
			if isAwaited && seat.queued > 0 {
				p.timed, p.still = p.timed+passed, p.still+passed
			}
			p.isStalled = isAwaited && p.still > max(stalledAfter, least[seat.Worker])
			if isAwaited && p.timed >= max(timedFor, least[seat.Worker]) && seat.left() > 0 {
				// Half a cell stands for none, which is timed on until there is one.
				shown[seat.Worker] = max(0.5, float64(counted-p.counted)) / p.timed.Seconds()
				if counted > p.counted {
					p.timed = 0
				}
			}
		}
	}
}
