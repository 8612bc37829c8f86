package station

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	chunkBytes = 16 << 10
	// A sender that wakes late may catch up on this much of a neighbour's grant.
	burst = 15 * time.Millisecond
)

// A sending is a parcel on its way to a neighbour.
type sending struct {
	worker.Parcel
	to     *neighbour
	serial uint32
	sent   int // chunks
	sentAt time.Time
	// followedBy is the first note that was written well after the last chunk.
	followedBy uint64
	isCalled   bool // from the stash
}

func chunks(sizeBytes int) int { return max(1, (sizeBytes+chunkBytes-1)/chunkBytes) }

func (p *sending) isAllSent() bool { return p.sent == chunks(len(p.Data)) }

// enqueue keeps the oldest microbatch first. So gradients pass the activations that wait, and a run of microbatches that lags
// is served before one that leads. A parcel takes the place of one that it repeats.
func (t *transport) enqueue(parcel worker.Parcel) {
	t.sentSizes.note(parcel.IsGradient, len(parcel.Data))
	t.parcels = t.parcels%math.MaxInt32 + 1
	p := &sending{Parcel: parcel, to: t.meet(parcel.To.Worker), serial: t.parcels}
	t.stash.isInUse = t.stash.isInUse || p.isInStash()
	if i := slices.IndexFunc(t.outbox, func(earlier *sending) bool { return parcel.Repeats(earlier.Parcel) }); i >= 0 {
		t.outbox[i] = p
		return
	}
	i := len(t.outbox)
	for i > 0 && p.Precedes(t.outbox[i-1].Parcel) {
		i--
	}
	t.outbox = slices.Insert(t.outbox, i, p)
}

// HasParcel reports whether Next may have anything.
func (t *transport) HasParcel() bool { return len(t.uplink.queues) > 0 || len(t.outbox) > 0 }

// A Turn is what would leave next: something of a relay's queue, or of a parcel. It holds until the station's next event.
type Turn struct{ queue, parcel int }

// Next finds a turn on one of the connections that have room. If there is none, wake says when to ask again, or is zero if only
// an event can help. A relay's own parcels have as many turns as one of its queues, or they would stand while it is full.
func (t *transport) Next(now time.Time, hasRoom func(hop uint64) bool) (turn *Turn, wake time.Time) {
	i := slices.IndexFunc(t.uplink.queues, func(q *queue) bool { return hasRoom(q.to) })
	if i < 0 || t.relayedInARow >= len(t.uplink.queues) {
		turn, wake = t.nextOwn(now, hasRoom)
	}
	if turn == nil && i >= 0 {
		return &Turn{queue: i, parcel: -1}, time.Time{}
	}
	return turn, wake
}

// nextOwn has the oldest step go first: a neighbour that is behind its quota, or else the oldest parcel.
func (t *transport) nextOwn(now time.Time, hasRoom func(hop uint64) bool) (turn *Turn, wake time.Time) {
	var blocked []*neighbour
	for i, p := range t.outbox {
		switch n := p.to; {
		case p.isInStash() || slices.Contains(blocked, n):
			continue
		case !n.hasWay() || n.isWindowFull() || !hasRoom(n.hop):
		case !n.readyAt.After(now):
			if turn == nil || p.mayPass(now, t.outbox[turn.parcel]) {
				turn = &Turn{queue: -1, parcel: i}
			}
		case wake.IsZero() || n.readyAt.Before(wake):
			wake = n.readyAt
		}
		blocked = append(blocked, p.to)
	}
	return turn, wake
}

// Take returns a turn's write, of about so many bytes.
func (t *transport) Take(now time.Time, turn *Turn, aboutBytes int) Write {
	if turn.queue >= 0 {
		t.relayedInARow++
		return t.uplink.nextRelayed(now, turn.queue, aboutBytes)
	}
	t.relayedInARow = 0
	i, p := turn.parcel, t.outbox[turn.parcel]
	w := t.pack(now, p, aboutBytes)
	if p.isAllSent() {
		p.Data, p.sentAt = nil, now
		t.outbox = slices.Delete(t.outbox, i, i+1)
		p.to.unconfirmed = append(slices.DeleteFunc(p.to.unconfirmed, func(earlier *sending) bool { return p.Repeats(earlier.Parcel) }), p)
		t.callStashed()
	}
	if p.to.urgent {
		t.writeNote(now, p.to, nil, false)
	}
	return w
}

// pack fills a write with a parcel's next chunks, and charges it to the neighbour's grant.
func (t *transport) pack(now time.Time, p *sending, aboutBytes int) Write {
	n, rate := p.to, t.rateTo(p.to)
	w := Write{Hop: n.hop}
	aboutBytes = min(aboutBytes, int(rate*burst.Seconds()))
	f := t.frame(wire.Activation, n)
	if p.IsGradient {
		f.Kind = wire.Gradient
	}
	f.Plan, f.Step, f.Coding, f.Microbatch, f.Attempt, f.Group = p.Plan, p.Step, p.Entry, uint64(p.Cell), p.serial, uint32(len(p.Data))
	for ; !p.isAllSent() && !w.isFull(aboutBytes) && !n.isWindowFull(); p.sent++ {
		f.Chunk, f.Payload = uint32(p.sent), p.Data[p.sent*chunkBytes:min(len(p.Data), (p.sent+1)*chunkBytes)]
		if p.sent == 0 {
			head, _ := proto.Marshal(message.FromParcel(p.Parcel)) // it has no strings, so it cannot fail
			f.Payload = slices.Concat(binary.AppendUvarint(nil, uint64(len(head))), head, f.Payload)
		}
		wrapped := n.wrap(f)
		w.add(wrapped)
		n.noteSent(wireBytes(wrapped))
		t.chunks++
	}
	if now.Sub(n.heardAt) < 2*heartbeatEvery { // its connection takes chunks, behind which an echo may be long in coming
		n.unheard = 0
	}
	n.quota.spend(now, float64(w.bytes)/float64(max(1, w.bytes, len(p.Data))), t.usualRate)
	if earliest := now.Add(-burst); n.readyAt.Before(earliest) {
		n.readyAt = earliest
	}
	n.readyAt = n.readyAt.Add(time.Duration(float64(w.bytes) / rate * float64(time.Second)))
	return w
}
