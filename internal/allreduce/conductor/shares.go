package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A member that is gone moves no more bytes, so its link never counts.
const boundless = 1e15

// shares solves for each group's shares among the members. The seats left out are taken as dropped.
func (s *stage) shares(now time.Time, without ...*seat) (slicing.Solution, error) {
	problem := slicing.Problem{Bytes: float64(s.layout.Bytes())}
	place, portOf := map[uint64]int{}, map[int]int{}
	var seats []*seat
	hasOwner := slices.ContainsFunc(s.seats, func(seat *seat) bool { return s.mayOwn(seat) && !s.isTrickle(seat.down) })
	for _, seat := range s.seats {
		if !seat.isMember() || slices.Contains(without, seat) {
			continue
		}
		peer := slicing.Peer{Up: boundless, Down: boundless, Group: seat.group}
		if seat.isActive() {
			peer.Up, peer.Down = s.planned(seat.up), s.planned(seat.down)
			peer.Contributes, peer.Aggregates = seat.contributes(), seat.aggregates() && !seat.full && !seat.relieved && !seat.IsUnheard(now)
			if s.isTrickle(seat.down) && hasOwner {
				peer.Down = 0 // nobody will wait for it, so it must not set the pace
			}
			place[seat.id] = len(seats)
		}
		if p := s.ports[seat.site]; p != nil {
			if portOf[seat.site] == 0 {
				problem.Ports = append(problem.Ports, slicing.Port{Up: s.planned(p.up), Down: s.planned(p.down)})
				portOf[seat.site] = len(problem.Ports)
			}
			peer.Port = portOf[seat.site]
		}
		problem.Peers, seats = append(problem.Peers, peer), append(seats, seat)
	}
	problem.Paths = s.pathLimits(place)

	solve := slicing.Solve
	if s.settings.EqualSlices {
		solve = slicing.Equal
	}
	solution, err := solve(problem)
	if err == nil && !s.settings.EqualSlices && !s.rehearsing() {
		problem, solution = spare(problem, solution, returners(problem, solution, seats))
		_, solution = spare(problem, solution, weakOwners(problem, solution))
	}
	bySeat := make([][]float64, s.groups)
	for group, shares := range solution.Shares {
		if shares != nil {
			bySeat[group] = make([]float64, len(s.seats))
			for i, share := range shares {
				bySeat[group][seats[i].index] = share
			}
		}
	}
	solution.Shares = bySeat
	return solution, err
}

// A sparing names the peers that had better own nothing, provided that the round then takes less than some time.
type sparing struct {
	peers         []int
	withinSeconds float64
}

// spare solves again without some owners, and keeps that if it is fast enough.
func spare(problem slicing.Problem, solution slicing.Solution, s sparing) (slicing.Problem, slicing.Solution) {
	if len(s.peers) == 0 {
		return problem, solution
	}
	spared := problem
	spared.Peers = slices.Clone(problem.Peers)
	for _, i := range s.peers {
		spared.Peers[i].Aggregates = false
	}
	if without, err := slicing.Solve(spared); err == nil && without.Seconds < s.withinSeconds {
		return spared, without
	}
	return problem, solution
}

// returners are the peers that missed the last result. They fetch it now, beside the round and unpaced, and as owners
// they would make everybody wait for that. They keep their slices if doing without them would take longer still.
func returners(problem slicing.Problem, solution slicing.Solution, seats []*seat) (s sparing) {
	for i, peer := range problem.Peers {
		if seats[i].returning && peer.Aggregates {
			s.peers, s.withinSeconds = append(s.peers, i), max(s.withinSeconds, solution.Seconds+problem.Bytes/peer.Down)
		}
	}
	return s
}

// weakOwners are the peers that need much of the round for their own vector, if the others can do without them.
// Such an owner has no time to keep a mirror, so its death would always cost a second download.
func weakOwners(problem slicing.Problem, solution slicing.Solution) sparing {
	const weakPart, mostLost, sameTime = 0.35, 0.3, 1.002
	var weak []int
	var lost, all float64
	for i, peer := range problem.Peers {
		if peer.Aggregates {
			if all += peer.Up; problem.Bytes/peer.Up > weakPart*solution.Seconds {
				weak, lost = append(weak, i), lost+peer.Up
			}
		}
	}
	if lost >= mostLost*all {
		return sparing{}
	}
	return sparing{weak, sameTime * solution.Seconds}
}

// planned is the rate at which slices count on a link. A rehearsal may be bold, as a mistake costs nothing.
func (s *stage) planned(g *bandwidth.Gauge) float64 {
	switch {
	case g == nil:
		return math.Inf(1)
	case s.rehearsing():
		return g.Rate()
	}
	return g.Sure()
}
