package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// smallStage is the mean stage size up to which the exact objective is quick enough to search with throughout.
	smallStage = 8
	// randomStarts are added to a small swarm's starts.
	randomStarts = 8
	// finalists are the layouts that go on from one search of a large swarm to the next.
	finalists = 4
	// screeningEffort is the share of the search that tells whether idling is worth it.
	screeningEffort = 0.1
)

// Place makes a fresh plan that holds every peer. For a swarm that is not Feasible it is the best that can be
// had, and may have empty stages. It fails only if the work or the list of peers makes no sense.
func Place(swarm Swarm, work Work, seed uint64) (Plan, error) {
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, err
	}
	crew := m
	if crews := m.crewsBeside(m); len(crews) > 1 { // as in a run, which begins with all at work
		crew = cheapestOf(crews, replanGain, func(m *model) (search.Layout, search.Cost) {
			layout := m.fresh(screeningEffort, seed)
			return layout, search.Price(exact{m}, layout)
		}).model
	}
	return m.seatIdled(crew.freshPlan(crew.fresh(1, seed)), Plan{}), nil
}

// Random deals the peers to the stages by chance, for comparison with Place.
func Random(swarm Swarm, work Work, seed uint64) (Plan, error) {
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, err
	}
	return m.freshPlan(m.shuffled(rand.New(rand.NewPCG(seed, 0)))), nil
}

// fresh searches from scratch, with the given share of the full effort.
func (m *model) fresh(share float64, seed uint64, also ...search.Layout) search.Layout {
	if m.work.Stages == 1 || len(m.peers) == 0 {
		return search.Deal(m.everyone(), m.work.Stages)
	}
	found := m.improve(append(m.starts(), also...), share, seed)
	if m.work.Microbatches == 0 { // an even mix is good whichever of the estimates are wrong
		return worthIt(exact{m}, m.mixed(), found, freeGain)
	}
	return found
}

// improve searches from the starts, with the given share of the full effort.
func (m *model) improve(starts []search.Layout, share float64, seed uint64) search.Layout {
	if m.stageSize() <= smallStage {
		// Small swarms are rugged: one peer changes much, and flaws wall parts of the space off.
		random := rand.New(rand.NewPCG(seed, 0))
		for range randomStarts {
			starts = append(starts, m.shuffled(random))
		}
		return search.Anneal(exact{m}, starts, m.exactEffort(share), seed)[0].Layout
	}
	starts = cheapest(finalists, search.Anneal(rough{m}, starts, m.roughEffort(share/10), seed))
	starts = cheapest(finalists, search.Anneal(rough{m}, starts, m.roughEffort(share), seed))
	if effort := m.exactEffort(share); effort.Tries > m.work.Stages*m.work.Stages {
		return search.Anneal(exact{m}, starts, effort, seed)[0].Layout
	}
	// Too few tries even to order the stages exactly.
	return starts[0]
}

func (m *model) stageSize() int { return max(1, len(m.peers)/m.work.Stages) }

// roughEffort is the given share of a full rough search. A try takes time in proportion to the stages' size, so
// very large stages get fewer; their starts are also nearer the best.
func (m *model) roughEffort(share float64) search.Effort {
	tries := min(100*len(m.peers), 40_000)
	for size := m.stageSize(); size > 160; size /= 4 {
		tries /= 2
	}
	// Averaging's time is flat over most layouts, and a walk on that plain would only undo the even mix.
	return search.Effort{Tries: int(share * float64(tries)), Downhill: m.work.Microbatches == 0}
}

// exactEffort allows for the groups, which take time with the square of the stages' size.
func (m *model) exactEffort(share float64) search.Effort {
	size := m.stageSize()
	tries := min(300*len(m.peers), 1_000_000/(size*size+200))
	return search.Effort{Tries: int(share * float64(tries))}
}

func cheapest(n int, results []search.Result) []search.Layout {
	var layouts []search.Layout
	for _, result := range results[:min(n, len(results))] {
		layouts = append(layouts, result.Layout)
	}
	return layouts
}

// freshPlan turns a layout into a plan with new groups.
func (m *model) freshPlan(layout search.Layout) Plan {
	return m.regrouped(make([]grouping, len(layout)), layout)
}

// regrouped turns a layout into a plan, keeping what it can of each stage's previous groups.
func (m *model) regrouped(previous []grouping, layout search.Layout) Plan {
	stages := slices.Clone(previous)
	for s, peers := range layout {
		stages[s] = m.regroup(previous[s], peers)
	}
	return m.planOf(stages)
}
