package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// Cut plans a round that has not begun. The plan has no layout if nobody can own.
//
// There are two candidates. Linked groups, each with its own owners, need the least of the links, and know best what
// to do about shared ones. One butterfly over the strongest owners has no hop between groups, and the fastest repair.
// A large stage takes linked groups with as few owners as will do.
func (s Situation) Cut() Plan {
	s.Layout, s.Flows = nil, nil
	if s.Equal {
		if equal := s.linked(slicing.Equal); equal != nil {
			return s.best(equal)
		}
	}
	if s.Large {
		linked := func(few int) forecast.Layout { return s.withOwners(few).linked(slicing.Solve) }
		if plan := s.widen(fewestOwners, s.MostOwners/2, linked); s.willDo(plan) {
			return plan
		}
	}
	return cheaper(s.best(s.linked(slicing.Solve)), s.bestDeal(s.covered(nil)))
}

// A large stage begins with this many owners in each group. Each more adds a flow from and to every member.
const fewestOwners = 4

// withOwners returns the situation in which only the strongest few of each group take chunks.
func (s Situation) withOwners(most int) *Situation {
	s.Owning = slices.Clone(s.Owning)
	for _, members := range s.Groups() {
		members = slices.DeleteFunc(members, func(i int) bool { return s.Owning[i] != Takes })
		s.sortByStrength(members)
		for _, i := range members[min(most, len(members)):] {
			s.Owning[i] = Keeps
		}
	}
	return &s
}

// takers lists the peers that could be dealt chunks, the strongest first, and no more than one member may send to.
// One that is cut from any other is left out if it can be, as it might meet that one as an owner in another group.
func (s *Situation) takers() (peers []int) {
	cuts := s.cuts()
	for i, owning := range s.Owning {
		if owning == Takes {
			peers = append(peers, i)
		}
	}
	isCut := func(i int) bool {
		return slices.ContainsFunc(cuts, func(p forecast.Path) bool { return p.From == i || p.To == i })
	}
	if uncut := slices.DeleteFunc(slices.Clone(peers), isCut); len(uncut) > 0 {
		peers = uncut
	}
	s.sortByStrength(peers)
	return peers[:min(len(peers), s.MostOwners)]
}

// sortByStrength puts the strongest first.
func (s *Situation) sortByStrength(peers []int) {
	slices.SortStableFunc(peers, func(a, b int) int { return cmp.Compare(s.strength(b), s.strength(a)) })
}

func (s *Situation) strength(peer int) float64 {
	return min(s.Rates[forecast.Uplink(peer)], s.Rates[forecast.Downlink(peer)])
}

// covered gives a layout just the groups that have members. One that it lacked is owned by Nobody.
func (s *Situation) covered(layout forecast.Layout) (all forecast.Layout) {
	for group, members := range s.Groups() {
		before := len(all)
		for _, piece := range layout {
			if piece.Group == group && len(members) > 0 {
				all = append(all, piece)
			}
		}
		if len(members) > 0 && len(all) == before {
			all = append(all, free(allreduce.Slice{Group: group, To: s.Chunks}))
		}
	}
	return all
}

// linked has package slicing share each group's vector among the stage's members. It returns nil if that cannot be done.
func (s *Situation) linked(solve func(slicing.Problem) (slicing.Solution, error)) (layout forecast.Layout) {
	problem, members := s.problem()
	solution, err := solve(problem)
	if err != nil {
		return nil
	}
	for group, shares := range solution.Shares {
		bounds := slicing.Cut(shares, s.Chunks)
		for i := range shares {
			if bounds[i] < bounds[i+1] {
				slice := allreduce.Slice{Group: group, Owner: members[i], From: bounds[i], To: bounds[i+1]}
				layout = append(layout, allreduce.Piece{Slice: slice, Mirror: forecast.Nobody})
			}
		}
	}
	return layout
}

// problem numbers the members anew, and returns the peer for each number.
func (s *Situation) problem() (problem slicing.Problem, members []int) {
	problem = slicing.Problem{Bytes: float64(s.Chunks) * s.ChunkBytes, Paths: map[slicing.Path]float64{}}
	numbers, ports := map[int]int{}, map[int]int{}
	for i, p := range s.Peers {
		if !p.Sends && !p.Receives {
			continue
		}
		peer := slicing.Peer{Up: math.Inf(1), Down: math.Inf(1), Group: p.Group, Part: s.PartBytes(i) / s.ChunkBytes}
		if !p.Gone {
			numbers[i] = len(members)
			peer.Up, peer.Contributes, peer.Aggregates = s.Rates[forecast.Uplink(i)], p.Sends, s.Owning[i] == Takes
			peer.Down = s.Rates[forecast.Downlink(i)]
		}
		if p.Lagging && !s.Equal {
			peer.Down = 0 // it must not set the pace
		}
		if s.Shared != nil && s.Shared[i] > 0 {
			if up := s.Shared[i]; ports[up] == 0 {
				problem.Ports = append(problem.Ports, slicing.Port{Up: s.Rates[up], Down: s.Rates[up+1]})
				ports[up] = len(problem.Ports)
			}
			peer.Port = ports[s.Shared[i]]
		}
		problem.Peers, members = append(problem.Peers, peer), append(members, i)
	}
	for path, link := range s.Paths {
		from, sends := numbers[path.From]
		if to, receives := numbers[path.To]; sends && receives {
			problem.Paths[slicing.Path{From: from, To: to}] = s.Rates[link]
		}
	}
	return problem, members
}

// cuts lists the paths at zero between peers that take part, each pair once and in order.
func (s *Situation) cuts() (cuts []forecast.Path) {
	takesPart := func(i int) bool {
		return !s.Peers[i].Gone && (s.Peers[i].Sends || s.Peers[i].Receives || s.Owning[i] != Cannot)
	}
	for path, link := range s.Paths {
		if s.Rates[link] == 0 && takesPart(path.From) && takesPart(path.To) {
			cuts = append(cuts, forecast.Path{From: min(path.From, path.To), To: max(path.From, path.To)})
		}
	}
	slices.SortFunc(cuts, func(a, b forecast.Path) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return slices.Compact(cuts)
}
