package step

import "slices"

// What a worker has shown limits a rate that is so many times as high, by this much less with each step.
// Smaller errors are left to the deal's levelling.
const farOff, forgiveness = 2, 1.3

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
		l[worker] *= forgiveness
		if l[worker] > noLimit {
			delete(l, worker)
		}
	}
}
