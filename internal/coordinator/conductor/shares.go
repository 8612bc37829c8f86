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

// A division is each group's shares by seat, and whether they leave the owners room.
type division struct {
	slicing.Solution
	hasSlack bool
}

// shares solves for each group's shares among the members. The seats left out are taken as dropped.
func (s *stage) shares(now time.Time, without ...*seat) (division, error) {
	problem := slicing.Problem{Bytes: float64(s.layout.Bytes())}
	place, portOf := map[uint64]int{}, map[int]int{}
	var seats []*seat
	hasOwner := slices.ContainsFunc(s.seats, func(seat *seat) bool { return s.mayOwn(seat) && !s.isTrickle(seat.down) })
	slowest := s.slowestFound()
	for _, seat := range s.seats {
		if !seat.isMember() || slices.Contains(without, seat) {
			continue
		}
		peer := slicing.Peer{Up: boundless, Down: boundless, Group: seat.group}
		if seat.isActive() {
			peer.Up, peer.Down = max(s.planned(seat.up), presumed(seat.up, slowest)), max(s.planned(seat.down), presumed(seat.down, slowest))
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
	hasSlack := false
	if err == nil && !s.settings.EqualSlices && !s.isExploring() {
		problem, solution = withoutReturners(problem, solution, seats)
		if strong := strongShares(problem, solution, seats); strong != nil {
			solution.Shares, hasSlack = strong, true
		}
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
	return division{solution, hasSlack}, err
}

// withoutReturners spares the peers that missed the last result. They fetch it now, beside the round and unpaced, and as
// owners they would make everybody wait for that. They keep their slices if doing without them would take longer still.
func withoutReturners(problem slicing.Problem, solution slicing.Solution, seats []*seat) (slicing.Problem, slicing.Solution) {
	spared, withinSeconds := problem, 0.0
	spared.Peers = slices.Clone(problem.Peers)
	for i, peer := range problem.Peers {
		if seats[i].returning && peer.Aggregates {
			spared.Peers[i].Aggregates, withinSeconds = false, max(withinSeconds, solution.Seconds+problem.Bytes/peer.Down)
		}
	}
	if withinSeconds > 0 {
		if without, err := slicing.Solve(spared); err == nil && without.Seconds < withinSeconds {
			return spared, without
		}
	}
	return problem, solution
}

// strongShares spends the slack of a round that waits on slow links. An owner whose links are full to the end is unsafe
// to the end, and can keep no mirror. So the vector goes to the owners that could do it with a part of their links.
// It returns nil if there are too few.
func strongShares(problem slicing.Problem, solution slicing.Solution, seats []*seat) [][]float64 {
	const sameTime = 1.002
	slowest := problem.Bytes / solution.Seconds
	// An owner must have room to serve so many vectors: a sliver is not worth the risk, unless it is needed.
	for _, try := range [...]struct{ part, leastOwned float64 }{{1.0 / 3, 2}, {1.0 / 2, 2}, {mostMirroredLoad, 2}, {mostMirroredLoad, 1}} {
		strong, room, part := problem, 0.0, try.part
		strong.Peers = slices.Clone(problem.Peers)
		for i := range strong.Peers {
			peer, usable := &strong.Peers[i], part-seats[i].lateBy.Seconds()/solution.Seconds
			owned := usable*min(peer.Up, peer.Down)/slowest - 1
			if peer.Aggregates = peer.Aggregates && owned >= try.leastOwned; peer.Aggregates {
				peer.Up, peer.Down, room = usable*peer.Up, usable*peer.Down, room+owned
			} else {
				peer.Down = max(part*peer.Down, min(peer.Down, slowest)) // so that owners must serve no faster than before
			}
		}
		if room < float64(len(strong.Peers)-2) {
			continue
		}
		if quick, err := slicing.Solve(strong); err == nil && quick.Seconds <= sameTime*solution.Seconds {
			return quick.Shares
		}
	}
	return nil
}

// planned is the rate at which slices count on a link. A mistake in the first rehearsal costs nothing, so it may be bold.
func (s *stage) planned(g *bandwidth.Gauge) float64 {
	switch {
	case g == nil:
		return math.Inf(1)
	case s.isExploring():
		return g.Rate()
	}
	return g.Sure()
}

// presumed is the least that a link is taken to carry.
// A link that has never been full has shown only a lower bound, and a newcomer's is next to nothing. That must not pass
// for the round's pace, or every weak owner would seem to have time for a large slice.
func presumed(g *bandwidth.Gauge, slowestFound float64) float64 {
	if g.Found() {
		return 0
	}
	return min(g.Rate(), slowestFound)
}

// slowestFound is the least limit that any member's link has been found to have, but no less than the deadline needs.
func (s *stage) slowestFound() float64 {
	slowest := boundless
	for _, seat := range s.seats {
		for _, g := range [...]*bandwidth.Gauge{seat.up, seat.down} {
			if seat.isActive() && g.Found() {
				slowest = min(slowest, g.Sure())
			}
		}
	}
	if slowest == boundless {
		return s.neededRate()
	}
	return max(slowest, s.neededRate())
}
