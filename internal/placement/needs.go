package placement

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// A stage that lacks what it needs stops its run. So a peer moves whenever the whole run then lacks less, at any cost in time,
// but not if its stage would lose its weights. Each such move lowers a count, so they come to an end.

// A Need is how many computers a stage must have. Every stage needs one trainer, whatever this says.
type Need struct {
	// Trainers counts those that compute the stage, and Disks those that keep its results, with or without a trainer.
	Trainers, Disks int
}

// Max is the need that meets two.
func (n Need) Max(other Need) Need {
	return Need{max(n.Trainers, other.Trainers), max(n.Disks, other.Disks)}
}

// lackFlaws are those of a stage for what some peers leave of its need.
func (m *model) lackFlaws(stage int, peers []int) int {
	isBroken := !slices.ContainsFunc(peers, func(i int) bool { return m.peers[i].serves })
	disks := m.lacking(m.need(stage).Disks, peers, func(p *peer) bool { return p.serves || p.Keeps })
	return brokenFlaw*count(isBroken) + trainerFlaw*m.lacksTrainers(stage, peers) + diskFlaw*disks
}

func (m *model) lacksTrainers(stage int, peers []int) int {
	return m.lacking(m.need(stage).Trainers, peers, func(p *peer) bool { return p.serves })
}

func (m *model) need(stage int) Need {
	if m.swarm.Needs == nil {
		return Need{}
	}
	return m.swarm.Needs[stage]
}

// lacking is how many of the wanted computers are not among the peers of a kind.
func (m *model) lacking(wanted int, peers []int, is func(*peer) bool) int {
	computers := make([]uint64, 0, fewestPeers) // on the stack
	for _, i := range peers {
		if len(computers) == wanted {
			break
		}
		if p := &m.peers[i]; is(p) && !p.Missing && (p.Computer == 0 || !slices.Contains(computers, p.Computer)) {
			computers = append(computers, p.Computer)
		}
	}
	return wanted - len(computers)
}

// lack is that of the whole run, in flaws.
func (m *model) lack(layout search.Layout) (flaws int) {
	for stage, peers := range layout {
		flaws += m.lackFlaws(stage, peers)
	}
	return flaws
}

// Mend makes only the moves that lower what the run lacks. Of peers that would do, it takes those that another plan moves likewise.
func Mend(plan, other Plan, swarm Swarm, work Work) (Plan, error) {
	m, err := newModel(swarm, work)
	if err != nil {
		return Plan{}, err
	}
	if err := work.fits(plan); err != nil {
		return Plan{}, err
	}
	layout, home := m.survivors(m.groupsOf(plan))
	planned := other.StageOf()
	isPlanned := func(i, to int) bool {
		stage, isPlaced := planned[m.peers[i].ID]
		return isPlaced && stage == to
	}
	for stage, peers := range m.mended(layout, home, isPlanned) {
		for _, i := range peers {
			if home[i] != stage {
				plan = plan.With(m.peers[i].ID, stage)
			}
		}
	}
	return plan, nil
}

// mended makes the best such move until none is left. A search by chance could miss the one peer that a large run can spare.
func (m *model) mended(layout search.Layout, home []int, isPreferred func(i, to int) bool) search.Layout {
	if m.lack(layout) == 0 {
		return layout
	}
	objective := m.tolled(rough{m}, home)
	for to := 0; to < len(layout); to++ {
		if next := m.relieved(objective, layout, to, isPreferred); next != nil {
			layout, to = next, -1
		}
	}
	return layout
}

// relieved is the layout after the best move to a stage, or nil if none would lower the lack.
func (m *model) relieved(objective search.Objective[tolledLoad], layout search.Layout, to int, isPreferred func(i, to int) bool) (best search.Layout) {
	if m.lackFlaws(to, layout[to]) == 0 {
		return nil
	}
	loads, boundaries := make([]tolledLoad, len(layout)), make([]search.Boundary, len(layout)-1)
	for stage, peers := range layout {
		loads[stage] = objective.Stage(stage, peers)
	}
	lack, present := m.lack(layout), objective.Total(loads, boundaries)
	var least search.Cost
	for from, peers := range layout {
		for _, i := range peers {
			if from == to || m.peers[i].Silent {
				continue
			}
			next := search.Moved(layout, from, i, to)
			if m.lack(next) >= lack {
				continue
			}
			after := slices.Clone(loads)
			after[from], after[to] = objective.Stage(from, next[from]), objective.Stage(to, next[to])
			cost := objective.Total(after, boundaries)
			if cost.Flaws >= present.Flaws {
				continue
			}
			if isPreferred(i, to) {
				return next
			}
			if best == nil || cost.Compare(least) < 0 {
				best, least = next, cost
			}
		}
	}
	return best
}
