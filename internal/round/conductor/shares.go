package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/slicing"
	"github.com/commonweal/swarmweave/internal/throughput"
)

// A member that is gone moves no more bytes, so its link never counts.
const boundless = 1e15

// shares solves for each group's shares among the members. The seat left out, if any, is taken as dropped.
func (s *stage) shares(now time.Time, without *seat) (slicing.Solution, error) {
	problem := slicing.Problem{Bytes: float64(s.layout.Bytes())}
	place, portOf := map[uint64]int{}, map[int]int{}
	var seats []*seat
	for _, seat := range s.seats {
		if !seat.isMember() || seat == without {
			continue
		}
		peer := slicing.Peer{Up: boundless, Down: boundless, Group: seat.group}
		if seat.isActive() {
			peer.Up, peer.Down = s.planned(seat.up), s.planned(seat.down)
			peer.Contributes, peer.Aggregates = seat.contributes(), seat.aggregates() && !seat.full && !seat.relieved && !seat.isUnheard(now)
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
		problem, solution = withoutReturners(problem, solution, seats)
		solution = withoutWeakOwners(problem, solution)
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

// withoutReturners spares the peers that missed the last result. They fetch it now, beside the round and unpaced, and as
// owners they would make everybody wait for that. They keep their slices if doing without them would take longer still.
func withoutReturners(problem slicing.Problem, solution slicing.Solution, seats []*seat) (slicing.Problem, slicing.Solution) {
	spared, fetchSeconds := problem, 0.0
	spared.Peers = slices.Clone(problem.Peers)
	for i, seat := range seats {
		if peer := &spared.Peers[i]; seat.returning && peer.Aggregates {
			peer.Aggregates, fetchSeconds = false, max(fetchSeconds, problem.Bytes/peer.Down)
		}
	}
	if fetchSeconds > 0 {
		if without, err := slicing.Solve(spared); err == nil && without.Seconds < solution.Seconds+fetchSeconds {
			return spared, without
		}
	}
	return problem, solution
}

// withoutWeakOwners spares the peers that need much of the round for their own vector, if the others can do
// without them. Such an owner has no time to keep an heir, so its death would always cost a second download.
func withoutWeakOwners(problem slicing.Problem, solution slicing.Solution) slicing.Solution {
	const weakPart, mostLost, sameTime = 0.35, 0.3, 1.002
	var lost, all float64
	problem.Peers = slices.Clone(problem.Peers)
	for i := range problem.Peers {
		if peer := &problem.Peers[i]; peer.Aggregates {
			if all += peer.Up; problem.Bytes/peer.Up > weakPart*solution.Seconds {
				lost, peer.Aggregates = lost+peer.Up, false
			}
		}
	}
	if lost > 0 && lost < mostLost*all {
		if strong, err := slicing.Solve(problem); err == nil && strong.Seconds < sameTime*solution.Seconds {
			return strong
		}
	}
	return solution
}

// planned is the rate at which slices count on a link. A rehearsal may be bold, as a mistake costs nothing.
func (s *stage) planned(g *throughput.Gauge) float64 {
	switch {
	case g == nil:
		return math.Inf(1)
	case s.rehearsing():
		return g.Rate()
	}
	return g.Sure()
}
