// Package search looks for the cheapest way to put peers into ordered stages. It knows nothing of what makes
// a layout cheap.
package search

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// A Layout lists the peers of each stage, in pipeline order. Layouts share stages, so a stage is never
// changed in place.
type Layout [][]int

// A Cost ranks layouts: fewer flaws always win, and seconds decide among equals.
type Cost struct {
	Flaws   int
	Seconds float64
}

// Compare orders costs, cheapest first.
func (c Cost) Compare(other Cost) int {
	return cmp.Or(cmp.Compare(c.Flaws, other.Flaws), cmp.Compare(c.Seconds, other.Seconds))
}

// A Boundary is what the way between two stages costs, in seconds: for one microbatch there and back, and on its busiest path for all.
// FearedS is the latter if the paths that have not been measured turn out to be thin.
type Boundary struct{ TakesS, BusyS, FearedS float64 }

// An Objective prices a layout piece by piece, so that a move reprices only what it touched.
// S is whatever it needs to remember of a stage. Its methods are called from several goroutines.
type Objective[S any] interface {
	Stage(position int, peers []int) S
	Boundary(before, after []int) Boundary
	Total(stages []S, boundaries []Boundary) Cost
}

// Effort bounds a search by work done, not by the clock, so that a seed always gives the same layout.
type Effort struct {
	Tries     int  // moves tried from each start
	Downhill  bool // never accept a worse layout, and begin from the start's own order
	KeepSizes bool // stages keep the sizes that they start with
}

// A Result is a layout and its cost.
type Result struct {
	Layout Layout
	Cost   Cost
}

// Anneal orders the stages of every start and improves it by simulated annealing, all in parallel.
// It returns the results, cheapest first.
func Anneal[S any](objective Objective[S], starts []Layout, effort Effort, seed uint64) []Result {
	results := make([]Result, len(starts))
	var running sync.WaitGroup
	for i, start := range starts {
		running.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(i)))
			heat := 0.0
			if !effort.Downhill {
				start, heat = reorder(objective, start, effort.Tries, random), firstHeat(start)
			}
			results[i] = anneal(objective, start, effort, heat, random)
		})
	}
	running.Wait()
	slices.SortStableFunc(results, func(a, b Result) int { return a.Cost.Compare(b.Cost) })
	return results
}

// Price returns the cost of a layout.
func Price[S any](objective Objective[S], layout Layout) Cost {
	return newState(objective, layout).cost
}

// finalHeat is the share of the first heat that is left at the last try.
const finalHeat = 0.01

func anneal[S any](objective Objective[S], start Layout, effort Effort, heat float64, random *rand.Rand) Result {
	current := newState(objective, start)
	best := Result{start, current.cost}
	if len(start) < 2 {
		return best
	}
	cooling := math.Pow(finalHeat, 1/float64(effort.Tries))
	next := &state[S]{layout: slices.Clone(start), stages: slices.Clone(current.stages), boundaries: slices.Clone(current.boundaries)}
	for range effort.Tries {
		next.copyFrom(current)
		shake(next.layout, effort.KeepSizes, random)
		next.reprice(objective, current.layout)

		tolerated := current.cost
		tolerated.Seconds *= 1 + heat*random.ExpFloat64()
		if next.cost.Compare(tolerated) < 0 {
			current, next = next, current
		}
		if current.cost.Compare(best.Cost) < 0 {
			best = Result{slices.Clone(current.layout), current.cost}
		}
		heat *= cooling
	}
	return best
}

// firstHeat is the relative worsening that is readily accepted at first. The larger the stages, the less one
// peer changes, and the more ways there are to drift from a good start.
func firstHeat(layout Layout) float64 {
	size := max(1, float64(len(slices.Concat(layout...)))/float64(len(layout)))
	return 0.5 / (size * size)
}

// A state is a layout with the prices of its pieces.
type state[S any] struct {
	layout     Layout
	stages     []S
	boundaries []Boundary
	cost       Cost
}

func newState[S any](objective Objective[S], layout Layout) *state[S] {
	s := &state[S]{
		layout:     slices.Clone(layout),
		stages:     make([]S, len(layout)),
		boundaries: make([]Boundary, len(layout)-1),
	}
	s.reprice(objective, nil)
	return s
}

func (s *state[S]) copyFrom(other *state[S]) {
	copy(s.layout, other.layout)
	copy(s.stages, other.stages)
	copy(s.boundaries, other.boundaries)
}

// reprice updates the pieces that differ from those of the layout priced before, if there is one.
func (s *state[S]) reprice(objective Objective[S], priced Layout) {
	changedBefore := false
	for i, peers := range s.layout {
		changed := priced == nil || !slices.Equal(peers, priced[i])
		if changed {
			s.stages[i] = objective.Stage(i, peers)
		}
		if i > 0 && (changed || changedBefore) {
			s.boundaries[i-1] = objective.Boundary(s.layout[i-1], peers)
		}
		changedBefore = changed
	}
	s.cost = objective.Total(s.stages, s.boundaries)
}
