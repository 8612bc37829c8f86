package placement

import (
	"math/rand/v2"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// starts are layouts that are each good in one way: by locality, by an even mix, or with slow links at the ends.
func (m *model) starts() []search.Layout {
	stages := m.work.Stages
	mixed := m.mixed()
	if m.work.Microbatches == 0 {
		return []search.Layout{mixed}
	}
	// Peers that do not serve weigh a little, so that they too are spread.
	weight := func(i int) float64 { return m.peers[i].rate[m.work.postAt((stages-1)/2)] + 1e-9 }
	tour := m.sorted(m.everyone(), func(*peer) float64 { return 0 })
	// At the ends a slow link carries twice as much, and delays one boundary instead of two.
	inwards := func(turn int) int {
		if turn%2 == 0 {
			return stages - 1 - turn/2
		}
		return turn / 2
	}
	// In a late stage it can begin to average while the others drain.
	backwards := func(turn int) int { return stages - 1 - turn }
	return append(search.Starts(tour, weight, stages), mixed, m.slowFirst(weight, inwards), m.slowFirst(weight, backwards))
}

// mixed gives every stage its part of each kind of peer, and of each site.
func (m *model) mixed() search.Layout {
	return search.Deal(m.sorted(m.everyone(), func(p *peer) float64 { return -p.owningRate() - p.Up }), m.work.Stages)
}

// slowFirst shares out the owners evenly, and fills the stages in some order with the other peers, slowest uplink first.
func (m *model) slowFirst(weight func(int) float64, position func(turn int) int) search.Layout {
	stages := m.work.Stages
	owners := m.strongestFirst(m.everyone())
	split := m.owners(owners) / 2
	layout := search.Deal(owners[:split], stages)
	others := m.sorted(owners[split:], func(p *peer) float64 { return p.Up })
	for i, peers := range search.Lanes(others, weight, stages, 1) {
		layout[position(i)] = append(layout[position(i)], peers...)
	}
	return layout
}

func (m *model) shuffled(random *rand.Rand) search.Layout {
	return search.Deal(random.Perm(len(m.peers)), m.work.Stages)
}
