// Package floor computes the least time in which any flat butterfly could move its bytes on the
// true links. It shares no code with the product's slicing, which is measured against it.
package floor

import (
	"errors"
	"math"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// ErrNoOwner means that there is no butterfly at all.
var ErrNoOwner = errors.New("no peer can aggregate: each stage needs one that is reachable and does not declare zero throughput")

// A Swarm is peers, with their true links, spread evenly over stages.
type Swarm struct {
	Network  *scenario.Network
	Peers    []scenario.Peer
	VectorMB float64
	Stages   int
}

// Starting returns the swarm with which a scenario starts.
func Starting(s *scenario.Scenario) Swarm {
	return Swarm{Network: &s.Network, Peers: s.StartingPeers(), VectorMB: s.Work.VectorMB, Stages: s.Work.Stages}
}

// FloorS is the transfer time plus the worst round trip.
func (s Swarm) FloorS() (float64, error) {
	transferS, err := s.TransferS()
	return transferS + s.WorstRoundTripS(), err
}

// WorstRoundTripS is that of any two peers.
func (s Swarm) WorstRoundTripS() float64 {
	worstMs, kinds := 0.0, s.kinds()
	for _, p := range kinds {
		for _, q := range kinds {
			if p != q || p.peers > 1 {
				worstMs = max(worstMs, s.Network.RoundTripMs(p.Host, q.Host))
			}
		}
	}
	return worstMs / 1000
}

// OwnTransferS is the time in which a peer that owns nothing sends its vector and, meanwhile, gets the result.
func OwnTransferS(p scenario.Peer, vectorMB float64) float64 {
	if p.Weight == 0 {
		return 8 * vectorMB / p.DownMbit
	}
	return 8 * vectorMB / min(p.UpMbit, p.DownMbit)
}

// PipelineS is the time for a step's microbatches if every peer is busy on its compute or its
// link throughout. Fill and drain are left out.
func (s Swarm) PipelineS(work scenario.Work) float64 {
	if work.Microbatches == 0 {
		return 0
	}
	crossings := 2 * float64(s.Stages-1) / float64(s.Stages)
	trafficMbit := crossings * 8 * float64(work.ActivationBytes()) / 1e6
	perSecond := 0.0
	for _, p := range s.Peers {
		if p.Weight > 0 {
			perSecond += min(p.Compute/work.ComputeS, min(p.UpMbit, p.DownMbit)/trafficMbit)
		}
	}
	return float64(work.Microbatches*s.Stages) / perSecond
}

// A kind is peers that the floor cannot tell apart. Some optimum gives them equal shares.
type kind struct {
	traits
	peers int
	// count is the number of them in one stage. It need not be whole.
	count float64
	// column is the program's variable for the share that they own together, if they may own.
	column int
}

type traits struct {
	scenario.Host
	// sends is 1 for a peer that contributes a vector, or else 0.
	sends  float64
	mayOwn bool
}

func (s Swarm) kinds() []*kind {
	var kinds []*kind
	known := map[traits]*kind{}
	for _, p := range s.Peers {
		t := traits{Host: p.Host, mayOwn: p.MayOwn()}
		t.Name = ""
		if p.Weight > 0 {
			t.sends = 1
		}
		if known[t] == nil {
			known[t] = &kind{traits: t}
			kinds = append(kinds, known[t])
		}
		k := known[t]
		k.peers++
		k.count = float64(k.peers) / float64(s.Stages)
	}
	return kinds
}

// TransferS minimises, over all shares, the time that the busiest link, path or port needs.
func (s Swarm) TransferS() (float64, error) {
	kinds := s.kinds()
	b := newButterfly(kinds, s.Stages)
	b.limitLinks()
	b.limitPaths(s.Network)
	for name, port := range s.Network.SharedLinks {
		b.limitPort(name, port, s.Stages)
	}
	time, err := b.minimise()
	return time * 8 * s.VectorMB / b.unitMbit, err
}

// A butterfly is the floor's linear program. Its unit of traffic is one vector, and its unit of
// time what the slowest link needs for one, which keeps the solver's numbers near 1.
type butterfly struct {
	program
	kinds    []*kind
	unitMbit float64
}

// An owned is traffic that grows with a share: so many times the slice of one peer of a kind.
type owned struct {
	by    *kind
	times float64
}

// A peer may own for other stages than its own, so its share of the average stage may be as many vectors as there are stages.
func newButterfly(kinds []*kind, stages int) *butterfly {
	b := &butterfly{program: program{variables: 1}, kinds: kinds, unitMbit: math.Inf(1)}
	atMostAll, atLeastAll := limit{bound: 1}, limit{bound: -1}
	for _, k := range kinds {
		b.unitMbit = min(b.unitMbit, k.UpMbit, k.DownMbit)
		if k.mayOwn {
			k.column = b.variables
			b.variables++
			b.limits = append(b.limits, limit{[]term{{k.column, 1}}, k.count * float64(stages)})
			atMostAll.terms = append(atMostAll.terms, term{k.column, 1})
			atLeastAll.terms = append(atLeastAll.terms, term{k.column, -1})
		}
	}
	b.limits = append(b.limits, atMostAll, atLeastAll)
	return b
}

// carry says that a fixed number of vectors and some slices must pass at a rate within the time.
func (b *butterfly) carry(mbit, vectors float64, slices ...owned) {
	rate := mbit / b.unitMbit
	l := limit{[]term{{objective, -1}}, -vectors / rate}
	for _, slice := range slices {
		if slice.by.mayOwn {
			l.terms = append(l.terms, term{slice.by.column, slice.times / slice.by.count / rate})
		}
	}
	b.limits = append(b.limits, l)
}

// A peer sends all of its vector but its own slice, and its slice's mean to every other member.
// It gets its slice from every other sender, and all of the result but that slice.
func (b *butterfly) limitLinks() {
	members, senders := 0.0, 0.0
	for _, k := range b.kinds {
		members += k.count
		senders += k.count * k.sends
	}
	for _, k := range b.kinds {
		b.carry(k.UpMbit, k.sends, owned{k, members - 1 - k.sends})
		b.carry(k.DownMbit, 1, owned{k, senders - k.sends - 1})
	}
}

// From p to q go p's part of q's slice, and the mean of p's slice.
func (b *butterfly) limitPaths(network *scenario.Network) {
	for _, p := range b.kinds {
		for _, q := range b.kinds {
			if mbit := network.PathCapMbit(p.Host, q.Host); mbit > 0 && (p != q || p.count > 1) {
				b.carry(mbit, 0, owned{q, p.sends}, owned{p, 1})
			}
		}
	}
}

// A port carries every path between a peer behind it and one outside, for all stages at once.
func (b *butterfly) limitPort(name string, port scenario.SharedLink, stages int) {
	var up, down []owned
	for _, in := range b.kinds {
		for _, out := range b.kinds {
			if in.SharedLink == name && out.SharedLink != name {
				paths := in.count * out.count
				up = append(up, owned{out, paths * in.sends}, owned{in, paths})
				down = append(down, owned{in, paths * out.sends}, owned{out, paths})
			}
		}
	}
	b.carry(port.UpMbit/float64(stages), 0, up...)
	b.carry(port.DownMbit/float64(stages), 0, down...)
}
