package station

import (
	"crypto/ecdh"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A transport carries a worker's requests and parcels to its neighbours, and theirs to it. It knows nothing of trainers.
//
// Any frame may be lost. The one cure is that the worker asks again, with each heartbeat, for all that it lacks. That costs nothing
// but the request, as the sender ignores it for a parcel that may still be on its way (note.go).
type transport struct {
	self    step.Worker
	worker  *worker.Worker
	sealKey *ecdh.PrivateKey
	uplink  uplink
	// relayedInARow counts the writes since the last of its own.
	relayedInARow int

	access   pacing.Access
	downlink pacing.Downlink
	// roundBytes is what the peer has sent for the open step's round, and for the last.
	roundBytes               [2]float64
	sentSizes, receivedSizes parcelSizes

	version    uint64 // of the worker's order
	roomBytes  int    // that a parcel usually needs
	neighbours []*neighbour
	outbox     []*sending     // the oldest microbatch's first
	waiting    budget.Account // the parcels of others, beyond the few that any station needs
	stash      stash
	sightings  sightings
	letters    []Letter

	chunks     uint64 // that have left or arrived since the last tick
	notes      uint64 // the number of the last
	parcels    uint32 // likewise
	usualRate  float64
	spareShare float64 // of the uplink, or 0 for all of it
}

// A Letter is a small frame that goes out at once.
type Letter struct {
	Hop   uint64
	Frame wire.Frame
}

func newTransport(self step.Worker) transport {
	t := transport{self: self, sealKey: newSealKey(), uplink: uplink{queueOf: map[[2]uint64]*queue{}, heldFor: map[uint64]int{}}}
	t.Measure(pacing.Access{Up: bandwidth.FirstGuess, Down: bandwidth.FirstGuess, Intake: bandwidth.FirstGuess})
	return t
}

// follow takes the neighbours of an order that the worker has obeyed, and reports whether any is new or has a new way.
func (t *transport) follow(now time.Time, order step.Order, work *pb.WorkOrder) (isNew bool) {
	t.version, t.roomBytes = order.Version, work.Pipeline.RoomBytes()
	linked := map[step.Worker]bool{}
	for _, a := range order.Steps {
		for _, link := range slices.Concat(a.Before, a.After) {
			if link.Seat.Number == 0 || linked[link.Seat.Worker] {
				continue
			}
			linked[link.Seat.Worker] = true
			way := &pb.Neighbour{Id: link.Seat.Peer, Hop: link.Seat.Peer}
			if i := slices.IndexFunc(work.Neighbours, func(n *pb.Neighbour) bool { return n.Id == link.Seat.Peer }); i >= 0 {
				way = work.Neighbours[i]
			}
			isNew = t.meet(link.Seat.Worker).link(t.sealKey, way) || isNew
		}
	}
	for _, n := range t.neighbours {
		n.quota.follow(order, n.Worker)
		if n.isLinked && !linked[n.Worker] {
			n.isLinked, n.heardAt = false, now
		}
	}
	t.outbox = slices.DeleteFunc(t.outbox, func(p *sending) bool { return !t.worker.IsWanted(p.Parcel) })
	t.sightings = slices.DeleteFunc(t.sightings, func(s sighting) bool {
		return !slices.ContainsFunc(order.Steps, func(a step.Assignment) bool { return a.Entry == s.entry })
	})
	t.stash.follow(order)
	t.tidy()
	return isNew
}

// turn is the opening of a step, in which the whole pipeline should carry so many microbatches a second.
func (t *transport) turn(rate float32) {
	t.roundBytes = [...]float64{0, t.roundBytes[0]}
	t.noteRate(rate)
	t.stash.turn()
}

// receive reports whether the frame may have brought anything new to do.
func (t *transport) receive(now time.Time, hop uint64, f wire.Frame) (isNews bool) {
	if f.To != t.self.Peer {
		if f.From == hop {
			t.uplink.relay(now, f)
			t.downlink.Take(len(f.Payload))
		}
		return true
	}
	sender := step.Worker{Peer: f.From, Incarnation: f.Name}
	n := t.neighbour(sender)
	if n == nil && f.Kind == wire.Note && hop == f.From {
		n = t.meetStranger(now, sender) // its order has come first
	}
	switch {
	case n == nil || !n.unwrap(hop, &f):
		return false
	case f.Kind == wire.Note:
		t.readNote(now, n, f.Payload)
		return true
	}
	n.unheard, n.owesEcho = 0, hop != n.Peer
	n.claim.Use(f.Step, len(f.Payload))
	return t.assemble(n, f)
}

// lost asks again for whatever was to come through a connection that has broken.
func (t *transport) lost(now time.Time, hop uint64) {
	for _, n := range t.neighbours {
		if n.hop == hop && n.isLinked {
			t.beat(now, n)
		}
	}
}

func (t *transport) tick(now time.Time, passed time.Duration) {
	t.uplink.forget(now)
	t.neighbours = slices.DeleteFunc(t.neighbours, func(n *neighbour) bool { return !n.isLinked && now.Sub(n.heardAt) > keptFor })
	t.grant(passed)
	t.watchStash(passed)
	for _, n := range t.neighbours {
		if !n.isLinked {
			continue
		}
		n.unheard += passed
		if n.unheard > cutOffAfter {
			n.unheard = 0
			t.worker.Shun(n.Peer)
		}
		if now.Sub(n.beatAt) >= heartbeatEvery {
			t.beat(now, n)
		}
	}
	t.tidy()
}

// post takes what the worker has to send.
func (t *transport) post(now time.Time) {
	t.postAs(now, false)
	t.callStashed()
	for _, n := range t.neighbours {
		if n.urgent && n.isLinked {
			t.writeNote(now, n, nil, false)
		}
	}
}

func (t *transport) postAs(now time.Time, areRepeats bool) {
	requests, parcels := t.worker.Outbox()
	for _, p := range parcels {
		t.enqueue(p)
	}
	for _, n := range t.neighbours {
		var its []worker.Request
		for _, r := range requests {
			if r.To.Worker == n.Worker {
				its = append(its, r)
			}
		}
		if len(its) > 0 {
			t.writeNote(now, n, its, areRepeats)
		}
	}
}

// queued counts the parcels of a step that wait for this peer's link, either way. One that waits for a grant is its receiver's.
// Those that are arriving, or whose receiver is unheard, may as well wait for the other end.
func (t *transport) queued(now time.Time, key step.Key) (count, onOthers int) {
	for _, p := range t.outbox {
		switch {
		case p.Key != key || p.to.readyAt.After(now):
		case now.Sub(p.to.heardAt) > 2*heartbeatEvery:
			onOthers++
		default:
			count++
		}
	}
	for _, n := range t.neighbours {
		if n.isLinked && n.claim.IsHeldBackIn(key.Step) {
			count++
		}
		for slot := range n.arriving {
			if slot.Entry == key.Entry && n.unheard < heartbeatEvery {
				onOthers++
			}
		}
	}
	return count + onOthers, onOthers
}

// Letters returns, once, the frames that are to be posted.
func (t *transport) Letters() []Letter {
	letters := t.letters
	t.letters = nil
	return letters
}

// Hops visits the peers to which the station needs a connection, or soon may. The address is empty if they have to dial.
func (t *transport) Hops(visit func(id uint64, address string)) {
	for _, n := range t.neighbours {
		if n.wasLinked {
			visit(n.hop, n.hopAddress)
		}
	}
}
