// Package ways tells a pipeline's neighbours how to reach each other, and finds relays for those that cannot dial. It is pure.
package ways

import (
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// A Peer is one that is present.
type Peer struct {
	ID uint64
	// Address is empty if nothing can dial it.
	Address string
	Site    int
	// Link is the slower direction of its access link, in bytes a second.
	Link    float64
	SealKey []byte
}

type pair [2]uint64

// Ways keep a pair's relay for as long as both are there. The zero value knows nobody.
type Ways struct {
	peers        []Peer
	known        map[uint64]Peer
	relays, last map[pair]uint64 // of those that were asked for since the last update, and before it
	load, lastly map[uint64]int  // those pairs, by relay
}

// Update takes the peers, and forgets the pairs that nobody has asked for since the last time.
func (w *Ways) Update(peers []Peer) {
	w.peers, w.known = peers, make(map[uint64]Peer, len(peers))
	for _, p := range peers {
		w.known[p.ID] = p
	}
	w.last, w.relays, w.lastly, w.load = w.relays, map[pair]uint64{}, w.load, map[uint64]int{}
}

// To returns nil if there is no way.
func (w *Ways) To(from, to uint64) *pb.Neighbour {
	near, far := w.known[from], w.known[to]
	if far.ID == 0 {
		return nil
	}
	if near.Address != "" || far.Address != "" {
		return &pb.Neighbour{Id: to, Hop: to, HopAddress: far.Address}
	}
	ends := pair{min(from, to), max(from, to)}
	if w.relays[ends] == 0 {
		w.relays[ends] = w.relayFor(ends)
		w.load[w.relays[ends]]++
	}
	relay := w.known[w.relays[ends]]
	if relay.ID == 0 {
		return nil
	}
	// Each sender has its share of what may wait at the relay. A few seconds of that one's link are enough.
	const enoughS = 4
	windowBytes := min(pipeline.RelayedBytes, enoughS*relay.Link) / float64(2*w.pairsOf(relay.ID))
	return &pb.Neighbour{Id: to, Hop: relay.ID, HopAddress: relay.Address, WindowBytes: uint32(windowBytes), SealKey: far.SealKey}
}

func (w *Ways) pairsOf(relay uint64) int { return max(w.load[relay], w.lastly[relay]) }

// relayFor chooses the one with the most link to spare, and prefers one that is near either end.
func (w *Ways) relayFor(ends pair) (relay uint64) {
	if w.known[w.last[ends]].Address != "" {
		return w.last[ends]
	}
	most := 0.0
	for _, p := range w.peers {
		spare := p.Link / float64(1+w.pairsOf(p.ID))
		if p.Site == w.known[ends[0]].Site || p.Site == w.known[ends[1]].Site {
			spare *= 4
		}
		if p.Address != "" && spare > most {
			most, relay = spare, p.ID
		}
	}
	return relay
}
