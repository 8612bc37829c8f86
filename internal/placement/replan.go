package placement

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// replanGain is the share of a step that moves must save, beyond their cost. Less is within the noise of
	// the measurements.
	replanGain = 0.01
	// freeGain is the same before the first step. It only keeps the plan from changing with every measurement.
	freeGain = 0.005
	// replanEffort is the share of a fresh plan's search that a replan gets.
	replanEffort = 0.2
	// moveToll is the share of a step charged for any move, even with no state to fetch: connections go cold.
	moveToll = 0.0005
	// secondMoveToll is for a peer that has just moved. Only a step twice as long is worse.
	secondMoveToll = 1
	// paybackSteps is the number of steps within which a move must earn back the fetching of its state.
	paybackSteps = 20
	// movesPerPeer caps the moves of one replan.
	movesPerPeer = 0.05

	// Risking a stage's weights is worse than any other flaw. Their second site is given up only to mend a stage
	// that cannot work, as no step ends without it.
	lastCopyFlaw   = brokenFlaw << 10
	secondCopyFlaw = brokenFlaw / 2

	joiner = -1
)

// Replan fits the previous plan to the swarm as it is now. It drops the departed and places the joiners.
// Others change stage only if that mends a flaw or clearly pays for fetching the state, and every stage keeps
// holders of its weights on two sites, if it had them and no other stage needs one of them to work at all.
// With nothing worth changing, the result is Equal to previous. A previous plan without stages means that there is none.
func Replan(previous Plan, swarm Swarm, work Work, seed uint64) (Plan, error) {
	if len(previous.Stages) == 0 {
		return Place(swarm, work, seed)
	}
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, err
	}
	groups, err := m.groupsOf(previous)
	if err != nil {
		return Plan{}, err
	}
	survivors, home := layoutOf(groups), slices.Repeat([]int{joiner}, len(m.peers))
	for stage, peers := range survivors {
		for _, i := range peers {
			home[i] = stage
		}
	}
	for i, p := range m.peers {
		// A holder that was away for long, as when its whole stage lost power, goes back to where it is needed.
		if stage, holds := swarm.Holders[p.ID]; holds && home[i] == joiner {
			survivors[stage], home[i] = append(survivors[stage], i), stage
		}
	}
	layout := m.admit(survivors, home)
	if work.Stages > 1 {
		layout = m.rebalance(layout, home, seed)
	}
	return m.regrouped(groups, layout), nil
}

func layoutOf(groups [][][]int) search.Layout {
	layout := make(search.Layout, len(groups))
	for s := range groups {
		layout[s] = slices.Concat(groups[s]...)
	}
	return layout
}

// admit puts each joiner, the strongest first, in the stage where it helps most.
func (m *model) admit(layout search.Layout, home []int) search.Layout {
	objective := rough{m}
	loads, boundaries := make([]load, len(layout)), make([]float64, len(layout)-1)
	for s, peers := range layout {
		loads[s] = objective.Stage(s, peers)
	}
	joiners := slices.DeleteFunc(m.everyone(), func(i int) bool { return home[i] != joiner })
	for _, i := range m.sorted(joiners, func(p *peer) float64 { return -p.owningRate() }) {
		var best int
		var bestLoad load
		var bestCost search.Cost
		for s, without := range loads {
			loads[s] = objective.Stage(s, append(layout[s], i))
			cost := objective.Total(loads, boundaries)
			if order := cost.Compare(bestCost); s == 0 || order < 0 || order == 0 && len(layout[s]) < len(layout[best]) {
				best, bestLoad, bestCost = s, loads[s], cost
			}
			loads[s] = without
		}
		layout[best], loads[best] = append(layout[best], i), bestLoad
	}
	return layout
}

// rebalance returns a better layout if there is one that is worth its moves, or else the same.
func (m *model) rebalance(layout search.Layout, home []int, seed uint64) search.Layout {
	if m.work.MovesAreFree {
		return worthIt(exact{m}, layout, m.improve(append(m.starts(), layout), replanEffort, seed), freeGain)
	}
	judge := m.tolled(exact{m}, home)
	guide, effort := m.tolled(rough{m}, home), m.roughEffort(replanEffort)
	if m.stageSize() <= smallStage {
		guide, effort = judge, m.exactEffort(1)
	}
	effort.Downhill = true
	return worthIt(judge, layout, search.Anneal(guide, []search.Layout{layout}, effort, seed)[0].Layout, replanGain)
}

// worthIt returns the found layout if it has fewer flaws or saves the given share, and else the present one.
func worthIt[S any](judge search.Objective[S], present, found search.Layout, gain float64) search.Layout {
	if slices.EqualFunc(present, found, slices.Equal) {
		return present
	}
	toBeat := search.Price(judge, present)
	toBeat.Seconds *= 1 - gain
	if search.Price(judge, found).Compare(toBeat) < 0 {
		return found
	}
	return present
}

// tolled adds the price and the limits of moving to an objective.
type tolled struct {
	search.Objective[load]
	m         *model
	home      []int       // each peer's stage in the previous plan
	holders   []siteCount // of each stage's weights
	mostMoves int
}

// A tolledLoad is a stage's load, with what the moves into it cost.
type tolledLoad struct {
	load
	arrivals int
	again    int     // of them, those that have just moved
	fetchS   float64 // lost to the stage, once
}

func (m *model) tolled(objective search.Objective[load], home []int) search.Objective[tolledLoad] {
	t := tolled{Objective: objective, m: m, home: home, holders: make([]siteCount, m.work.Stages)}
	survivors := 0
	for i, stage := range home {
		survivors += count(stage != joiner)
		if stage != joiner && m.holds(&m.peers[i], stage) {
			t.holders[stage].add(m.peers[i].Site)
		}
	}
	// Even the smallest swarm may make one swap.
	t.mostMoves = max(2, int(movesPerPeer*float64(survivors)))
	return t
}

// holds reports whether a peer of a stage has a copy of its state.
func (m *model) holds(p *peer, stage int) bool {
	if m.swarm.Holders == nil {
		return p.serves
	}
	held, ok := m.swarm.Holders[p.ID]
	return ok && held == stage
}

func (t tolled) Stage(position int, peers []int) tolledLoad {
	l := tolledLoad{load: t.Objective.Stage(position, peers)}
	var staying siteCount
	for _, i := range peers {
		p := &t.m.peers[i]
		switch {
		case t.home[i] == position && t.m.holds(p, position):
			staying.add(p.Site)
		case t.home[i] != position && t.home[i] != joiner:
			l.arrivals++
			l.again += count(p.JustMoved)
			l.fetchS += t.m.fetchS(p, &l.load, len(peers))
		}
	}
	if lost := t.holders[position].upToTwo - staying.upToTwo; lost > 0 {
		l.flaws += secondCopyFlaw*lost + lastCopyFlaw*count(staying.upToTwo == 0)
	}
	return l
}

// fetchS is the time that a stage loses while a newcomer fetches its state. Nobody waits for the newcomer, so
// that is the newcomer's part of the stage's work, for as long as the fetch takes.
func (m *model) fetchS(p *peer, l *load, size int) float64 {
	if !p.serves {
		return 0
	}
	part := 1 / float64(size)
	if l.rate > 0 {
		part = p.rate[l.boundaries] / l.rate
	}
	return part * m.work.StateBytes / p.Down
}

func (t tolled) Total(stages []tolledLoad, boundaries []float64) search.Cost {
	loads, moves, again, fetchS := make([]load, len(stages)), 0, 0, 0.0
	for s, l := range stages {
		loads[s] = l.load
		moves, again = moves+l.arrivals, again+l.again
		fetchS += l.fetchS
	}
	cost := t.Objective.Total(loads, boundaries)
	cost.Seconds = cost.Seconds*(1+moveToll*float64(moves)+secondMoveToll*float64(again)) + fetchS/paybackSteps
	cost.Flaws += unsafeFlaw * 2 * max(0, moves-t.mostMoves)
	return cost
}
