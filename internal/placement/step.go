package placement

import (
	"math"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// unevenToll keeps stages about the same size. Without microbatches, each wants an equal part of the gradients. With them,
	// a stage of a few fast computers is at the mercy of each, and of whatever slows them all.
	unevenToll = 0.25
	// A stage with less than this share of the mean number of workers is thin. Above it, chance alone should move nobody.
	thinBelow = 0.75
	// forwardShare is a forward pass's part of a microbatch's compute.
	forwardShare = 1.0 / 3

	// These are fitted to steps in made-up time.
	firstWay     = 0.8  // of the slowest way to a stage: the first microbatches take the fastest
	lastWay      = 2.2  // the same for the last gradient, which waits behind others, if its stage is as busy as any
	lastServices = 1.3  // a stage's peers do not end together: the last takes so many of its microbatches longer
	feedingShare = 0.83 // of its work, after which a stage has passed on its last activation, unless its links hold it back
	spread       = 0.07 // of the busiest stage's work: how much the times stray
	conductingS  = 0.8  // the round trips that begin and end a step's microbatches
	settlingS    = 0.4  // all stages but the first must also hear that their gradients have arrived
)

// A step is how one step goes. Each stage averages as soon as its microbatches are over, and the step waits for the worst.
type step struct {
	flaws      int
	stages     []timing
	seconds    float64
	inTurnS    float64 // the same without overlap
	riskS      float64 // the delay to expect from deaths; it is no part of an undisturbed step
	unevenness float64
	thinness   float64 // or else a stage with one slow peer would be emptied, as few members have short and safe rounds
}

// A timing is one stage's part in a step.
type timing struct {
	busyS float64 // its own work, or that of its relays or paths
	backS float64 // for a gradient to come from the next stage, and be worked on here
	doneS float64 // when its microbatches are over
}

func (m *model) step(stages []load, boundaries []search.Boundary) step {
	s := step{stages: make([]timing, len(stages))}
	s.unevenness, s.thinness = imbalance(stages)
	if m.work.Microbatches > 0 {
		s.thinness = 0 // every stage has all the microbatches
		for i := range stages {
			if s.stages[i].busyS = stages[i].busyS; i > 0 {
				s.stages[i].busyS = max(stages[i].busyS, m.relayS(&stages[i-1], &stages[i]), boundaries[i-1].BusyS)
			}
		}
		pipe(s.stages, stages, boundaries)
	}
	for i := range stages {
		s.flaws, s.seconds = s.flaws+stages[i].flaws, max(s.seconds, s.stages[i].doneS+stages[i].roundS)
	}
	if s.riskS, s.inTurnS = m.riskS(&s, stages), s.seconds; m.work.Overlap && m.work.Microbatches > 0 {
		s.seconds = min(s.inTurnS, overlappedS(stages, s.stages, boundaries))
	}
	s.seconds += m.upkeepS(stages, s.seconds)
	s.riskS += outagesS(stages) + thinPathsS(boundaries, s.seconds)
	return s
}

// thinPathsS is the delay to expect from paths that have not been measured. Each boundary counts, so that a search can mend them one by one.
func thinPathsS(boundaries []search.Boundary, stepS float64) (delayS float64) {
	const each, roomy = 0.1, 0.7 // of the step: a path that is fuller delays it
	for _, b := range boundaries {
		delayS += each * max(0, b.FearedS-roomy*stepS)
	}
	return delayS
}

// outagesS is the delay to expect from stages that have lost their strongest peer. That is least if every stage has
// several strong ones, or some slack.
func outagesS(stages []load) (delayS float64) {
	// A like peer takes this long to come, and to fetch the state. A stage with less left is given others' peers.
	const outageS, leastLeft = 300, 0.25
	busiestS := 0.0
	for i := range stages {
		busiestS = max(busiestS, stages[i].busyS)
	}
	for i := range stages {
		if l := &stages[i]; l.rate > 0 {
			left := max(leastLeft, 1-l.bestRate/l.rate)
			delayS += min(usualHazard*outageS, 1/float64(len(stages))) * max(0, l.busyS/left-busiestS)
		}
	}
	return delayS
}

// upkeepS is what it costs a step that its peers serve states to joiners, and results to the archive.
// Only links that are busy anyway lose by that.
func (m *model) upkeepS(stages []load, stepS float64) (most float64) {
	for i := range stages {
		if l := &stages[i]; l.reachableRate > 0 && l.rate > 0 {
			bytes := l.upkeep*stepS + m.resultBytes()*float64(count(m.work.Archived))
			most = max(most, bytes/l.reachableRate*l.linkShare*max(l.busyS, l.carryS)/stepS)
		}
	}
	return most
}

// pipe follows the microbatches out and back. A stage begins when the first has reached it, and ends when it has done
// its own work and has had the last gradient. The last stage has to wait for the last activation instead.
// It takes the timings' busyS, and sets the rest.
func pipe(timings []timing, stages []load, boundaries []search.Boundary) {
	busiestS := math.SmallestNonzeroFloat64
	for i := range stages {
		busiestS = max(busiestS, timings[i].busyS)
	}
	last, spreadS, reachedS, feedingS := len(stages)-1, spread*busiestS, conductingS+settlingS, 0.0
	for i := range last {
		l, t := &stages[i], &timings[i]
		wayS := max(boundaries[i].TakesS, l.accessS, stages[i+1].accessS) / 2
		t.doneS = reachedS + t.busyS + lastServices*l.serviceS
		t.backS = lastWay * t.busyS / busiestS * ((1-forwardShare)*l.computeS + wayS)
		reachedS += firstWay * (forwardShare*l.computeS + wayS)
		feedingS = max(feedingS, t.busyS*(feedingShare+(1-feedingShare)*l.linkShare))
	}
	timings[last].doneS = reachedS + later(timings[last].busyS, feedingS, spreadS) + lastServices*stages[last].serviceS
	for i := last - 1; i >= 0; i-- {
		timings[i].doneS = later(timings[i].doneS, timings[i+1].doneS+timings[i].backS, spreadS)
	}
	timings[0].doneS -= settlingS
}

// later is the later of two times that both stray, on average. With a plain maximum the search would load every stage
// until it was just not the bottleneck, and predict that this costs nothing.
func later(a, b, spread float64) float64 { return (a + b + math.Sqrt((a-b)*(a-b)+spread*spread)) / 2 }

// riskS is the delay to expect from deaths. A pipeline waits for a death in any stage, but one that is done early has time
// for a repair. Stages that only average do not wait for each other, so the worst counts, and being early earns nothing.
func (m *model) riskS(s *step, stages []load) (riskS float64) {
	if m.work.Microbatches == 0 {
		for i := range stages {
			riskS = max(riskS, forecast.Risk([]forecast.Turn{{Outline: &stages[i].outline, Takes: s.seconds}}))
		}
		return riskS
	}
	turns := make([]forecast.Turn, 0, 8) // on the stack
	for i := range stages {
		l := &stages[i]
		turns = append(turns, forecast.Turn{Outline: &l.outline, Takes: l.roundS, Slack: s.seconds - s.stages[i].doneS - l.roundS})
	}
	return forecast.Risk(turns)
}

// imbalance returns the variance of the stages' numbers of workers, relative to their mean, and how much longer a thin stage
// needs for its share of gradients. Silent peers may be back or gone, so they count only where that evens the stages out.
func imbalance(stages []load) (unevenness, thinness float64) {
	seats := 0
	for i := range stages {
		seats += stages[i].servers
	}
	sum, squares, least := 0, 0, seats
	for i := range stages {
		l := &stages[i]
		n := min(l.servers, max(l.servers-l.silent, seats/len(stages)))
		sum, squares, least = sum+n, squares+n*n, min(least, n)
	}
	enough := math.Floor(thinBelow * float64(sum) / float64(len(stages)))
	return float64(len(stages)*squares-sum*sum) / float64(max(1, sum*sum)), max(0, enough/float64(max(1, least))-1)
}

func (s step) cost() search.Cost {
	return search.Cost{Flaws: s.flaws, Seconds: (s.seconds*(1+unevenToll*s.unevenness) + s.riskS) * (1 + s.thinness)}
}
