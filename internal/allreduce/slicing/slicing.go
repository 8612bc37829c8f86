// Package slicing decides what share of the vector each peer owns, so that a
// stage's butterfly all-reduce takes the least time. It is pure: no I/O, no
// clock, and the same answer for the same problem.
//
// The owner of share f of a group receives f*Bytes from every other
// contributor of that group, and sends f*Bytes to every other member. With
// linked groups it also sends f*Bytes to, and receives it from, its co-owners
// in each other group. Who those are depends on the cut, so ports and paths are
// charged a linear upper bound that holds for every cut (see limits.go).
package slicing

import (
	"cmp"
	"errors"
	"math"
)

// Peer is one member of a stage.
//
// A rate of zero says nothing of how long the peer will take: it owns nothing,
// and that direction of its link is left out of the time.
type Peer struct {
	Up, Down    float64 // bytes/s
	Group       int
	Contributes bool
	Aggregates  bool
	Port        int     // index into Problem.Ports, plus one; 0 is none
	Part        float64 // the size of its contribution over that of the result; 0 is 1
}

// sends is the size of a peer's contribution, in vectors.
func (p Peer) sends() float64 { return count(p.Contributes) * cmp.Or(p.Part, 1) }

// Port is one link in front of several peers. Traffic among them does not
// cross it. Its rates are in bytes/s and may be +Inf; zero is as for a Peer.
type Port struct{ Up, Down float64 }

// Path is one direction between two peers, by their index in Problem.Peers.
type Path struct{ From, To int }

// Problem is one stage's vector and links.
type Problem struct {
	Bytes float64
	Peers []Peer
	Ports []Port
	Paths map[Path]float64 // caps in bytes/s; 0 is a cut, absent is no cap
}

// Solution is who owns how much, and how long the transfers then take.
type Solution struct {
	Shares  [][]float64 // [group][peer]; each sums to 1, or is nil for a group without peers
	Seconds float64
}

// ErrNoOwner means that some group can be served by nobody.
var ErrNoOwner = errors.New("no peer can aggregate: add one that can be dialled, " +
	"has a throughput above zero and reaches every member of the group")

// Minimax returns shares that take the least time. Groups are served by their
// own members, unless one has no owner or borrowing saves over 5% of the time.
func Minimax(p Problem) (Solution, error) {
	m, shares, err := fastest(p)
	if err != nil {
		return Solution{}, err
	}
	return m.solution(shares), nil
}

// Solve returns shares within 0.1% of Minimax's time, with the slack spent on
// safety: owners well below their limits, a small largest share, no slivers.
func Solve(p Problem) (Solution, error) {
	m, shares, err := fastest(p)
	if err != nil {
		return Solution{}, err
	}
	return m.solution(m.safest(shares)), nil
}

// Equal returns equal shares among each group's aggregators. A group that has
// none is served by all those of the other groups.
func Equal(p Problem) (Solution, error) {
	st, err := newStage(p)
	if err != nil {
		return Solution{}, err
	}
	seats := st.homeSeats()
	for _, g := range st.unserved(seats) {
		for i := range st.peers {
			if st.mayLend(i, g) {
				seats = append(seats, seat{group: g, peer: i})
			}
		}
	}
	if len(st.unserved(seats)) > 0 {
		return Solution{}, ErrNoOwner
	}
	m := newModel(st, seats)
	return m.solution(m.normalized(filled(len(seats), 1))), nil
}

// Cut turns shares into len(shares)+1 boundaries that cover [0, chunks)
// exactly. A zero share gets nothing, and each slice is less than one chunk
// from its share. At least one share must be above zero.
func Cut(shares []float64, chunks int) []int {
	total := sum(shares)
	boundaries := make([]int, len(shares)+1)
	if total == 0 {
		return boundaries
	}
	owed := 0.0 // fractions of a chunk, carried along; by the end they cancel
	for i, share := range shares {
		whole, fraction := math.Modf(share / total * float64(chunks))
		owed += fraction
		if owed > 0.5 {
			whole++
			owed--
		}
		boundaries[i+1] = boundaries[i] + int(whole)
	}
	return boundaries
}
