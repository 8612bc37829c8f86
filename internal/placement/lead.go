package placement

import (
	"cmp"
	"slices"
)

// No result can leave before a stage's last hand-in, and from then on the owners and the downlinks need some time
// whatever the uplinks are. That is the round's tail. A peer that needs longer to upload gets a lead: it stops
// computing that much before the others, and uploads meanwhile.

const (
	// mostLeading is the share of the swarm's rate that may have a lead. The others must finish the step.
	mostLeading = 0.5
	// longestLead is as a share of the time that the microbatches take. A peer that needs more had better be idled.
	longestLead = 0.6
)

// giveLeads sets every peer's lead, and the pool in which each has only the rest of its vector to upload.
func (m *model) giveLeads() {
	for i := range m.peers {
		m.peers[i].leadS = 0
	}
	m.pool = m.newPool()
	working := m.working(m.everyone())
	if m.work.Microbatches == 0 || m.work.TargetS > 0 || len(working) == 0 { // a target evens the uploads out already
		return
	}
	slices.SortFunc(working, func(a, b int) int { return cmp.Compare(m.peers[a].Up, m.peers[b].Up) })
	uploadS := func(i int) float64 { return m.work.VectorBytes / m.peers[i].Up }
	rate := m.evenRate()
	tailS := max(m.pool.Tail(), uploadS(working[0])-longestLead*float64(m.work.Microbatches*m.work.Stages)/rate)
	leading := 0.0
	for _, i := range working {
		if leading += m.peers[i].rate[m.work.boundariesAt(m.work.Stages/2)]; leading > mostLeading*rate {
			tailS = max(tailS, uploadS(i))
			break
		}
	}
	for _, i := range working {
		m.peers[i].leadS = max(0, uploadS(i)-tailS)
	}
	m.pool = m.newPool()
}

// forgone is the microbatches that the peer's lead costs a stage with so many boundaries.
func (p *peer) forgone(boundaries int) float64 { return p.leadS * p.rate[boundaries] }

// evenRate is the microbatches a second of all stages together, if they were all in the middle.
func (m *model) evenRate() (rate float64) {
	for i := range m.peers {
		rate += m.peers[i].rate[m.work.boundariesAt(m.work.Stages/2)]
	}
	return rate
}
