package slicing_test

import (
	"math/rand/v2"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// measuredSwarm has links of 80 to 1000 Mbit/s, no two alike, and no slack.
func measuredSwarm(peers, groups int) slicing.Problem {
	random := rand.New(rand.NewPCG(1, 1))
	rates := []float64{80, 80, 80, 90, 90, 100, 100, 150, 150, 300, 1000}
	p := slicing.Problem{Bytes: bytes}
	for i := range peers {
		rate := rates[i/groups%len(rates)] * mbit
		p.Peers = append(p.Peers, slicing.Peer{
			Up: rate * (1 - random.Float64()/10), Down: rate * (1 - random.Float64()/10),
			Group: i % groups, Contributes: true, Aggregates: true,
		})
	}
	return p
}

func withPorts(p slicing.Problem) slicing.Problem {
	p.Ports = []slicing.Port{{Up: 900 * mbit, Down: 900 * mbit}, {Up: 1000 * mbit, Down: 1000 * mbit}}
	for i := range 24 {
		p.Peers[i].Port = 1 + i/12
	}
	return p
}

// withCaps caps every nth path so low that many of the caps bind.
func withCaps(p slicing.Problem, nth int) slicing.Problem {
	random := rand.New(rand.NewPCG(2, 2))
	p.Paths = map[slicing.Path]float64{}
	for from := range p.Peers {
		for to := range p.Peers {
			if random.IntN(nth) == 0 {
				p.Paths[slicing.Path{From: from, To: to}] = (2 + 20*random.Float64()) * mbit
			}
		}
	}
	return p
}

func withAWeakGroup(p slicing.Problem) slicing.Problem {
	for i, peer := range p.Peers {
		p.Peers[i].Aggregates = peer.Group > 0 || peer.Up < 100*mbit
	}
	return p
}

func BenchmarkSolve(b *testing.B) {
	for _, c := range []struct {
		name string
		slicing.Problem
	}{
		{"80", measuredSwarm(80, 2)},
		{"80-borrowing", withAWeakGroup(measuredSwarm(80, 2))},
		{"80-ports", withPorts(measuredSwarm(80, 2))},
		{"80-some-caps", withCaps(measuredSwarm(80, 2), 20)},
		{"80-all-caps", withCaps(measuredSwarm(80, 2), 1)},
		{"1250", measuredSwarm(1250, 20)},
		{"1250-borrowing", withAWeakGroup(measuredSwarm(1250, 20))},
		{"1250-ports", withPorts(measuredSwarm(1250, 20))},
		{"1250-some-caps", withCaps(measuredSwarm(1250, 20), 1000)},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				if _, err := slicing.Solve(c.Problem); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
