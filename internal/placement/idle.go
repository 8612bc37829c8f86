package placement

import (
	"cmp"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/placement/search"
)

// Whoever works in a step uploads a gradient and downloads the result, and the step waits for both. If the slowest links cost
// more than their computers bring, their peers are idled. They rest, so they are left out of the model, and get their seats last.

const (
	// idleToll is the share of a step charged for idling everybody: a volunteer came to compute.
	idleToll = 0.1
	// With overlap, short vectors' slow lines cost about what they bring, so at that toll the measurements' errors decided who rests.
	// And a rest is seldom undone, as that takes a whole state through the line. See journal/946-seating-all-640.md.
	overlapsIdleToll = 0.5
	// Where so many must rest, more cost nothing, or a run would be far slower to seat a few. See journal/1162-links-as-measured.md.
	tolledShare = 0.45
	// firstIdleToll is charged as well for idling anybody.
	firstIdleToll = 0.01
	// Links that differ by less than this are of one kind, for all that the measurements can tell.
	cutoffStep = 1.1
	// The slowest link that works is this many times the usual idled one, or they would be those that read low by chance.
	leastGap = 1.25
	// Another cutoff is worth a search only if it leaves this many times as many at work.
	clearlyMore = 1.1
	mostCrews   = 3
)

// NearlyAsFast is the share of the slower workers' links at which a resting peer is put to work. A probe reads less than steady use.
const NearlyAsFast = 0.65

// without returns the model in which some of the peers rest.
func (m *model) without(rests func(*peer) bool) *model {
	var idled []uint64
	for i := range m.peers {
		if p := &m.peers[i]; m.work.Microbatches > 0 && !m.work.NobodyRests && rests(p) {
			idled = append(idled, p.ID)
		}
	}
	if idled == nil {
		return m
	}
	crew := prepare(m.swarm.Filter(func(p Peer) bool { return !Plan{Idled: idled}.Idles(p.ID) }), m.work)
	crew.idled = idled
	return crew
}

// as returns the model of those whom a plan has at work.
func (m *model) as(plan Plan) *model {
	return m.without(func(p *peer) bool { return plan.Idles(p.ID) })
}

// crews returns a few choices of who works, for a search to decide among. It tries every cutoff on stages that are all alike.
// That overrates idling, as a search would put slow links where they do least harm. So the others idle fewer than the best.
func (m *model) crews() []*model {
	if m.work.Microbatches == 0 || m.work.NobodyRests {
		return []*model{m}
	}
	options := []*model{m}
	for _, cutoff := range m.cutoffs() {
		options = append(options, m.without(func(p *peer) bool { return p.Contributes && p.isSlowerThan(cutoff) }))
	}
	options = slices.DeleteFunc(options, func(crew *model) bool { return !crew.isEnough() })
	seconds := map[*model]float64{}
	for _, crew := range options {
		seconds[crew] = crew.evenCostS()
	}
	slices.SortStableFunc(options, func(a, b *model) int { return cmp.Compare(seconds[a], seconds[b]) })
	crews := options[:1:1]
	for _, crew := range options {
		if len(crews) < mostCrews && float64(len(crew.peers)) >= clearlyMore*float64(len(crews[len(crews)-1].peers)) {
			crews = append(crews, crew)
		}
	}
	if len(crews) == 1 && crews[0] != m {
		crews = append(crews, m)
	}
	return crews
}

// crewsBeside returns the present crew, and after it those that could beat it.
func (m *model) crewsBeside(present *model) []*model {
	rivals := slices.DeleteFunc(m.crews(), func(crew *model) bool { return slices.Equal(crew.idled, present.idled) || !crew.couldBeat(present) })
	return slices.Insert(rivals, 0, present)
}

// couldBeat reports whether a crew is worth a search beside the present one. Even stages underrate the larger, by this much at most.
func (m *model) couldBeat(present *model) bool {
	const underrated = 0.1
	if len(m.peers) > len(present.peers) {
		return m.evenCostS() < (1+underrated)*present.evenCostS()
	}
	return m.evenCostS() < (1-replanGain)*present.evenCostS()
}

// isSlowerThan idles nobody on a guess, except until its link has been probed: one slow newcomer would undo the gain.
func (p *peer) isSlowerThan(rate float64) bool { return p.Untried || (!p.Unfilled && p.link() < rate) }

func (m *model) cutoffs() (cutoffs []float64) {
	links := m.links(func(p *peer) bool { return p.Contributes && !p.Untried })
	for n := 0; n < len(links); {
		cutoff := cutoffStep * links[n]
		if n, _ = slices.BinarySearch(links, cutoff); n < len(links) && links[n] >= leastGap*links[n/2] {
			cutoffs = append(cutoffs, cutoff)
		}
	}
	return cutoffs
}

// links lists those of some peers, the slowest first.
func (m *model) links(of func(*peer) bool) (links []float64) {
	for i := range m.peers {
		if p := &m.peers[i]; of(p) {
			links = append(links, p.link())
		}
	}
	slices.Sort(links)
	return links
}

// mainstays are those at work that may not rest, as fewer than three better connected ones have their stage's state at hand.
// The search leaves them out all the same, or it would see no gain in sending the peers that will relieve them.
func (m *model) mainstays(previous Plan) map[uint64]bool {
	needed, found, stageOf := map[uint64]bool{}, map[int]int{}, previous.StageOf()
	if m.work.MovesAreFree || m.work.StateBytes == 0 {
		return needed
	}
	for _, i := range m.sorted(m.everyone(), func(p *peer) float64 { return -p.link() }) {
		p := &m.peers[i]
		stage, isPlaced := stageOf[p.ID]
		if isPlaced && p.serves && !p.Silent && !previous.Idles(p.ID) && found[stage] < fewestPeers {
			needed[p.ID], found[stage] = !p.Behind || m.holds(p, stage), found[stage]+count(!p.Behind)
		}
	}
	return needed
}

// standingCrew is the previous plan's, with all who have turned out to be as well connected as those in it.
func (m *model) standingCrew(previous Plan) *model {
	stageOf := previous.StageOf()
	worked := func(p *peer) bool {
		_, wasPlaced := stageOf[p.ID]
		return wasPlaced && !previous.Idles(p.ID)
	}
	links := m.links(func(p *peer) bool { return p.serves && worked(p) })
	if len(previous.Idled) == 0 || len(links) == 0 {
		return m
	}
	// A few slow ones may work only because their stages need them.
	slower := links[min(len(links)/4, max(len(links)/10, fewestPeers*m.work.Stages))]
	least := slower / cutoffStep
	if others := m.links(func(p *peer) bool { return p.Contributes && !worked(p) }); len(others) > 0 {
		// Between kinds that are far apart, a peer belongs to the nearer.
		least = min(least, max(NearlyAsFast*slower, 2*others[len(others)*2/3]))
	}
	return m.without(func(p *peer) bool { return p.Contributes && !worked(p) && p.isSlowerThan(least) })
}

// isEnough reports whether nobody rests while a stage could be short of replicas.
func (m *model) isEnough() bool {
	return m.idled == nil || (len(m.links(func(p *peer) bool { return p.serves && !p.Silent })) >= fewestPeers*m.work.Stages && m.allOwners > 0)
}

// evenCostS is the step if the peers could be spread perfectly evenly, as if one stage of them all did every stage's work.
// It includes the toll for idling.
func (m *model) evenCostS() float64 {
	pooled := *m
	pooled.work.Microbatches *= m.work.Stages
	l := rough{&pooled}.Stage(m.work.Stages/2, m.everyone())
	return m.step(slices.Repeat([]load{l}, m.work.Stages), make([]search.Boundary, m.work.Stages)).seconds * (1 + m.idlingToll())
}

// idlingToll is the share of a step that the idling must gain.
func (m *model) idlingToll() float64 {
	if m.idled == nil {
		return 0
	}
	share := float64(len(m.idled)) / float64(len(m.idled)+len(m.peers))
	if m.work.Overlap {
		return firstIdleToll + overlapsIdleToll*min(share, tolledShare)
	}
	return firstIdleToll + idleToll*share
}

// A solution is a layout of a model, with what it costs.
type solution struct {
	*model
	layout search.Layout
	cost   search.Cost
}

// cheapestOf solves some crews, and returns the best. Any but the first must gain a share of the step.
func cheapestOf(crews []*model, gain float64, solve func(*model) (search.Layout, search.Cost)) solution {
	solutions := make([]solution, len(crews))
	var solving sync.WaitGroup
	for i, m := range crews {
		solving.Go(func() {
			layout, cost := solve(m)
			cost.Seconds *= 1 + m.idlingToll() + gain*float64(min(i, 1))
			solutions[i] = solution{m, layout, cost}
		})
	}
	solving.Wait()
	return slices.MinFunc(solutions, func(a, b solution) int { return a.cost.Compare(b.cost) })
}

// seatIdled adds the idled to a plan of those who work. Each keeps the stage that it had, and the rest are spread evenly.
// But an untried one may be strong, so it goes where that would help most.
func (m *model) seatIdled(plan, previous Plan) Plan {
	if plan.Idled == nil {
		return plan
	}
	seats, rates, home := make([]float64, m.work.Stages), make([]float64, m.work.Stages), previous.StageOf()
	workers, meanRate := plan.StageOf(), 0.0
	var newcomers []*peer
	untried := make([]float64, m.work.Stages)
	seat := func(p *peer, stage int) {
		if len(plan.Stages[stage]) == 0 {
			plan.Stages[stage] = [][]uint64{nil}
		}
		groups := plan.Stages[stage]
		g := p.ID % uint64(len(groups))
		groups[g], seats[stage] = append(groups[g], p.ID), seats[stage]+1
	}
	for i := range m.peers {
		p := &m.peers[i]
		if stage, works := workers[p.ID]; works {
			rate := m.strength(p, stage) * float64(count(!p.Silent))
			rates[stage], meanRate = rates[stage]+rate, meanRate+rate/float64(len(workers))
		} else if stage, wasPlaced := home[p.ID]; wasPlaced {
			seat(p, stage)
			untried[stage] += float64(count(p.Untried))
		} else {
			newcomers = append(newcomers, p)
		}
	}
	for stage := range rates { // or all who come before the first of them is measured would go to the same
		rates[stage] += untried[stage] * meanRate
	}
	for _, p := range newcomers {
		stage := slices.Index(seats, slices.Min(seats))
		if held, holds := m.returnsTo(p); holds {
			stage = held
		} else if p.Untried {
			stage = slices.Index(rates, slices.Min(rates))
			rates[stage] += meanRate
		}
		seat(p, stage)
	}
	return plan
}
