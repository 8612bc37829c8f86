package slicing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Rates are held between these, in bytes/s, so that no quotient overflows.
const (
	leastRate    = 1e-9
	greatestRate = 1e18
)

// A stage is a checked Problem that knows who may own for whom.
type stage struct {
	bytes  float64
	peers  []Peer
	ports  []Port
	groups []group
	linked float64 // how many other groups each group is linked to
	caps   []pathCap
	cuts   [][]int // for each peer, those that it cannot exchange with
	able   []bool  // whether a peer may own at all
}

type group struct{ members, contributors float64 }

type pathCap struct {
	Path
	rate float64
}

// A seat lets one peer own a share of one group.
type seat struct{ group, peer int }

func newStage(p Problem) (*stage, error) {
	if err := check(p); err != nil {
		return nil, err
	}
	st := &stage{bytes: p.Bytes, cuts: make([][]int, len(p.Peers))}
	st.ports = []Port{{Up: greatestRate, Down: greatestRate}} // port 0 is no port
	for _, port := range p.Ports {
		st.ports = append(st.ports, Port{Up: bounded(port.Up), Down: bounded(port.Down)})
	}
	for _, peer := range p.Peers {
		st.addPeer(peer)
	}
	for _, g := range st.groups {
		st.linked += count(g.members > 0)
	}
	st.linked-- // but not to itself
	st.addPaths(p.Paths)
	st.stripCutOwners()
	return st, nil
}

func check(p Problem) error {
	if len(p.Peers) == 0 {
		return ErrNoOwner
	}
	if !(p.Bytes >= 0) || math.IsInf(p.Bytes, 1) {
		return fmt.Errorf("slicing: the vector has %v bytes; give a finite size of 0 or more", p.Bytes)
	}
	for i, peer := range p.Peers {
		if peer.Group < 0 || peer.Port < 0 || peer.Port > len(p.Ports) {
			return fmt.Errorf("slicing: peer %d has group %d and port %d; give a group from 0 up and a port from 0 to %d",
				i, peer.Group, peer.Port, len(p.Ports))
		}
	}
	for path := range p.Paths {
		if min(path.From, path.To) < 0 || max(path.From, path.To) >= len(p.Peers) {
			return fmt.Errorf("slicing: there is no path %v; number the peers from 0 to %d", path, len(p.Peers)-1)
		}
	}
	return nil
}

// bounded reads a negative or NaN rate as zero.
func bounded(rate float64) float64 {
	if rate > 0 {
		return min(max(rate, leastRate), greatestRate)
	}
	return 0
}

func (st *stage) addPeer(peer Peer) {
	peer.Up, peer.Down = bounded(peer.Up), bounded(peer.Down)
	st.peers = append(st.peers, peer)
	st.able = append(st.able, peer.Aggregates && st.strength(len(st.peers)-1) > 0)
	for len(st.groups) <= peer.Group {
		st.groups = append(st.groups, group{})
	}
	g := &st.groups[peer.Group]
	g.members++
	g.contributors += peer.sends()
}

func (st *stage) addPaths(paths map[Path]float64) {
	for path, rate := range paths {
		rate = bounded(rate)
		switch {
		case path.From == path.To:
		case rate == 0:
			st.cuts[path.From] = append(st.cuts[path.From], path.To)
			st.cuts[path.To] = append(st.cuts[path.To], path.From)
		case !st.narrowerAtAnEnd(path, rate):
			st.caps = append(st.caps, pathCap{path, rate})
		}
	}
	// A map's order is random, and the answer must not be.
	slices.SortFunc(st.caps, func(a, b pathCap) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	for i, others := range st.cuts {
		slices.Sort(others)
		st.cuts[i] = slices.Compact(others)
	}
}

// narrowerAtAnEnd reports that a cap cannot bind, because an access link does first.
func (st *stage) narrowerAtAnEnd(path Path, rate float64) bool {
	end := min(st.peers[path.From].Up, st.peers[path.To].Down)
	return 0 < end && end <= rate
}

// strength is the rate at which a peer could aggregate if nothing else used its links.
func (st *stage) strength(i int) float64 {
	peer := st.peers[i]
	port := st.ports[peer.Port]
	return min(peer.Up, peer.Down, port.Up, port.Down)
}

// stripCutOwners sees to it that no two co-owners are cut from each other. It
// strips first whoever is worth least beside those that stripping it saves, so
// one peer that is cut from many costs only itself.
func (st *stage) stripCutOwners() {
	for {
		worth := st.partsOfGroupStrength()
		cheapest, leastCost := -1, math.Inf(1)
		for i, others := range st.cuts {
			saved := 0.0
			for _, j := range others {
				saved += worth[j]
			}
			if worth[i] > 0 && saved > 0 && worth[i]/saved < leastCost {
				cheapest, leastCost = i, worth[i]/saved
			}
		}
		if cheapest < 0 {
			return
		}
		st.able[cheapest] = false
	}
}

// partsOfGroupStrength is each peer's part of the strength of its group's own owners.
func (st *stage) partsOfGroupStrength() []float64 {
	seats := st.homeSeats()
	totals := make([]float64, len(st.groups))
	for _, s := range seats {
		totals[s.group] += st.strength(s.peer)
	}
	parts := make([]float64, len(st.peers))
	for _, s := range seats {
		parts[s.peer] = st.strength(s.peer) / totals[s.group]
	}
	return parts
}

func (st *stage) mayOwn(i, g int) bool {
	return st.able[i] && !slices.ContainsFunc(st.cuts[i], func(j int) bool { return st.peers[j].Group == g })
}

// mayLend reports whether peer i may own for another group. A lender could meet
// any other owner as a co-owner, so it must be cut from none.
func (st *stage) mayLend(i, g int) bool {
	return st.peers[i].Group != g && st.mayOwn(i, g) &&
		!slices.ContainsFunc(st.cuts[i], func(j int) bool { return st.able[j] })
}

// homeSeats seats every peer that may own for its own group.
func (st *stage) homeSeats() []seat {
	seats := make([]seat, 0, len(st.peers))
	for i, peer := range st.peers {
		if st.mayOwn(i, peer.Group) {
			seats = append(seats, seat{group: peer.Group, peer: i})
		}
	}
	return seats
}

// unserved lists the groups that have members and no seat.
func (st *stage) unserved(seats []seat) []int {
	served := make([]bool, len(st.groups))
	for _, s := range seats {
		served[s.group] = true
	}
	var groups []int
	for g := range st.groups {
		if st.groups[g].members > 0 && !served[g] {
			groups = append(groups, g)
		}
	}
	return groups
}

// ownerTraffic is how many vectors a seat adds to its peer's uplink and
// downlink for a share of 1. A member saves the trip of the slice that it owns.
func (st *stage) ownerTraffic(s seat) (up, down float64) {
	g, peer := st.groups[s.group], st.peers[s.peer]
	up, down = g.members+st.linked, g.contributors+st.linked
	if peer.Group == s.group {
		saved := 1 + peer.sends()
		return up - saved, down - saved
	}
	return up, down
}
