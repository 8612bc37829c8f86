package slicing_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/optimize/convex/lp"
	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// A reference is the same problem written independently: it follows every
// message from sender to receiver, and leaves the optimum to gonum's simplex.
// It knows ports and paths for one group only.
type reference struct {
	slicing.Problem
	groups []int
	seats  [][2]int           // group and peer
	loads  map[link][]float64 // seconds on a link per share of each seat
}

type link struct {
	kind string
	a, b int
}

// newReference lets a peer own for its own group, and wherever it does in borrowed.
func newReference(p slicing.Problem, borrowed slicing.Solution) *reference {
	r := &reference{Problem: p, loads: map[link][]float64{}}
	groups := map[int]bool{}
	for _, peer := range p.Peers {
		groups[peer.Group] = true
	}
	r.groups = slices.Sorted(maps.Keys(groups))
	for _, g := range r.groups {
		for i, peer := range p.Peers {
			if peer.Aggregates && (peer.Group == g || borrowed.Shares != nil && borrowed.Shares[g][i] > 0) {
				r.seats = append(r.seats, [2]int{g, i})
			}
		}
	}
	for k, seat := range r.seats {
		g, owner := seat[0], seat[1]
		for i, peer := range p.Peers {
			if peer.Group == g && i != owner {
				r.send(k, owner, i)
				if peer.Contributes {
					r.send(k, i, owner)
				}
			}
		}
		for range len(r.groups) - 1 {
			r.load(link{"up", owner, 0}, k, p.Peers[owner].Up)
			r.load(link{"down", owner, 0}, k, p.Peers[owner].Down)
		}
	}
	return r
}

func (r *reference) send(seat, from, to int) {
	r.load(link{"up", from, 0}, seat, r.Peers[from].Up)
	r.load(link{"down", to, 0}, seat, r.Peers[to].Down)
	if rate, ok := r.Paths[slicing.Path{From: from, To: to}]; ok {
		r.load(link{"path", from, to}, seat, rate)
	}
	out, in := r.Peers[from].Port, r.Peers[to].Port
	if out != in && out > 0 {
		r.load(link{"port up", out, 0}, seat, r.Ports[out-1].Up)
	}
	if out != in && in > 0 {
		r.load(link{"port down", in, 0}, seat, r.Ports[in-1].Down)
	}
}

func (r *reference) load(l link, seat int, rate float64) {
	if r.loads[l] == nil {
		r.loads[l] = make([]float64, len(r.seats))
	}
	r.loads[l][seat] += r.Bytes / rate
}

func (r *reference) seconds(s slicing.Solution) float64 {
	shares := make([]float64, len(r.seats))
	for k, seat := range r.seats {
		shares[k] = s.Shares[seat[0]][seat[1]]
	}
	seconds := 0.0
	for _, load := range r.loads {
		seconds = max(seconds, floats.Dot(load, shares))
	}
	return seconds
}

// leastSeconds maximises the vectors averaged in a second. The columns are that
// rate, each seat's part of it, and a slack for each row; so all zero is a start.
func (r *reference) leastSeconds(t *rapid.T) float64 {
	if len(r.loads) == 0 {
		return 0
	}
	rows, first := len(r.loads)+len(r.groups), 1+len(r.seats)
	a, b := mat.NewDense(rows, first+rows, nil), make([]float64, rows)
	for row, load := range slices.SortedFunc(maps.Values(r.loads), slices.Compare) {
		copy(a.RawRowView(row)[1:], load)
		b[row] = 1
	}
	for k, seat := range r.seats {
		a.Set(len(r.loads)+slices.Index(r.groups, seat[0]), 1+k, -1)
	}
	slacks := make([]int, rows)
	for row := range rows {
		if row >= len(r.loads) {
			a.Set(row, 0, 1)
		}
		slacks[row] = first + row
		a.Set(row, first+row, 1)
		b[row] += 1e-9 * float64(row+1) // gonum's simplex can stall on ties
	}
	cost := make([]float64, first+rows)
	cost[0] = -1
	best, _, err := lp.Simplex(cost, a, b, 1e-10, slacks)
	if err != nil {
		t.Fatal(err)
	}
	return -1 / best
}

func near(got, want float64) bool { return math.Abs(got-want) <= 0.001*want+1e-9 }

func TestOneGroupMatchesAGeneralSolver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := shape{peers: 16, groups: 1, ports: 3, paths: 40, rates: homeRates}.draw(t)
		least, safe := solved(t, slicing.Minimax, p), solved(t, slicing.Solve, p)
		r := newReference(p, slicing.Solution{})
		want := r.leastSeconds(t)
		for _, s := range []slicing.Solution{least, safe} {
			if !near(s.Seconds, want) || !near(r.seconds(s), want) {
				t.Fatalf("claims %v s and takes %v s; the optimum is %v s", s.Seconds, r.seconds(s), want)
			}
		}
	})
}

func TestLinkedGroupsMatchAGeneralSolver(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := shape{peers: 20, groups: 4, rates: homeRates}.draw(t)
		s := solved(t, slicing.Solve, p)
		r := newReference(p, s)
		if want := r.leastSeconds(t); !near(s.Seconds, want) || !near(r.seconds(s), want) {
			t.Fatalf("claims %v s and takes %v s; the optimum is %v s", s.Seconds, r.seconds(s), want)
		}
		if len(lenders(p, s)) > 0 && everyGroupAggregates(p) {
			if atHome := newReference(p, slicing.Solution{}).leastSeconds(t); s.Seconds > atHome/1.049 {
				t.Fatalf("borrows to go from %v s to %v s", atHome, s.Seconds)
			}
		}
	})
}

func everyGroupAggregates(p slicing.Problem) bool {
	return !slices.ContainsFunc(p.Peers, func(member slicing.Peer) bool {
		return !slices.ContainsFunc(p.Peers, func(peer slicing.Peer) bool {
			return peer.Aggregates && peer.Group == member.Group
		})
	})
}

// lenders lists a peer once for each other group that it serves.
func lenders(p slicing.Problem, s slicing.Solution) []int {
	var peers []int
	for g, shares := range s.Shares {
		for i, share := range shares {
			if share > 0 && p.Peers[i].Group != g {
				peers = append(peers, i)
			}
		}
	}
	return peers
}
