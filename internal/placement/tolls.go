package placement

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// moveToll is the share of a step charged for moving everybody, even with no state to fetch. Connections go cold,
	// and the more peers a search may move, the more it seems to gain from what is only noise in the measurements.
	moveToll = 0.06
	// steepToll is for a peer that has just moved, and for a stage that keeps nothing. Only a step twice as long is worse.
	steepToll = 1
	// paybackSteps is the number of steps within which a move must earn back the fetching of its state.
	paybackSteps = 20
	// Waking a whole kind of peers has longer, as fewer things undo it.
	wakingPaybackSteps = 60
	// fetchShare is how much of its downlink a newcomer gets the state at, what with the results since and the wait for its seat.
	fetchShare = 0.45
	// leastKept is the part of its new strength that a stage must have in holders, if it had so much, while its newcomers fetch the state.
	leastKept = 0.75

	// Risking a stage's weights is worse than any other flaw. Their second site is given up only to mend a stage
	// that cannot work, as no step ends without it.
	lastCopyFlaw   = brokenFlaw << 10
	secondCopyFlaw = brokenFlaw / 2
	// A stage is sent no peer that is out of step, unless it cannot do without.
	outOfStepFlaw = brokenFlaw * 2
	// The run's only owner is the last to be sent to a stage that is ahead of its own.
	splitOwnerFlaw = brokenFlaw / 4
	// fewestPeers is the number of disks that a stage's state should be on.
	fewestPeers = 3
)

// tolled adds the price and the limits of moving to an objective.
type tolled struct {
	search.Objective[load]
	m         *model
	home      []int       // each peer's stage in the previous plan
	holds     []bool      // by peer: it has the weights of its home
	holders   []siteCount // of each stage's weights
	servers   []int       // by stage: the peers of the previous plan that are left to serve it
	desperate []bool      // by stage
	strengths []float64   // by stage, of its holders
	awaitsOne bool        // some peer that is not at work may soon be again
}

// A tolledLoad is a stage's load, with what the moves into it cost.
type tolledLoad struct {
	load
	arrivals int
	again    int     // of them, those that have just moved, are silent or pause
	fetchS   float64 // lost to the stage, once
	// shortfall is the part of leastKept that it lacks meanwhile.
	shortfall float64
}

func (m *model) tolled(objective search.Objective[load], home []int) search.Objective[tolledLoad] {
	t := tolled{Objective: objective, m: m, home: home, holders: make([]siteCount, m.work.Stages), servers: make([]int, m.work.Stages)}
	t.holds, t.strengths = m.holding(home), make([]float64, m.work.Stages)
	for i, stage := range home {
		if stage == joiner {
			continue
		}
		t.awaitsOne = t.awaitsOne || m.peers[i].Missing || m.peers[i].Paused
		if t.servers[stage] += count(m.peers[i].serves && !m.peers[i].Silent); t.holds[i] {
			t.holders[stage].add(m.peers[i].Site)
			t.strengths[stage] += m.strength(&m.peers[i], stage)
		}
	}
	t.desperate = t.findDesperate()
	return t
}

// strength is the part that a peer has in a stage's work.
func (m *model) strength(p *peer, stage int) float64 {
	if m.work.Microbatches == 0 {
		return float64(count(p.serves))
	}
	return p.rate[m.work.postAt(stage)]
}

// holding says by peer whether its stage depends on its copy of the state. One that is behind needs results from those
// that are not, and the stage would stand still without them. So it counts only if all are behind. Likewise one that pauses.
func (m *model) holding(home []int) []bool {
	isCurrent := func(i int) bool { return !m.peers[i].Behind && !m.peers[i].Paused }
	holds, hasCurrent := make([]bool, len(home)), map[int]bool{}
	for i, stage := range home {
		if holds[i] = m.holds(&m.peers[i], stage); holds[i] && isCurrent(i) {
			hasCurrent[stage] = true
		}
	}
	for i, stage := range home {
		holds[i] = holds[i] && (isCurrent(i) || !hasCurrent[stage])
	}
	return holds
}

// holds reports whether a peer of a stage has a copy of its state.
func (m *model) holds(p *peer, stage int) bool {
	if m.swarm.Holders == nil {
		return (p.serves || p.Paused) && !p.Silent
	}
	held, ok := m.swarm.Holders[p.ID]
	return ok && held == stage
}

func (t tolled) Stage(position int, peers []int) tolledLoad {
	l := tolledLoad{load: t.Objective.Stage(position, peers)}
	var staying siteCount
	var kept, all float64
	for _, i := range peers {
		p := &t.m.peers[i]
		all += t.m.strength(p, position)
		l.flaws += outOfStepFlaw*count(t.isOutOfStep(i, position)) + splitOwnerFlaw*count(t.splitsOwner(i, position))
		switch {
		case t.home[i] == position && t.holds[i]:
			staying.add(p.Site)
			kept += t.m.strength(p, position)
		case t.home[i] != position && t.home[i] != joiner:
			l.arrivals++
			l.flaws += lastCopyFlaw * count(p.Finishing)
			l.again += count(p.JustMoved || p.Silent || p.Paused)
			l.fetchS += t.m.fetchS(p, &l.load, len(peers))
		}
	}
	if lost := t.holders[position].upToTwo - staying.upToTwo; lost > 0 {
		l.flaws += secondCopyFlaw*lost + lastCopyFlaw*count(staying.upToTwo == 0)
	}
	// To part a pair for a stage of one only moves the risk, and leaves it there once the absent peer is back.
	l.flaws += loneFlaw * count(t.awaitsOne && t.servers[position] > 1 && l.servers < 2)
	// A stage whose last newcomers are still fetching has none to spare.
	if needed := min(t.strengths[position], leastKept*all); kept < needed && t.m.work.StateBytes > 0 {
		l.shortfall = 1 - kept/needed
	}
	return l
}

// isOutOfStep reports whether a peer would take longer to come to a stage than a move has to pay in. A plan begins at one
// step in all stages, beyond the foremost, so the peer waits for its new stage, or is waited for, until both have got there.
// A joiner need not: its plan begins sooner in that stage. It is sent to a lagging stage only if that is short of peers.
func (t tolled) isOutOfStep(i, stage int) bool {
	steps, home := t.m.swarm.Steps, t.home[i]
	if steps == nil {
		return false
	}
	if home == joiner && !slices.Contains(t.m.peers[i].Beyond, stage) {
		isShort := t.servers[stage] < fewestPeers || 2*t.servers[stage]*len(steps) < len(t.home)
		return IsFarBehind(steps[stage], slices.Max(steps)) && !isShort
	}
	from := slices.Max(steps)
	if home != joiner {
		from = steps[home]
	}
	return (IsFarBehind(from, steps[stage]) && t.servers[stage] > 0) || (IsFarBehind(steps[stage], from) && !t.desperate[stage])
}

// splitsOwner reports whether a move would seat the only owner in two stages for a while. It can be a guest in neither,
// so one of them would abort its steps.
func (t tolled) splitsOwner(i, stage int) bool {
	steps, home := t.m.swarm.Steps, t.home[i]
	return steps != nil && home != joiner && t.m.peers[i].owns && t.m.allOwners == 1 && steps[home]+1 < steps[stage]
}

// findDesperate finds the lagging stages that must take peers of any step, and skip to them. They have too few at work, or
// their state is with one peer, and there are no joiners for them.
func (t tolled) findDesperate() []bool {
	steps := t.m.swarm.Steps
	desperate, taken := make([]bool, len(steps)), make([]bool, len(t.home))
	for stage := range steps {
		var peers []int
		atWork, dispensable := 0, false
		for i, home := range t.home {
			if p := &t.m.peers[i]; home == stage {
				peers, atWork, dispensable = append(peers, i), atWork+count(!p.OffWork), p.Dispensable
			}
		}
		desperate[stage] = atWork == 0 || (len(peers) == 1 && !dispensable) || t.m.lacksTrainers(stage, peers) > 0
		for i, p := range t.m.peers {
			if desperate[stage] && t.home[i] == joiner && p.serves && !taken[i] && !slices.Contains(p.Beyond, stage) {
				desperate[stage], taken[i] = false, true
			}
		}
	}
	return desperate
}

// paybackSteps is longer in a pipeline, which runs at its weakest stage's pace until somebody moves. But it ends once churn
// has changed the stages anyway, as the joiners go where they are needed.
func (m *model) paybackSteps(stepS float64) float64 {
	const turnover, leastSteps = 0.15, 4
	if m.work.Microbatches == 0 {
		return paybackSteps
	}
	return min(2*paybackSteps, max(leastSteps, turnover/(m.hazard*stepS)))
}

// IsFarBehind reports whether a stage at one step is too far from another for a peer to wait there.
func IsFarBehind(step, other uint64) bool { return step+paybackSteps < other }

// fetchS is the time that a stage loses while a newcomer fetches its state. Nobody waits for the newcomer, so
// that is the newcomer's part of the stage's work, for as long as the fetch takes, and the time that the others' links spend on it.
// However small the state, it also misses the steps that were open when it came.
func (m *model) fetchS(p *peer, l *load, size int) float64 {
	if !p.serves {
		return 0
	}
	part := 1 / float64(size)
	if l.rate > 0 {
		part = p.rate[l.post] / l.rate
	}
	missedS := float64(m.work.openSteps()) * l.busyS
	return part*missedS + m.work.StateBytes*(part/(fetchShare*p.Down)+1/max(l.reachableRate, p.Down))
}

func (t tolled) Total(stages []tolledLoad, boundaries []search.Boundary) search.Cost {
	loads, toll, squaresS := make([]load, len(stages)), 0.0, 0.0
	for s, l := range stages {
		loads[s] = l.load
		toll += moveToll*float64(l.arrivals)/float64(len(t.home)) + steepToll*(float64(l.again)+l.shortfall)
		squaresS += l.fetchS * l.fetchS
	}
	fetchS := math.Sqrt(squaresS) // all stages fetch at once, so the step loses little more than the worst does
	cost := t.Objective.Total(loads, boundaries)
	cost.Seconds = cost.Seconds*(1+toll) + fetchS/t.m.paybackSteps(cost.Seconds)
	return cost
}
