package placement

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// exact is the cost model as an objective for the search.
type exact struct{ *model }

func (e exact) Stage(position int, peers []int) load { return e.load(position, peers, e.group(peers)) }

// load is that of a stage that averages in the given groups.
func (m *model) load(position int, peers []int, groups grouping) load {
	return m.loadWithin(position, peers, groups, m.reach(peers))
}

func (m *model) loadWithin(position int, peers []int, groups grouping, far reach) load {
	l := m.tally(position, peers)
	if l.silent > 0 && m.work.Microbatches == 0 {
		groups = m.heard(groups) // or their successors would seem to crowd the round
	}
	if l.round = m.round(groups, far, m.coding(peers, &l)); m.work.Overlap && l.rate > 0 {
		l.carryS = m.carryS(peers, &l)
	}
	return l
}

func (m *model) heard(groups [][]int) [][]int {
	heard := make([][]int, len(groups))
	for g, peers := range groups {
		heard[g] = slices.DeleteFunc(slices.Clone(peers), m.isSilent)
	}
	return heard
}

func (m *model) isSilent(i int) bool { return m.peers[i].Silent }

func (e exact) Boundary(before, after []int) search.Boundary { return e.boundary(before, after) }

func (e exact) Total(stages []load, boundaries []search.Boundary) search.Cost {
	return e.step(stages, boundaries).cost()
}

// rough is the objective for large stages. It forms no groups and lines nobody up, so a try takes little time.
type rough struct{ *model }

func (r rough) Stage(position int, peers []int) load {
	return r.loadWithin(position, peers, grouping{peers}, reach{})
}

// Boundary leaves the links to the stages' accessS.
func (rough) Boundary(_, _ []int) search.Boundary { return search.Boundary{} }

func (r rough) Total(stages []load, boundaries []search.Boundary) search.Cost {
	return r.step(stages, boundaries).cost()
}
