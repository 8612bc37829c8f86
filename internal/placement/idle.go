package placement

import (
	"cmp"
	"slices"
	"sync"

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
	// A second cutoff is worth a search only if it idles less than this share of the peers that the first does.
	clearlyFewer = 0.85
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

// cheapestOf solves some models that idle different peers, and returns the best.
func cheapestOf(models []*model, previous Plan, solve func(*model) (search.Layout, search.Cost)) solution {
	solutions := make([]solution, len(models))
	var solving sync.WaitGroup
	for i, m := range models {
		solving.Go(func() {
			layout, cost := solve(m)
			cost.Seconds *= 1 + m.idlingToll(previous)
			solutions[i] = solution{m, layout, cost}
		})
	}
	solving.Wait()
	return slices.MinFunc(solutions, func(a, b solution) int { return a.cost.Compare(b.cost) })
}

// idlings tries every cutoff for the uplinks on stages that are all alike. That overrates idling, as a search would put slow
// uplinks where they do least harm. So beside the best model it returns the best of those that idle clearly fewer, if there is one.
func (m *model) idlings(previous Plan) []*model {
	var ups []float64
	for _, p := range m.peers {
		if p.serves && m.work.Microbatches > 0 {
			ups = append(ups, p.Up)
		}
	}
	slices.Sort(ups)
	type option struct {
		*model
		slow    int
		seconds float64
	}
	options := []option{{m, 0, m.evenStepS()}}
	for n := 0; n < len(ups); {
		cutoff := cutoffStep * ups[n]
		if n, _ = slices.BinarySearch(ups, cutoff); float64(n) > mostIdled*float64(len(ups)) {
			break
		}
		if ups[n] >= leastGap*ups[n/2] {
			// One slow newcomer would undo the gain, so each waits until its uplink has been probed.
			idling := m.idling(func(p *peer) bool { return p.Up < cutoff || p.Untried })
			if idling.leavesEnough() {
				options = append(options, option{idling, n, idling.evenStepS() * (1 + idling.idlingToll(previous))})
			}
		}
	}
	slices.SortStableFunc(options, func(a, b option) int { return cmp.Compare(a.seconds, b.seconds) })
	best := options[0]
	if rival := slices.IndexFunc(options, func(o option) bool { return float64(o.slow) < clearlyFewer*float64(best.slow) }); rival > 0 {
		return []*model{options[rival].model, best.model}
	}
	return []*model{m}
}

// leavesEnough reports whether most of the peers that serve still work, and at least one for each stage.
func (m *model) leavesEnough() bool {
	var idled, working int
	for _, p := range m.peers {
		idled, working = idled+count(p.idled), working+count(p.works())
	}
	return working >= m.work.Stages && float64(idled) <= mostIdled*float64(idled+working)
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
	return idleToll*tolls/float64(len(m.peers)) + firstIdleToll*float64(count(tolls > 0 && len(previous.Idled) == 0))
}
