package crew

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/voice"
)

// A Blame is for a weight that has made the stages' totals differ.
type Blame struct {
	// Others are the keys that could each have done so in its place. With none, it is proved.
	Others []uint64
}

// A Worker is a member of a step whose stages' weights differ.
type Worker struct {
	ID, Person           uint64
	Stage                int
	Weight, Microbatches float64
	// Blame is set in a suspect.
	Blame *Blame
}

// weighAlike allows for rounding.
func weighAlike(a, b float64) bool { return math.Abs(a-b) <= 1e-6*b }

func worth(w Worker) float64 { return w.Weight / w.Microbatches }

// WhoMisweighed finds the workers whose weight for each microbatch is not that of a clear majority. If microbatches weigh
// unequally there is none, and it takes the one that is furthest from the median.
func WhoMisweighed(stages [][]Worker) (suspects []Worker) {
	workers := slices.DeleteFunc(slices.Concat(stages...), func(w Worker) bool { return w.Weight == 0 })
	if len(workers) == 0 {
		return nil
	}
	slices.SortStableFunc(workers, func(a, b Worker) int { return cmp.Compare(worth(a), worth(b)) })
	var worths voice.Words
	for _, w := range workers {
		worths.Add(w.Person, worth(w))
	}
	usual := worths.Lower()
	var alike voice.Poll
	for _, w := range workers {
		alike.Add(w.Person, weighAlike(worth(w), usual))
	}
	suspects = slices.DeleteFunc(slices.Clone(workers), func(w Worker) bool { return weighAlike(worth(w), usual) })
	// An honest microbatch of another weight shows in every stage. Half of them may hide a short one, so a tie proves only a heavy worker false.
	sound := len(stages) - len(totalsOf(suspects))
	if len(suspects) > 0 && alike.Most() && (2*sound > len(stages) || (2*sound == len(stages) && worth(suspects[0]) > usual)) {
		for i := range suspects {
			suspects[i].Blame = &Blame{}
		}
	} else {
		suspects = []Worker{furthest(inOddStages(workers), usual)}
	}
	return suspects
}

// totalsOf has the workers' weights by stage.
func totalsOf(workers []Worker) map[int]float64 {
	totals := map[int]float64{}
	for _, w := range workers {
		totals[w.Stage] += w.Weight
	}
	return totals
}

// inOddStages leaves out the workers of stages whose total is that of most, unless all are.
func inOddStages(workers []Worker) []Worker {
	totals := totalsOf(workers)
	odd := slices.DeleteFunc(slices.Clone(workers), func(w Worker) bool {
		alike := 0
		for _, total := range totals {
			if weighAlike(total, totals[w.Stage]) {
				alike++
			}
		}
		return 2*alike > len(totals)
	})
	if len(odd) == 0 {
		return workers
	}
	return odd
}

// furthest takes workers in the order of their worth, and blames one.
func furthest(workers []Worker, usual float64) Worker {
	odd := workers[0]
	if heaviest := workers[len(workers)-1]; worth(heaviest)/usual > usual/worth(odd) {
		odd = heaviest
	}
	odd.Blame = &Blame{}
	for _, w := range workers {
		if w.ID != odd.ID {
			odd.Blame.Others = append(odd.Blame.Others, w.ID)
		}
	}
	return odd
}
