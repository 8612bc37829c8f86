package slicing_test

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

const (
	mbit  = 1e6 / 8
	bytes = 50e6
)

var solvers = map[string]func(slicing.Problem) (slicing.Solution, error){
	"Minimax": slicing.Minimax, "Solve": slicing.Solve, "Equal": slicing.Equal,
}

var (
	homeRates = rapid.Map(rapid.IntRange(5, 1000), func(n int) float64 { return float64(n) * mbit })
	wildRates = rapid.OneOf(homeRates, rapid.Float64Range(0, 1e12), rapid.Float64(),
		rapid.SampledFrom([]float64{0, 1e-300, 1, 1e300, math.Inf(1), math.NaN()}))
)

// shape says which problems to draw.
type shape struct {
	peers, groups, ports, paths int // at most
	rates                       *rapid.Generator[float64]
}

func (s shape) draw(t *rapid.T) slicing.Problem {
	mostly := rapid.SampledFrom([]bool{true, true, true, false})
	p := slicing.Problem{Bytes: bytes, Paths: map[slicing.Path]float64{}}
	for range rapid.IntRange(0, s.ports).Draw(t, "ports") {
		p.Ports = append(p.Ports, slicing.Port{Up: s.rates.Draw(t, "up"), Down: s.rates.Draw(t, "down")})
	}
	for range rapid.IntRange(1, s.peers).Draw(t, "peers") {
		p.Peers = append(p.Peers, slicing.Peer{
			Up: s.rates.Draw(t, "up"), Down: s.rates.Draw(t, "down"),
			Group:       rapid.IntRange(0, s.groups-1).Draw(t, "group"),
			Contributes: mostly.Draw(t, "contributes"), Aggregates: mostly.Draw(t, "aggregates"),
			Port: rapid.IntRange(0, len(p.Ports)).Draw(t, "port"),
		})
	}
	end := rapid.IntRange(0, len(p.Peers)-1)
	for range rapid.IntRange(0, s.paths).Draw(t, "paths") {
		p.Paths[slicing.Path{From: end.Draw(t, "from"), To: end.Draw(t, "to")}] = s.rates.Draw(t, "cap") / 8
	}
	return p
}

// solved skips the problems that have no answer.
func solved(t *rapid.T, solve func(slicing.Problem) (slicing.Solution, error), p slicing.Problem) slicing.Solution {
	s, err := solve(p)
	if errors.Is(err, slicing.ErrNoOwner) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAnyThroughputsGiveValidSlices(t *testing.T) {
	for name, solve := range solvers {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			p := shape{peers: 24, groups: 4, ports: 2, paths: 12, rates: wildRates}.draw(t)
			s := solved(t, solve, p)
			if !(s.Seconds >= 0) || math.IsInf(s.Seconds, 0) {
				t.Fatalf("takes %v s", s.Seconds)
			}
			chunks := rapid.IntRange(0, 1<<30).Draw(t, "chunks")
			for _, peer := range p.Peers {
				checkCut(t, s.Shares[peer.Group], chunks)
			}
			checkOwners(t, p, s)
			if again := solved(t, solve, p); !reflect.DeepEqual(s, again) {
				t.Fatalf("first %v, then %v", s, again)
			}
		}))
	}
}

func checkCut(t *rapid.T, shares []float64, chunks int) {
	cut := slicing.Cut(shares, chunks)
	if len(cut) != len(shares)+1 || cut[0] != 0 || cut[len(shares)] != chunks {
		t.Fatalf("%v does not cover %d chunks", cut, chunks)
	}
	total := 0.0
	for i, share := range shares {
		total += share
		got := float64(cut[i+1] - cut[i])
		if got < 0 || share == 0 && got > 0 || !(math.Abs(got-share*float64(chunks)) < 1) {
			t.Fatalf("share %v of %d chunks got %v", share, chunks, got)
		}
	}
	if math.Abs(total-1) > 1e-12 {
		t.Fatalf("shares sum to %v", total)
	}
}

func checkOwners(t *rapid.T, p slicing.Problem, s slicing.Solution) {
	owned := make([][]int, len(p.Peers))
	for g, shares := range s.Shares {
		for i, share := range shares {
			if share == 0 {
				continue
			}
			owned[i] = append(owned[i], g)
			if peer := p.Peers[i]; !(peer.Aggregates && peer.Up > 0 && peer.Down > 0) {
				t.Fatalf("%+v owns %v", peer, share)
			}
		}
	}
	for path, rate := range p.Paths {
		a, b := path.From, path.To
		if rate > 0 || a == b {
			continue
		}
		if s.Shares[p.Peers[a].Group][b] > 0 || s.Shares[p.Peers[b].Group][a] > 0 {
			t.Fatalf("%v is cut, but one end serves the other", path)
		}
		if len(owned[a]) > 0 && len(owned[b]) > 0 {
			t.Fatalf("%v is cut, but its ends own for groups %v and %v", path, owned[a], owned[b])
		}
	}
}

func TestSolveIsAsFastAsMinimaxAtAnyThroughputs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := shape{peers: 24, groups: 4, ports: 2, paths: 12, rates: wildRates}.draw(t)
		least, safe := solved(t, slicing.Minimax, p), solved(t, slicing.Solve, p)
		if safe.Seconds > 1.001*least.Seconds {
			t.Fatalf("Solve takes %v s, Minimax %v s", safe.Seconds, least.Seconds)
		}
	})
}

// With linked groups the time on ports and paths is a bound. This follows every
// chunk of a real cut, to see that the bound is never too low.
func TestSecondsCoverTheTrafficOfARealCut(t *testing.T) {
	const chunks = 1 << 30
	rapid.Check(t, func(t *rapid.T) {
		p := shape{peers: 16, groups: 4, ports: 2, paths: 40, rates: homeRates}.draw(t)
		s := solved(t, slicing.Solve, p)
		r := &reference{Problem: p, seats: make([][2]int, 1), loads: map[link][]float64{}}
		send := func(from, to, sent int) {
			if from != to && sent > 0 {
				r.Bytes = p.Bytes * float64(sent) / chunks
				r.send(0, from, to)
			}
		}
		for g, shares := range s.Shares {
			cut := slicing.Cut(shares, chunks)
			for owner := range shares {
				start, end := cut[owner], cut[owner+1]
				for i, peer := range p.Peers {
					if peer.Group == g {
						send(owner, i, end-start)
					}
					if peer.Group == g && peer.Contributes {
						send(i, owner, end-start)
					}
				}
				for h, others := range s.Shares {
					otherCut := slicing.Cut(others, chunks)
					for i := range others {
						if h != g {
							send(owner, i, min(end, otherCut[i+1])-max(start, otherCut[i]))
						}
					}
				}
			}
		}
		for l, seconds := range r.loads {
			if seconds[0] > 1.0001*s.Seconds {
				t.Fatalf("claims %v s, but %v takes %v s", s.Seconds, l, seconds[0])
			}
		}
	})
}
