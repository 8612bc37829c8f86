package placement

import (
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// unevenToll keeps stages about the same size when there are no microbatches to do it. Each stage is an equal
	// part of the model, and wants an equal part of the gradients. It also spreads the idled, who may work again.
	unevenToll = 0.25

	// These are fitted to measured steps.
	mostOverlap = 0.75 // of the fill time, in which the first stage can work
	conductingS = 0.5  // the round trips that begin and end a step's microbatches

	// A stage that cannot work is worse than any number of stages that are merely unsafe.
	unsafeFlaw = 1
	brokenFlaw = 1 << 10
)

// A load is what the cost model needs to know of one stage.
type load struct {
	flaws          int
	boundaries     int
	servers, idled int

	rate          float64 // microbatches a second
	busyS         float64 // for all of a step's microbatches
	computeS      float64 // for one microbatch, on average
	accessS       float64 // its slowest peer's, which no matching can beat
	linkShare     float64 // of its microbatches, on peers whose link is slower than their compute
	natShare      float64 // of its microbatches, on peers behind NAT
	reachableRate float64 // bytes a second, of its reachable peers together

	round
}

// tally returns a stage's load, all but its averaging time.
func (m *model) tally(position int, peers []int) load {
	l := load{boundaries: m.work.boundariesAt(position)}
	var sites siteCount
	var owners int
	for _, i := range peers {
		p := &m.peers[i]
		rate := p.rate[l.boundaries]
		l.rate += rate
		l.computeS += rate / p.Compute
		if rate < p.rate[0] {
			l.linkShare += rate
		}
		if p.Reachable {
			l.reachableRate += p.pipelineRate()
		} else {
			l.natShare += rate
		}
		l.servers, l.idled, l.accessS = l.servers+count(p.works()), l.idled+count(p.idled), max(l.accessS, p.accessS)
		if p.serves {
			sites.add(p.Site)
		}
		owners += count(p.owns)
	}
	if l.rate > 0 {
		l.busyS = float64(m.work.Microbatches) / l.rate
		l.computeS *= m.work.ComputeS / l.rate
		l.natShare /= l.rate
		l.linkShare /= l.rate
	}
	oneSite := m.severalSites && sites.upToTwo < 2
	fewOwners := len(peers) > owners*m.work.GroupMax
	l.flaws = brokenFlaw*count(l.servers == 0) + unsafeFlaw*(count(l.servers < 2)+count(oneSite)+count(fewOwners))
	return l
}

// A step is a step's time in its parts, which follow one another.
type step struct {
	flaws      int
	busyS      float64 // the busiest stage's, or its relays'
	fillS      float64 // one microbatch through all stages and back: the pipeline fills, and drains
	waitS      float64 // the last microbatches spend as long again in queues, and the coordinator needs a moment
	averagingS float64 // what is left of it when the first stage is done
	riskS      float64 // the delay to expect from deaths; it is no part of an undisturbed step
	unevenness float64
}

func (m *model) step(stages []load, slowestLinksS []float64) step {
	var s step
	for i := range stages {
		l := &stages[i]
		s.flaws += l.flaws
		// One stage's compute is already counted in busyS.
		s.fillS += l.computeS * float64(len(stages)-1) / float64(len(stages))
		if i > 0 {
			s.busyS = max(s.busyS, m.relayS(&stages[i-1], l))
			s.fillS += max(slowestLinksS[i-1], stages[i-1].accessS, l.accessS)
		}
	}
	for i := range stages {
		s.busyS = max(s.busyS, stages[i].busyS-s.overlapS(stages, i))
		s.averagingS = max(s.averagingS, stages[i].roundS-s.headStartS(len(stages), i))
	}
	s.riskS = m.riskS(s, stages)
	if m.work.Microbatches == 0 {
		s.unevenness = unevenness(stages, func(l *load) int { return l.servers })
	} else {
		s.unevenness = unevenness(stages, func(l *load) int { return l.idled })
		s.waitS = s.fillS + conductingS
	}
	return s
}

// riskS is the delay to expect from deaths. A pipeline waits for a death in any stage, but one that is done early has time
// for a repair. Stages that only average do not wait for each other, so the worst counts, and being early earns nothing.
func (m *model) riskS(s step, stages []load) (riskS float64) {
	if m.work.Microbatches == 0 {
		for i := range stages {
			riskS = max(riskS, forecast.Risk([]forecast.Turn{{Outline: &stages[i].outline, Takes: s.averagingS}}))
		}
		return riskS
	}
	turns := make([]forecast.Turn, len(stages))
	for i := range stages {
		l := &stages[i]
		turns[i] = forecast.Turn{Outline: &l.outline, Takes: l.roundS, Slack: s.averagingS + s.headStartS(len(stages), i) - l.roundS}
	}
	return forecast.Risk(turns)
}

// overlapS is the part of a stage's work that it can do while the pipeline fills and drains: none in the last
// stage, and most in the first. But there the uplink has only activations to carry, and is idle during the drain.
func (s step) overlapS(stages []load, position int) float64 {
	lead := float64(len(stages)-1-position) / float64(max(1, len(stages)-1))
	if position == 0 {
		lead *= 1 - stages[0].linkShare
	}
	return min(mostOverlap*lead*s.fillS, stages[position].busyS)
}

// headStartS is how much sooner than the first stage another is done with its microbatches, and begins to average.
func (s step) headStartS(stages, position int) float64 {
	return s.fillS * float64(position) / float64(max(1, stages-1))
}

// unevenness is the variance of some count over the stages, relative to the mean of their trainers.
func unevenness(stages []load, of func(*load) int) float64 {
	var trainers, sum, squares int
	for i := range stages {
		n := of(&stages[i])
		trainers, sum, squares = trainers+stages[i].servers+stages[i].idled, sum+n, squares+n*n
	}
	return float64(len(stages)*squares-sum*sum) / float64(max(1, trainers*trainers))
}

func (s step) seconds() float64 { return s.busyS + s.fillS + s.waitS + s.averagingS }

func (s step) cost() search.Cost {
	return search.Cost{Flaws: s.flaws, Seconds: s.seconds()*(1+unevenToll*s.unevenness) + s.riskS}
}
