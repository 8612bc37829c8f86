package placement

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
)

// Package forecast prices the averaging. This file only puts the swarm in its terms.

const (
	// usualHazard is for a swarm that has not been watched yet: 1% leave each minute.
	usualHazard = 0.01 / 60
	// A link's rate includes this much for each byte of a vector: headers, acknowledgements, and the pacer's margin.
	wireOverhead = 1.1
	// commitS is what the disks and the ledger add to the round trips that end a round.
	commitS = 0.3
	// codingRate is the bytes a second that a peer with four cores encodes and decodes, in a lossy codec.
	codingRate = 400e6
)

// newPool describes a round of all the peers, whose vector is one chunk.
func (m *model) newPool() *forecast.Pool {
	r := forecast.Round{Chunks: 1, ChunkBytes: m.work.VectorBytes, Notice: commit.SilentAfter.Seconds()}
	owns := make([]bool, len(m.peers))
	for i, p := range m.peers {
		r.Peers = append(r.Peers, forecast.Peer{Sends: p.works(), Receives: true, Hazard: orElse(p.Hazard, usualHazard)})
		r.Rates, owns[i] = append(r.Rates, p.Up, p.Down), p.owns
	}
	links := map[int]int{0: 0}
	for _, p := range m.peers {
		if _, numbered := links[p.Port]; !numbered {
			links[p.Port], r.Rates = len(r.Rates), append(r.Rates, m.swarm.Ports[p.Port].Up, m.swarm.Ports[p.Port].Down)
		}
		r.Shared = append(r.Shared, links[p.Port])
	}
	return r.Pool(owns, m.work.Stages)
}

// A round is one stage's averaging.
type round struct {
	outline   forecast.Outline
	transferS float64 // for the vector's bytes alone
	roundS    float64 // as a trainer sees it
}

// round prices a stage as the conductor would run it: with guests, if its own owners leave enough to gain.
func (m *model) round(groups grouping, far reach) round {
	r := round{outline: m.pool.Outline(groups, far.rttS)}
	if r.transferS = min(r.outline.Alone, planner.Tolerates(r.outline.Helped)); math.IsInf(r.transferS, 1) {
		r.transferS = r.outline.Floor // nobody can own, which is a flaw
	}
	r.transferS = max(r.transferS, far.pathS)
	if r.roundS = wireOverhead*r.transferS + r.outline.Ending + commitS; m.work.GradientBytes > m.work.VectorBytes {
		r.roundS += m.work.GradientBytes / codingRate
	}
	return r
}

// A reach is what the longest path in a stage costs.
type reach struct {
	rttS float64
	// A path carries the slices of both its ends. That binds only in very small stages.
	pathS float64
}

// reach finds two peers about as far apart as any, in two sweeps instead of one for each peer.
func (m *model) reach(peers []int) reach {
	if len(peers) < 2 {
		return reach{}
	}
	farthestFrom := func(from int) int {
		farthest, farthestS := from, -1.0
		for _, i := range peers {
			if s := m.rttS(from, i); i != from && (s > farthestS || s == farthestS && i < farthest) {
				farthest, farthestS = i, s
			}
		}
		return farthest
	}
	a := farthestFrom(slices.Min(peers))
	b := farthestFrom(a)
	return reach{m.rttS(a, b), m.work.VectorBytes * 2 / float64(len(peers)) / min(m.pathRate(a, b), m.pathRate(b, a))}
}
