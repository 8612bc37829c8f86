package search

import "math/rand/v2"

const (
	triesPerPair = 100 // of stages
	leastOrders  = 500
	mostOrders   = 20_000
	orderHeat    = 0.05
)

// reorder finds a good order for the stages as they are. It is the same search again, over a layout in which
// each stage stands as one peer. Every price is then paid only once, so thousands of orders cost little.
func reorder[S any](objective Objective[S], layout Layout, tries int, random *rand.Rand) Layout {
	start := make(Layout, len(layout))
	for s := range start {
		start[s] = []int{s}
	}
	whole := wholeStages[S]{objective, layout, map[[2]int]S{}, map[[2]int]Boundary{}}
	effort := Effort{Tries: min(mostOrders, max(leastOrders, tries), triesPerPair*len(layout)*len(layout)), KeepSizes: true}
	order := anneal(whole, start, effort, orderHeat, random).Layout
	ordered := make(Layout, len(layout))
	for position, stage := range order {
		ordered[position] = layout[stage[0]]
	}
	return ordered
}

type wholeStages[S any] struct {
	Objective[S]
	layout     Layout
	stages     map[[2]int]S
	boundaries map[[2]int]Boundary
}

func (w wholeStages[S]) Stage(position int, stage []int) S {
	return remember(w.stages, [2]int{position, stage[0]}, func() S { return w.Objective.Stage(position, w.layout[stage[0]]) })
}

func (w wholeStages[S]) Boundary(before, after []int) Boundary {
	return remember(w.boundaries, [2]int{before[0], after[0]}, func() Boundary {
		return w.Objective.Boundary(w.layout[before[0]], w.layout[after[0]])
	})
}

func remember[V any](known map[[2]int]V, key [2]int, price func() V) V {
	value, ok := known[key]
	if !ok {
		value = price()
		known[key] = value
	}
	return value
}
