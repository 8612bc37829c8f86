package placement

import "slices"

// A stage needs three replicas, so a slow link may not be allowed to rest. But a replica needs only the results. A spare gets
// no microbatches and uploads no gradient, and works at once if its stage's workers are gone.

// spareGain is the share of a step that spares must save. They leave a stage's gradient to fewer volunteers.
const spareGain = 0.15

// withSpares returns the model in which the slowest peers of a layout are spares, if the run asks for the shortest
// steps and that gains enough.
func (m *model) withSpares(groups []grouping) *model {
	if m.work.Microbatches == 0 || m.work.Noise == 0 {
		return m
	}
	costS := func(m *model) float64 {
		s := m.step(m.loads(groups), m.boundaries(layoutOf(groups)))
		return s.seconds + s.riskS
	}
	best, bestS := m, (1-spareGain)*costS(m)
	for _, cutoff := range m.cutoffs() {
		sparing := m.sparing(groups, cutoff)
		if seconds := costS(sparing); seconds < bestS {
			best, bestS = sparing, seconds
		}
	}
	return best
}

// sparing makes spares of the peers below a cutoff, in each stage that has a faster one at work.
func (m *model) sparing(groups []grouping, cutoff float64) *model {
	swarm := m.swarm
	swarm.Peers = slices.Clone(swarm.Peers)
	carries := func(i int) bool {
		p := &m.peers[i]
		return p.serves && !p.Silent && !p.Behind && !p.isSlowerThan(cutoff)
	}
	for _, peers := range layoutOf(groups) {
		if !slices.ContainsFunc(peers, carries) {
			continue
		}
		for _, i := range peers {
			if p := &m.peers[i]; p.isSlowerThan(cutoff) {
				swarm.Peers[p.index].Contributes = false
			}
		}
	}
	next := prepare(swarm, m.work)
	next.idled = m.idled
	return next
}
