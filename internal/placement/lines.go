package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/placement/search"
)

// The leader lines each stage up, and deals every worker a run of microbatches that is as long as its rate calls for.
// So a worker's neighbours are those who stand abreast of it in the next line.

// A path that is full has no time to make up for a wait, and a step has many.
const pathsSlack = 1.2

// A pair is two neighbours, with the part of all microbatches that pass between them.
type pair struct {
	before, after int
	share         float64
}

// lineUp orders the peers that serve, as the leader would in an even or an odd stage.
func (m *model) lineUp(peers []int, stage int) (line []int, rate float64) {
	line = m.working(peers)
	fastest := 0.0
	for _, i := range line {
		fastest = max(fastest, float64(count(m.peers[i].Reachable))*m.peers[i].link())
	}
	slices.SortFunc(line, func(i, j int) int {
		a, b := &m.peers[i], &m.peers[j]
		atA, atB := pipeline.PlaceOf(stage, a.Reachable, a.link(), fastest), pipeline.PlaceOf(stage, b.Reachable, b.link(), fastest)
		return cmp.Or(atA.End-atB.End, a.locality-b.locality, atA.Side-atB.Side, i-j)
	})
	for _, i := range line {
		rate += m.peers[i].rate[between]
	}
	return line, rate
}

// abreast lays two stages' lines side by side.
func (m *model) abreast(before, after []int) (pairs []pair) {
	if m.work.Microbatches == 0 {
		return nil
	}
	left, leftRate := m.lineUp(before, 1)
	right, rightRate := m.lineUp(after, 2)
	pairs = make([]pair, 0, len(left)+len(right))
	const sliver = 1e-9 // runs that end together make no pair of the next two
	for leftAt, rightAt := 0.0, 0.0; len(left) > 0 && len(right) > 0; {
		leftEnd, rightEnd := leftAt+m.peers[left[0]].rate[between]/leftRate, rightAt+m.peers[right[0]].rate[between]/rightRate
		if share := min(leftEnd, rightEnd) - max(leftAt, rightAt); share > sliver {
			pairs = append(pairs, pair{left[0], right[0], share})
		}
		if leftEnd < rightEnd {
			left, leftAt = left[1:], leftEnd
		} else {
			right, rightAt = right[1:], rightEnd
		}
	}
	return pairs
}

// boundary prices the way between two stages. A step waits for its last microbatch, so slow pairs count for more than their shares.
func (m *model) boundary(before, after []int) (b search.Boundary) {
	forth, back := m.work.traffic(front)
	squares := 0.0
	for _, p := range m.abreast(before, after) {
		takesS := m.linkS(p.before, p.after)
		squares += p.share * takesS * takesS
		eachS := max(forth/m.pathRate(p.before, p.after), back/m.pathRate(p.after, p.before))
		b.BusyS = max(b.BusyS, pathsSlack*wireOverhead*p.share*float64(m.work.Microbatches)*eachS)
		b.FearedS = max(b.FearedS, pathsSlack*wireOverhead*p.share*float64(m.work.Microbatches)*forth/m.fearedRate(p))
	}
	b.TakesS = math.Sqrt(squares)
	return b
}

// fearedRate is what an unmeasured path may turn out to carry. A connection's rate falls with its round trip, and shows only
// once the pair is at work, when a move costs a state.
func (m *model) fearedRate(p pair) float64 {
	const fullUpToS = 0.07 // the round trip at which one connection still fills the swarm's fastest line
	if m.swarm.Nominal || !math.IsInf(m.pathRate(p.before, p.after), 1) {
		return math.Inf(1)
	}
	return m.fastest * fullUpToS / m.rttS(p.before, p.after)
}

func (m *model) boundaries(layout search.Layout) (all []search.Boundary) {
	for s := 1; s < len(layout); s++ {
		all = append(all, m.boundary(layout[s-1], layout[s]))
	}
	return all
}
