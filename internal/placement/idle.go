package placement

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// Whoever computes for a step must upload a whole vector, and the step waits for that. If the slowest uplinks cost more
// than their computers bring, their peers are idled: they get no microbatches, and so have nothing to upload.
// The others do that work. An idled peer still gets every result, keeps its stage's state, and may own and relay.

const (
	// idleToll is the share of a step charged for idling everybody: a volunteer came to compute.
	idleToll = 0.1
	// firstIdleToll is charged as well for beginning to idle anybody.
	firstIdleToll = 0.01
	// mostIdled is the share of the trainers that may be idled, whatever that gains.
	mostIdled = 0.5
	// Uplinks that differ by less than this are of one kind, for all that the measurements can tell.
	cutoffStep = 1.1
	// The slowest uplink that works is this many times the usual idled one, or they would be those that read low by chance.
	leastGap = 1.25
)

// idling returns the model in which just some peers are idled.
func (m *model) idling(idles func(*peer) bool) *model {
	next := *m
	next.peers = slices.Clone(m.peers)
	for i := range next.peers {
		p := &next.peers[i]
		p.idled = p.serves && m.work.Microbatches > 0 && idles(p)
		p.rate, p.accessS = m.capacity(p)
	}
	next.pool = next.newPool()
	return &next
}

// as returns the model in which a plan's idled peers are.
func (m *model) as(plan Plan) *model {
	if len(plan.Idled) == 0 {
		return m
	}
	return m.idling(func(p *peer) bool { return plan.Idles(p.ID) })
}

// A solution is a layout of a model, with what it costs.
type solution struct {
	*model
	layout search.Layout
	cost   search.Cost
}

// idleIfWorthIt solves the model as it is, and with the most promising peers idled, and returns the cheaper.
func (m *model) idleIfWorthIt(previous Plan, solve func(*model) (search.Layout, search.Cost)) solution {
	best := solution{model: m}
	best.layout, best.cost = solve(m)
	if idling := m.promisingIdling(previous); idling != m {
		other := solution{model: idling}
		other.layout, other.cost = solve(idling)
		if other.cost.Seconds *= 1 + idling.idlingToll(previous); other.cost.Compare(best.cost) < 0 {
			return other
		}
	}
	return best
}

// promisingIdling tries every cutoff for the uplinks, on stages that are all alike.
func (m *model) promisingIdling(previous Plan) *model {
	var ups []float64
	for _, p := range m.peers {
		if p.serves && m.work.Microbatches > 0 {
			ups = append(ups, p.Up)
		}
	}
	slices.Sort(ups)
	best, bestS := m, m.evenStepS()
	for n := 0; n < len(ups); {
		cutoff := cutoffStep * ups[n]
		if n, _ = slices.BinarySearch(ups, cutoff); float64(n) > mostIdled*float64(len(ups)) {
			break
		}
		if ups[n] < leastGap*ups[n/2] {
			continue
		}
		// One slow newcomer would undo the gain, so each waits until its uplink has been probed.
		idling := m.idling(func(p *peer) bool { return p.Up < cutoff || p.Untried })
		if s := idling.evenStepS() * (1 + idling.idlingToll(previous)); s < bestS {
			best, bestS = idling, s
		}
	}
	return best
}

// evenStepS is the part of a step that idling changes, if the peers are spread evenly.
func (m *model) evenStepS() float64 {
	rate := 0.0
	for i := range m.peers {
		rate += m.peers[i].rate[m.work.boundariesAt(m.work.Stages/2)]
	}
	return float64(m.work.Microbatches*m.work.Stages)/rate + wireOverhead*m.pool.Outline(grouping{m.everyone()}, 0).Helped
}

// idlingToll is the share of a step that the idling must gain. It is half as much for those who are idled already.
func (m *model) idlingToll(previous Plan) float64 {
	tolls := 0.0
	for _, p := range m.peers {
		if p.idled {
			tolls += 1 / float64(1+count(previous.Idles(p.ID)))
		}
	}
	return idleToll*tolls/float64(len(m.peers)) + firstIdleToll*float64(count(len(previous.Idled) == 0))
}
