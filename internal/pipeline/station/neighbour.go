package station

import (
	"crypto/ecdh"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// A relay drops what has waited this long. A hiccup of 2 s, a heartbeat and TCP's next retry fit in it.
	silentAfter = 4 * time.Second
	// The cells that wait for a neighbour are yielded when it has been unheard for this long, though the leader still hears it.
	// On a full link, a connection can stall and have to be made anew.
	cutOffAfter = 10 * time.Second
	// A neighbour's connection is kept warm for this long, as the next step may bring it back.
	keptFor = time.Minute
	// So many peers that no order has named may have written at once.
	mostStrangers = 256
)

// A neighbour is what a station knows of a worker in the stage before or after, through all steps.
type neighbour struct {
	step.Worker
	hop        uint64 // the neighbour itself, or a relay
	hopAddress string
	// windowBytes is the most that may be on its way to it through a relay.
	windowBytes int
	seal        seal // it has one if it is relayed

	// isLinked says that it holds a cell beside one of this worker's. Any other is forgotten in a while after heardAt.
	isLinked, wasLinked bool
	heardAt             time.Time
	// unheard is how long it has not shown that frames cross both ways.
	unheard time.Duration

	read, echoed uint64 // the numbers of its last note, and of the last that it has read
	beatAt       time.Time
	urgent       bool // the next note must not wait
	owesEcho     bool // chunks have come through a relay, and their sender waits to hear of the note after them

	// Its claim on this peer's downlink, and the grant that it was last told.
	claim pacing.Claim
	told  float64
	// Its own grant, in bytes a second, or 0, and when that has room for more.
	granted float64
	readyAt time.Time
	quota   quota

	window      window
	unconfirmed []*sending // these have left for it, and may not have arrived
	arriving    map[worker.Slot]*assembly
}

func (t *transport) neighbour(id step.Worker) *neighbour {
	if i := slices.IndexFunc(t.neighbours, func(n *neighbour) bool { return n.Worker == id }); i >= 0 {
		return t.neighbours[i]
	}
	return nil
}

func (t *transport) meet(id step.Worker) *neighbour {
	n := t.neighbour(id)
	if n == nil {
		n = &neighbour{Worker: id, hop: id.Peer, arriving: map[worker.Slot]*assembly{}}
		t.neighbours = append(t.neighbours, n)
	}
	return n
}

// meetStranger keeps one incarnation of each, and returns nil if there are too many.
func (t *transport) meetStranger(now time.Time, id step.Worker) *neighbour {
	t.neighbours = slices.DeleteFunc(t.neighbours, func(n *neighbour) bool { return !n.isLinked && n.Peer == id.Peer })
	strangers := 0
	for _, n := range t.neighbours {
		if !n.wasLinked {
			strangers++
		}
	}
	if strangers >= mostStrangers {
		return nil
	}
	n := t.meet(id)
	n.heardAt = now
	return n
}

// link takes the way to a neighbour that an order names, and reports whether that is new.
func (n *neighbour) link(own *ecdh.PrivateKey, way *pb.Neighbour) (isNew bool) {
	isNew = !n.isLinked || n.hop != way.Hop
	if isNew {
		// A greeting tells a neighbour behind a relay that its requests can be read now.
		n.unheard, n.urgent = 0, way.Hop != n.Peer
	}
	n.isLinked, n.wasLinked = true, true
	n.hop, n.hopAddress, n.windowBytes = way.Hop, way.HopAddress, max(int(way.WindowBytes), leastWindowBytes)
	if n.isRelayed() {
		n.seal.agree(own, way.SealKey) // or else a later order has the key, once the neighbour has reported it
	}
	return isNew
}

// hasWay reports whether frames can be made for the neighbour.
func (n *neighbour) hasWay() bool { return !n.isRelayed() || n.seal.aead != nil }

func (t *transport) frame(kind wire.Kind, n *neighbour) wire.Frame {
	return wire.Frame{Kind: kind, Name: t.self.Incarnation, Routing: wire.Routing{From: t.self.Peer, To: n.Peer}}
}

// A sighting is what has come from one seat in one direction.
type sighting struct {
	*pb.Sighting
	entry uint64
	seat  int
}

type sightings []sighting

// of returns nil if nothing has come.
func (all sightings) of(entry uint64, seat int, isBackward bool) *pb.Sighting {
	for _, s := range all {
		if s.entry == entry && s.seat == seat && s.Backward == isBackward {
			return s.Sighting
		}
	}
	return nil
}

func (all *sightings) count(p worker.Parcel) {
	s := all.of(p.Entry, p.From.Number, p.IsGradient)
	if s == nil {
		s = &pb.Sighting{Id: p.From.Peer, Backward: p.IsGradient}
		*all = append(*all, sighting{s, p.Entry, p.From.Number})
	}
	s.Microbatches++
}

// under returns copies of those of one key.
func (all sightings) under(entry uint64) (copies []*pb.Sighting) {
	for _, s := range all {
		if s.entry == entry {
			copies = append(copies, pb.ShallowCopy(s.Sighting))
		}
	}
	return copies
}
