package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Package forecast prices the averaging. This file only puts the swarm in its terms.

const (
	// usualHazard is for a swarm that has not been watched yet: 1% leave each minute.
	usualHazard = 0.01 / 60
	// A link's rate includes this much for each byte of a vector: headers, acknowledgements, and the pacer's margin.
	wireOverhead = 1.1
	// commitS is what the disks and the ledger add to the round trips that end a round.
	commitS = 0.3
	// codingRate is the bytes a second that a peer with four cores encodes and decodes, with a target.
	codingRate = 400e6
)

// wholeRound puts all the peers into one round.
func (m *model) wholeRound() forecast.Round {
	r := forecast.Round{Chunks: 1, ChunkBytes: m.work.VectorBytes, Notice: commit.SilentAfter.Seconds()}
	for _, p := range m.peers {
		r.Peers = append(r.Peers, forecast.Peer{Sends: p.serves, Receives: true, Hazard: p.Hazard})
		r.Rates = append(r.Rates, p.Up, p.Down)
	}
	links := map[int]int{0: 0}
	for _, p := range m.peers {
		if _, numbered := links[p.Port]; !numbered {
			links[p.Port], r.Rates = len(r.Rates), append(r.Rates, m.swarm.Ports[p.Port].Up, m.swarm.Ports[p.Port].Down)
		}
		r.Shared = append(r.Shared, links[p.Port])
	}
	if m.work.isLossy() && len(m.peers) > 0 {
		return m.quantized(r)
	}
	return r
}

// quantized gives each peer the precision that its own link calls for. Where the owners cannot carry that, a real round
// gets coarser. Here it gets longer, so that placement sees the loss.
func (m *model) quantized(r forecast.Round) forecast.Round {
	plain := vector.Layout{Values: int(math.Ceil(m.work.VectorBytes / vector.ValueBytes)), ChunkValues: vector.ChunkValues}
	s := precision.Situation{Vector: plain.Quantized(quantize.OneBit), Target: m.work.TargetS / wireOverhead, Pulls: slices.Repeat([]float64{1}, len(r.Peers))}
	s.Round, s.Owning = r, slices.Repeat([]planner.Owning{planner.Takes}, len(r.Peers))
	s.Chunks = s.Vector.Chunks()
	if m.work.Noise > 0 {
		return m.shortest(r, s.Vector)
	}
	return s.With(s.Wanted()).Round
}

// shortest gives each peer the precision that it would have in the shortest round within the noise. All the peers together
// are like any stage that has its share of each kind.
func (m *model) shortest(r forecast.Round, layout vector.Layout) forecast.Round {
	problem := precision.Problem{Vector: layout, Noise: m.work.Noise}
	for i := range m.peers {
		p := &m.peers[i]
		problem.Parties = append(problem.Parties, precision.Party{
			Up: p.Up, Down: p.Down, Pull: math.Sqrt(m.strength(p, m.work.Stages/2)), Sends: p.serves, Receives: true, Owns: p.owns,
		})
	}
	found := problem.Shortest()
	r.ChunkBytes = problem.WireBytes(found.Result)
	for i, bits := range found.Bits {
		r.Peers[i].PartBytes = problem.WireBytes(bits)
	}
	return r
}

func (m *model) resultBytes() float64 { return float64(m.whole.Chunks) * m.whole.ChunkBytes }

func (m *model) newPool() *forecast.Pool {
	r, owns := m.whole, make([]bool, len(m.peers))
	r.Peers = slices.Clone(r.Peers)
	for i := range m.peers {
		r.Peers[i].Sends, owns[i] = m.peers[i].serves, m.peers[i].owns
	}
	return r.Pool(owns, m.work.Stages)
}

// A round is one stage's averaging.
type round struct {
	outline   forecast.Outline
	coding    coding
	transferS float64 // for the vector's bytes alone
	roundS    float64 // as a trainer sees it
}

// round prices a stage as the conductor would run it: with guests, if its own owners leave enough to gain.
func (m *model) round(groups grouping, far reach, c coding) round {
	r := round{outline: m.pool.Outline(groups, far.rttS), coding: c}
	if r.transferS = min(r.outline.Alone, planner.Tolerates(r.outline.Helped)); math.IsInf(r.transferS, 1) {
		r.transferS = r.outline.Floor // nobody can own, which is a flaw
	}
	r.transferS = max(cmp.Or(c.seconds, r.transferS), far.pathS)
	if r.roundS = wireOverhead*r.transferS + r.outline.Ending + commitS; m.work.isLossy() {
		r.roundS += m.work.VectorBytes / codingRate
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
	b, sliceBytes := farthestFrom(a), float64(m.whole.Chunks)*m.whole.ChunkBytes/float64(len(peers))
	return reach{m.rttS(a, b), 2 * sliceBytes / min(m.pathRate(a, b), m.pathRate(b, a))}
}

// An owning is how a stage's owners share the vector: by what their own parts leave of their links, and whatever their
// computers leave of those. Guests take what is too much for them.
type owning struct {
	coding
	transferS, others, partsBytes, spareBytes float64
}

func (m *model) owning(peers []int, l *load) owning {
	o := owning{coding: l.coding, transferS: l.transferS, others: float64(len(peers) - 1)}
	for _, i := range peers {
		o.partsBytes, o.spareBytes = o.partsBytes+o.partBytes(&m.peers[i]), o.spareBytes+o.spare(&m.peers[i])
	}
	o.spareBytes = max(o.spareBytes, (o.others-1)*o.resultBytes, 1)
	return o
}

func (o owning) spare(p *peer) float64 {
	return float64(count(p.owns)) * max(1, p.link()*o.transferS-o.partBytes(p))
}

// bytes is what the round puts on a member's link.
func (o owning) bytes(p *peer) (up, down float64) {
	const ackShare = 0.018 // of a download goes up again
	owned, part := o.spare(p)/o.spareBytes, o.partBytes(p)
	up, down = (1-owned)*part+owned*o.others*o.resultBytes, (1-owned)*o.resultBytes+owned*(o.partsBytes-part)
	return wireOverhead * (up + ackShare*down), wireOverhead * down
}
