package placement

import "slices"

// A step ends when the slowest uplink of some stage has sent its gradient. If that peer is given a lead, it stops
// computing that much before its stage, and uploads meanwhile. The others then have more to compute, and no result can
// leave before their hand-ins. So leads are given once the peers are placed, and only as far as the step gains.

const (
	// longestLead is as a share of the time that the microbatches take. A peer that needs more had better be idled.
	longestLead = 0.6
	// leadTries is how many lengths are tried, up to that.
	leadTries = 12
	// leadGain is the share of a step that leads must save. Whoever has been released cannot help if the others slow down.
	leadGain = 0.03
)

// withLeads returns the model in which a layout's peers have the leads that make its step shortest.
func (m *model) withLeads(groups []grouping, linksS []float64) *model {
	if m.work.Microbatches == 0 || m.work.isLossy() || m.work.Overlap { // precisions even the uploads out already, and overlap hides them
		return m
	}
	layout, plain := layoutOf(groups), m.step(m.loads(groups), linksS)
	sentS, busyS := make([]float64, len(m.peers)), 0.0
	for s, peers := range layout {
		for _, i := range m.working(peers) {
			sentS[i] = plain.stages[s].doneS + wireOverhead*m.work.VectorBytes/m.peers[i].Up
		}
		busyS = max(busyS, plain.stages[s].busyS)
	}
	best, bestS := m, (1-leadGain)*plain.seconds
	for try := 1.0; try <= leadTries && len(sentS) > 0; try++ {
		leading := m.leading(sentS, slices.Max(sentS)-longestLead*busyS*try/leadTries)
		if seconds := leading.step(leading.loads(groups), linksS).seconds; seconds < bestS {
			best, bestS = leading, seconds
		}
	}
	return best
}

// leading returns the model in which the peers that would have sent their gradients after some time begin that much sooner.
func (m *model) leading(sentS []float64, byS float64) *model {
	next := *m
	next.peers = slices.Clone(m.peers)
	for i := range next.peers {
		if p := &next.peers[i]; p.serves {
			p.leadS = max(0, sentS[i]-byS)
		}
	}
	next.pool = next.newPool()
	return &next
}
