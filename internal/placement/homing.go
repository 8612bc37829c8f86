package placement

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// A fresh layout moves nearly everybody, though most peers could stay where they are and let their likes do the same.

// homingPasses bounds the chains of swaps that are undone.
const homingPasses = 3

// homed returns a layout like the given one, from which the moves that are not worth their toll are taken back.
func (m *model) homed(objective search.Objective[tolledLoad], layout search.Layout, home []int) search.Layout {
	walk, at := search.NewWalk(objective, layout), make([]int, len(m.peers))
	for stage, peers := range layout {
		for _, i := range peers {
			at[i] = stage
		}
	}
	for range homingPasses {
		for i := range m.peers {
			from, to := at[i], home[i]
			if to == joiner || to == from {
				continue
			}
			if other, ok := m.likest(i, walk.Layout()[to], func(j int) bool { return home[j] != to }); ok && walk.Try(search.Swapped(walk.Layout(), from, i, to, other)) {
				at[i], at[other] = to, from
			} else if walk.Try(search.Moved(walk.Layout(), from, i, to)) {
				at[i] = to
			}
		}
	}
	return walk.Layout()
}

// likest returns the one of some peers that could best take the place of another.
func (m *model) likest(i int, peers []int, may func(int) bool) (likest int, ok bool) {
	p, least := &m.peers[i], math.Inf(1)
	ratio := func(a, b float64) float64 { return max(a, b) / min(a, b) }
	for _, j := range slices.DeleteFunc(slices.Clone(peers), func(j int) bool { return !may(j) }) {
		q := &m.peers[j]
		apart := ratio(p.Up, q.Up) * ratio(p.Compute, q.Compute) * float64(1+count(p.owns != q.owns)+count(p.serves != q.serves))
		if apart < least {
			likest, least, ok = j, apart, true
		}
	}
	return likest, ok
}
