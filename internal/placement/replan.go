package placement

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

const (
	// replanGain is the share of a step that moves must save, beyond their cost. Less is within the noise of
	// the measurements, and of the search.
	replanGain = 0.03
	// freeGain is the same before the first step. It only keeps the plan from changing with every measurement.
	freeGain = 0.005
	// replanEffort is the share of a fresh plan's search that a replan gets.
	replanEffort = 0.2
)

// joiner is the home of a peer that has no stage yet.
const joiner = -1

// Replan fits the previous plan to the swarm as it is now. It drops the departed and places the joiners.
// Others change stage only if that mends a flaw or clearly pays for fetching the state, and every stage keeps
// holders of its weights on two sites, if it had them and no other stage needs one of them to work at all.
// A stage that is far out of step gets joiners if it is short of peers, and others only as a last resort.
// With nothing worth changing, the result is Equal to previous. A previous plan without stages means that there is none.
func Replan(previous Plan, swarm Swarm, work Work, seed uint64) (Plan, error) {
	if len(previous.Stages) == 0 {
		return Place(swarm, work, seed)
	}
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, err
	}
	if err := m.work.fits(previous); err != nil {
		return Plan{}, err
	}
	var crews []*model
	var gain float64
	if standing := m.standingCrew(previous); standing.isEnough() {
		crews, gain = m.crewsBeside(standing), replanGain
	} else {
		crews = m.crews()
	}
	solve := func(m *model) (search.Layout, search.Cost) {
		layout, home := m.fitted(previous)
		if work.Stages > 1 {
			layout = m.rebalance(layout, home, seed)
			layout = m.mended(layout, home, func(int, int) bool { return false })
		}
		return layout, m.price(layout, home, previous)
	}
	best := cheapestOf(crews, gain, solve)
	if best.idled != nil && best.lack(best.layout) > 0 { // the computer that it lacks may be resting
		best = cheapestOf([]*model{best.model, m}, replanGain, solve)
	}
	return m.following(previous, best), nil
}

// Refit is Replan without the search: it drops the departed and places the joiners, and moves nobody. It also returns a
// figure that rises with what a search could gain: the plan's cost, times what idling others might save. With a flaw it is +Inf.
func Refit(previous Plan, swarm Swarm, work Work) (plan Plan, costS float64, err error) {
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, 0, err
	}
	if err := m.work.fits(previous); err != nil {
		return Plan{}, 0, err
	}
	crew := m.standingCrew(previous)
	layout, _ := crew.fitted(previous)
	cost := search.Price(exact{crew}, layout)
	cost.Seconds *= crew.evenCostS() / m.crews()[0].evenCostS()
	if cost.Flaws > 0 || !crew.isEnough() {
		cost.Seconds = math.Inf(1)
	}
	return m.following(previous, solution{crew, layout, cost}), cost.Seconds, nil
}

// fitted returns the previous plan's layout with the joiners, and each peer's home.
func (m *model) fitted(previous Plan) (search.Layout, []int) {
	layout, home := m.succeed(m.survivors(m.groupsOf(previous)))
	return m.admit(layout, home), home
}

// following turns a solution into the plan after the previous one.
func (m *model) following(previous Plan, s solution) Plan {
	plan, needed := m.seatIdled(s.regrouped(s.groupsOf(previous), s.layout), previous), m.mainstays(previous)
	plan.Idled = nil
	for _, id := range s.idled {
		if !needed[id] {
			plan.Idled = append(plan.Idled, id)
		}
	}
	return plan
}

// price is what a layout costs, with its moves and with the states that those must fetch whom it wakes.
func (m *model) price(layout search.Layout, home []int, previous Plan) search.Cost {
	if m.work.MovesAreFree {
		return search.Price(exact{m}, layout)
	}
	cost, squaresS := search.Price(m.tolled(exact{m}, home), layout), 0.0
	for stage, peers := range layout {
		l, fetchS := m.tally(stage, peers), 0.0
		for _, i := range peers {
			if p := &m.peers[i]; home[i] == stage && previous.Idles(p.ID) {
				fetchS += m.fetchS(p, &l, len(peers))
			}
		}
		squaresS += fetchS * fetchS
	}
	cost.Seconds += math.Sqrt(squaresS) / wakingPaybackSteps
	return cost
}

// survivors returns the layout of the peers that already have a stage, and each peer's stage, which is joiner for the rest.
func (m *model) survivors(groups []grouping) (layout search.Layout, home []int) {
	layout, home = layoutOf(groups), slices.Repeat([]int{joiner}, len(m.peers))
	for stage, peers := range layout {
		for _, i := range peers {
			home[i] = stage
		}
	}
	for i, p := range m.peers {
		if stage, holds := m.returnsTo(&p); holds && home[i] == joiner {
			layout[stage], home[i] = append(layout[stage], i), stage
		}
	}
	return layout, home
}

// returnsTo is the stage of a peer that was away for long, as in a cut or a loss of power, and still has the state on disk or in its trainer.
func (m *model) returnsTo(p *peer) (stage int, has bool) {
	if p.Trained != nil { // a file may be of a stage that it was in before
		return *p.Trained, true
	}
	stage, has = m.swarm.Holders[p.ID]
	return stage, has
}

func layoutOf(groups []grouping) search.Layout {
	layout := make(search.Layout, len(groups))
	for s := range groups {
		layout[s] = slices.Concat(groups[s]...)
	}
	return layout
}

// succeed gives joiners the stages that need them if the silent peers are gone, and makes those their homes.
// The silent keep their seats for a while, so a joiner would else go elsewhere, and somebody would have to move after all.
// Beside a stage that lags, the tolls decide where a joiner can sit.
func (m *model) succeed(layout search.Layout, home []int) (search.Layout, []int) {
	if m.swarm.HasLaggard() || !slices.ContainsFunc(m.everyone(), m.isSilent) {
		return layout, home
	}
	heard := m.heard(layout)
	next, home := m.admit(heard, home), slices.Clone(home)
	for s, peers := range next {
		joiners := peers[len(heard[s]):]
		for _, i := range joiners {
			home[i] = s
		}
		next[s] = slices.Concat(layout[s], joiners)
	}
	return next, home
}

// admit puts each joiner, the strongest first, in the stage where it helps most.
func (m *model) admit(layout search.Layout, home []int) search.Layout {
	layout, objective := slices.Clone(layout), rough{m}
	for s := range layout {
		layout[s] = slices.Clone(layout[s])
	}
	loads, boundaries := make([]load, len(layout)), make([]search.Boundary, len(layout)-1)
	for s, peers := range layout {
		loads[s] = objective.Stage(s, peers)
	}
	joiners := slices.DeleteFunc(m.everyone(), func(i int) bool { return home[i] != joiner })
	tries := m.triesEach(len(joiners))
	for _, i := range m.strongestFirst(joiners) {
		var best int
		var bestLoad load
		var bestCost search.Cost
		for try, s := range smallest(layout, tries) {
			without := loads[s]
			loads[s] = objective.Stage(s, append(layout[s], i))
			cost := objective.Total(loads, boundaries)
			if order := cost.Compare(bestCost); try == 0 || order < 0 || order == 0 && len(layout[s]) < len(layout[best]) {
				best, bestLoad, bestCost = s, loads[s], cost
			}
			loads[s] = without
		}
		layout[best], loads[best] = append(layout[best], i), bestLoad
	}
	return layout
}

// triesEach is how many stages a joiner is tried in. A try prices all stages, so for a crowd to try all would take minutes.
func (m *model) triesEach(joiners int) int {
	const mostWork, peersPerStagePriced = 2_000_000, 8
	return max(1, mostWork/max(1, joiners*(m.work.Stages+m.stageSize()/peersPerStagePriced)))
}

// smallest lists so many of the stages with the fewest peers. If that is all of them, they keep their order.
func smallest(layout search.Layout, count int) []int {
	stages := make([]int, len(layout))
	for s := range stages {
		stages[s] = s
	}
	if count < len(stages) {
		slices.SortStableFunc(stages, func(a, b int) int { return len(layout[a]) - len(layout[b]) })
	}
	return stages[:min(count, len(stages))]
}

// rebalance returns a better layout if there is one that is worth its moves, or else the same.
func (m *model) rebalance(layout search.Layout, home []int, seed uint64) search.Layout {
	if m.work.MovesAreFree {
		return worthIt(exact{m}, layout, m.fresh(m.freeEffort(), seed, layout), freeGain)
	}
	judge := m.tolled(exact{m}, home)
	guide, effort := m.tolled(rough{m}, home), m.roughEffort(replanEffort)
	starts := []search.Layout{layout}
	if m.stageSize() <= smallStage {
		guide, effort = judge, m.exactEffort(1)
	} else if m.work.Microbatches > 0 {
		// Single moves cannot mend a large stage that has the wrong kind of peers: it is as slow as its slowest uplink
		// until the last of those has left. So there is a second start, from a fresh plan.
		if fresh := m.fresh(replanEffort, seed); isWorthIt(exact{m}, layout, fresh, replanGain) {
			starts = append(starts, m.homed(guide, fresh, home))
		}
	}
	effort.Downhill = true
	best := layout
	for _, found := range search.Anneal(guide, starts, effort, seed) {
		if isWorthIt(judge, best, found.Layout, replanGain+m.upheaval(found.Layout, home)) && m.outlastsAbsences(layout, found.Layout, home) {
			best = found.Layout
		}
	}
	return best
}

// upheaval is the share of a step that a layout's moves must save besides. Without microbatches a round waits for each
// mover that could have fetched its state, and hundreds that fetch at once take several rounds.
func (m *model) upheaval(layout search.Layout, home []int) float64 {
	if m.work.Microbatches > 0 || m.work.StateBytes == 0 || m.stageSize() <= 4*smallStage {
		return 0
	}
	moves := 0
	for stage, peers := range layout {
		for _, i := range peers {
			moves += count(home[i] != stage && home[i] != joiner)
		}
	}
	return float64(moves) / float64(m.stageSize())
}

// freeEffort is that of a replan before the first step. A few peers are soon sorted out, and many are near the best from the start.
func (m *model) freeEffort() float64 {
	const few, many = 16, 150
	if n := len(m.peers); m.work.Microbatches > 0 && n > few && n < many {
		return 1
	}
	return replanEffort
}

// worthIt returns the found layout if it has fewer flaws or saves the given share, and else the present one.
func worthIt[S any](judge search.Objective[S], present, found search.Layout, gain float64) search.Layout {
	if isWorthIt(judge, present, found, gain) {
		return found
	}
	return present
}

func isWorthIt[S any](judge search.Objective[S], present, found search.Layout, gain float64) bool {
	if slices.EqualFunc(present, found, slices.Equal) {
		return false
	}
	toBeat := search.Price(judge, present)
	toBeat.Seconds *= 1 - gain
	return search.Price(judge, found).Compare(toBeat) < 0
}
