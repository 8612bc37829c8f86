package placement

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// A move takes the open steps and a fetch, and so does its undoing. Most absences are over by then, and a newcomer replaces most
// of the dead. So moves that make up for absent workers are also priced with those back. See journal/1161-absences.md.

// An Absentee is a peer that has lately been at work, as it was then.
type Absentee struct {
	Peer
	Stage int
	ForS  float64
}

// outlastsAbsences reports whether some moves still pay, given the chance that the absent will be back first.
func (m *model) outlastsAbsences(present, moved search.Layout, home []int) bool {
	if len(m.swarm.Absent) == 0 || slices.EqualFunc(present, moved, slices.Equal) {
		return true
	}
	before, after := search.Price(rough{m}, present), search.Price(rough{m}, moved)
	if after.Flaws < before.Flaws {
		return true
	}
	// One is given up when it has been away for as long as it takes to move another there and back.
	patienceS := 2 * m.landingS(moved, home, after.Seconds)
	awaited := slices.DeleteFunc(slices.Clone(m.swarm.Absent), func(a Absentee) bool { return a.ForS >= patienceS })
	if len(awaited) == 0 {
		return true
	}
	whole := m.with(awaited)
	loss := whole.seatedS(m.planOf(groupings(moved)), awaited) - whole.seatedS(m.planOf(groupings(present)), awaited)
	var chance, strengths float64
	for _, a := range awaited {
		chance, strengths = chance+orElse(a.Compute, 1)*(1-a.ForS/patienceS), strengths+orElse(a.Compute, 1)
	}
	chance /= strengths
	return loss <= 0 || (1-chance)*(before.Seconds-after.Seconds)-chance*loss > replanGain*before.Seconds
}

// landingS is how long it takes until the usual one of a layout's movers works in its new stage.
func (m *model) landingS(layout search.Layout, home []int, stepS float64) float64 {
	var fetchesS, movers float64
	for stage, peers := range layout {
		for _, i := range peers {
			if home[i] != stage && home[i] != joiner {
				fetchesS, movers = fetchesS+m.work.StateBytes/(fetchShare*m.peers[i].Down), movers+1
			}
		}
	}
	return float64(m.work.openSteps())*stepS + fetchesS/max(1, movers)
}

// with returns the model in which some are back. It knows no round trips or paths.
func (m *model) with(absent []Absentee) *model {
	swarm := m.swarm.Filter(func(p Peer) bool {
		return !slices.ContainsFunc(absent, func(a Absentee) bool { return a.ID == p.ID })
	})
	swarm.RTT, swarm.Path = nil, nil
	for _, a := range absent {
		swarm.Peers = append(swarm.Peers, a.Peer)
	}
	return prepare(swarm, m.work)
}

// seatedS is the cost of a plan, with some back in their stages.
func (m *model) seatedS(plan Plan, absent []Absentee) float64 {
	for _, a := range absent {
		plan = plan.With(a.ID, a.Stage)
	}
	return search.Price(rough{m}, layoutOf(m.groupsOf(plan))).Seconds
}

func groupings(layout search.Layout) []grouping {
	stages := make([]grouping, len(layout))
	for s, peers := range layout {
		stages[s] = grouping{peers}
	}
	return stages
}
