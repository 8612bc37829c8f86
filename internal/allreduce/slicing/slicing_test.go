package slicing_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// A kind is several like peers, and the share that each should own of its group.
type kind struct {
	count            int
	upMbit, downMbit float64
	group, port      int
	behindNAT        bool
	share            float64
}

func swarm(kinds ...kind) slicing.Problem {
	p := slicing.Problem{Bytes: bytes}
	for _, k := range kinds {
		p.Peers = append(p.Peers, slices.Repeat([]slicing.Peer{{
			Up: k.upMbit * mbit, Down: k.downMbit * mbit, Group: k.group, Port: k.port,
			Contributes: true, Aggregates: !k.behindNAT,
		}}, k.count)...)
	}
	return p
}

func mustSolve(t *testing.T, p slicing.Problem) slicing.Solution {
	t.Helper()
	s, err := slicing.Solve(p)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSolve(t *testing.T) {
	campuses := []slicing.Port{{Up: 300 * mbit, Down: 300 * mbit}, {Up: 200 * mbit, Down: 200 * mbit}}
	for _, c := range []struct {
		name    string
		seconds float64
		ports   []slicing.Port
		cuts    []slicing.Path
		kinds   []kind
	}{
		{name: "one peer", kinds: []kind{{count: 1, upMbit: 10, downMbit: 10, share: 1}}},
		{name: "two peers", seconds: 4, kinds: []kind{{count: 2, upMbit: 100, downMbit: 100, share: 0.5}}},
		{name: "a zero uplink is left out of the time", seconds: 6, kinds: []kind{
			{count: 2, upMbit: 100, downMbit: 100, share: 0.5},
			{count: 1, downMbit: 100},
		}},
		{name: "slack buys a small largest share and no slivers", seconds: 40, kinds: []kind{
			{count: 2, upMbit: 10, downMbit: 100},
			{count: 2, upMbit: 20, downMbit: 200},
			{count: 4, upMbit: 100, downMbit: 100, share: 3.6 * 100 / (15 * 400)},
			{count: 8, upMbit: 1000, downMbit: 1000, share: 0.095},
		}},
		{name: "every owner can serve its slice again in the least time and a tenth", seconds: 40, kinds: []kind{
			{count: 11, upMbit: 10, downMbit: 100, behindNAT: true},
			{count: 8, upMbit: 50, downMbit: 300, share: 1.1 * 50 / 2400},
			{count: 2, upMbit: 1000, downMbit: 1000, share: 0.5 - 4*1.1*50/2400},
		}},
		{name: "without slack every link is full", seconds: 4.5, kinds: []kind{
			{count: 8, upMbit: 100, downMbit: 100, share: 1. / 64},
			{count: 2, upMbit: 400, downMbit: 400, share: 7. / 16},
		}},
		{name: "nobody owns even a sliver behind a full port", seconds: 32, ports: campuses, kinds: []kind{
			{count: 16, upMbit: 1000, downMbit: 1000, port: 1, share: 1. / 32},
			{count: 16, upMbit: 1000, downMbit: 1000, port: 2},
			{count: 16, upMbit: 100, downMbit: 100, share: 1. / 32},
		}},
		{name: "only sums cross the port of a campus that is a group", seconds: 2, ports: campuses, kinds: []kind{
			{count: 16, upMbit: 1000, downMbit: 1000, port: 1, share: 1. / 16},
			{count: 16, upMbit: 1000, downMbit: 1000, port: 2, group: 2, share: 1. / 16},
		}},
		{name: "both ends of a cut own nothing", seconds: 8, cuts: []slicing.Path{{From: 0, To: 1}}, kinds: []kind{
			{count: 2, upMbit: 100, downMbit: 100},
			{count: 2, upMbit: 100, downMbit: 100, share: 0.5},
		}},
		{
			name: "a peer cut from another group costs only itself", seconds: 8,
			cuts: []slicing.Path{{From: 0, To: 3}, {From: 0, To: 4}},
			kinds: []kind{
				{count: 1, upMbit: 120, downMbit: 120},
				{count: 2, upMbit: 100, downMbit: 100, share: 0.5},
				{count: 2, upMbit: 100, downMbit: 100, group: 1, share: 0.5},
			},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := swarm(c.kinds...)
			p.Ports, p.Paths = c.ports, map[slicing.Path]float64{}
			for _, cut := range c.cuts {
				p.Paths[cut] = 0
			}
			s := mustSolve(t, p)
			if !near(s.Seconds, c.seconds) {
				t.Errorf("takes %v s, want %v s", s.Seconds, c.seconds)
			}
			i := 0
			for _, k := range c.kinds {
				for range k.count {
					if got := s.Shares[k.group][i]; math.Abs(got-k.share) > 0.01*k.share {
						t.Errorf("peer %d owns %v, want %v", i, got, k.share)
					}
					i++
				}
			}
		})
	}
}

func TestBorrowsFewOwnersAndOnlyWhenItPays(t *testing.T) {
	strong := kind{count: 16, upMbit: 1000, downMbit: 1000}
	for _, c := range []struct {
		name    string
		other   kind
		lenders int
	}{
		{"no owner of its own", kind{count: 16, upMbit: 10, downMbit: 100, group: 1, behindNAT: true}, 1},
		{"weak owners", kind{count: 16, upMbit: 100, downMbit: 100, group: 1}, 2},
		{"nearly as strong", kind{count: 16, upMbit: 950, downMbit: 950, group: 1}, 0},
	} {
		p := swarm(strong, c.other)
		if got := lenders(p, mustSolve(t, p)); len(got) != c.lenders {
			t.Errorf("%s: borrows %v, want %d peers", c.name, got, c.lenders)
		}
	}
}

func TestEqualIgnoresThroughput(t *testing.T) {
	s, err := slicing.Equal(swarm(
		kind{count: 1, upMbit: 10, downMbit: 100},
		kind{count: 1, upMbit: 1000, downMbit: 1000},
		kind{count: 2, upMbit: 100, downMbit: 100, behindNAT: true},
	))
	if err != nil || !slices.Equal(s.Shares[0], []float64{0.5, 0.5, 0, 0}) || !near(s.Seconds, 80) {
		t.Errorf("got %v, %v", s, err)
	}
}

func TestNoOwner(t *testing.T) {
	for name, solve := range solvers {
		for _, p := range []slicing.Problem{swarm(), swarm(kind{count: 2}), swarm(kind{count: 1}, kind{count: 1, group: 1})} {
			if _, err := solve(p); !errors.Is(err, slicing.ErrNoOwner) {
				t.Errorf("%s(%v): %v", name, p, err)
			}
		}
	}
}

func TestSharesFollowThroughputSmoothly(t *testing.T) {
	var last []float64
	for rate := 12.0; rate < 1000; rate *= 1.01 {
		shares := mustSolve(t, swarm(
			kind{count: 1, upMbit: rate, downMbit: rate},
			kind{count: 7, upMbit: 100, downMbit: 100},
			kind{count: 8, upMbit: 400, downMbit: 400},
		)).Shares[0]
		for i := range last {
			// The greatest step is that of an owner which stops being a sliver.
			if math.Abs(shares[i]-last[i]) > 0.025 {
				t.Fatalf("at %.0f Mbit/s peer %d jumps from %v to %v", rate, i, last[i], shares[i])
			}
		}
		last = shares
	}
}

func TestALargeStageStaysAtHome(t *testing.T) {
	p := measuredSwarm(1250, 20)
	s := mustSolve(t, p)
	if got := lenders(p, s); len(s.Shares) != 20 || len(got) > 0 {
		t.Errorf("%d groups borrow %v", len(s.Shares), got)
	}
}
