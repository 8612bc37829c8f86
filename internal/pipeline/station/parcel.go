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
	// One sender fills only this part of a neighbour's downlink, since others send to it too.
	downlinkShare = 0.7
)

// A sending is a parcel on its way to a neighbour.
type sending struct {
	worker.Parcel
	to      *neighbour
	serial  uint32
	sent    int // chunks
	sentAt  time.Time
	isProbe bool
	// followedBy is the first note that was written well after the last chunk.
	followedBy uint64
}

func chunks(sizeBytes int) int { return max(1, (sizeBytes+chunkBytes-1)/chunkBytes) }

func (p *sending) isAllSent() bool { return p.sent == chunks(len(p.Data)) }

// enqueue puts a parcel behind those of its step, or in the place of one that it repeats.
func (t *transport) enqueue(parcel worker.Parcel) {
	t.parcels = t.parcels%math.MaxInt32 + 1
	p := &sending{Parcel: parcel, to: t.meet(parcel.To.Worker), serial: t.parcels}
	if i := slices.IndexFunc(t.outbox, func(earlier *sending) bool { return parcel.Repeats(earlier.Parcel) }); i >= 0 {
		t.outbox[i] = p
		return
	}
	i := len(t.outbox)
	for i > 0 && t.outbox[i-1].Step > p.Step {
		i--
	}
	t.outbox = slices.Insert(t.outbox, i, p)
}

// HasParcel reports whether Next may have anything.
func (t *transport) HasParcel() bool { return len(t.uplink.queues) > 0 || len(t.outbox) > 0 }

// next is Station.Next. Parcels leave one after another, since two that share a link both arrive late.
func (t *transport) next(now time.Time, hasRoom func(hop uint64) bool, isLinkBound func(time.Time) bool) (w Write, wake time.Time) {
	if !t.HasParcel() {
		return w, wake
	}
	if t.uplink.readyAt.After(now) {
		return w, t.uplink.readyAt
	}
	if w = t.uplink.nextRelayed(now, t.access.pace(), hasRoom); w.bytes > 0 {
		t.uplink.charge(now, &w, t.access.pace())
		return w, wake
	}
	var blocked []*neighbour
	for i, p := range t.outbox {
		switch n := p.to; {
		case slices.Contains(blocked, n):
			continue
		case !n.hasWay() || n.isWindowFull() || !hasRoom(n.hop):
		case !n.readyAt.After(now):
			if p.sent == 0 {
				p.isProbe = t.access.wantsProbe(p, isLinkBound(now))
			}
			return t.send(now, i), wake
		case wake.IsZero() || n.readyAt.Before(wake):
			wake = n.readyAt
		}
		blocked = append(blocked, p.to)
	}
	return w, wake
}

// send returns the next write of a parcel in the outbox, and charges it to the uplink.
func (t *transport) send(now time.Time, i int) Write {
	p, rate := t.outbox[i], t.access.pace()
	if p.isProbe {
		rate *= probeSpeed
	}
	w := t.pack(now, p, rate)
	if p.isProbe && p.isAllSent() {
		// If the link is no faster than was thought, its queue must drain.
		t.uplink.readyAt = now.Add(time.Duration((probeSpeed - 1) * float64(len(p.Data)) / rate * float64(time.Second)))
	}
	t.uplink.charge(now, &w, rate)
	if p.isAllSent() {
		p.Data, p.sentAt = nil, now
		t.outbox = slices.Delete(t.outbox, i, i+1)
		p.to.unconfirmed = append(slices.DeleteFunc(p.to.unconfirmed, func(earlier *sending) bool { return p.Repeats(earlier.Parcel) }), p)
	}
	if p.to.urgent {
		t.writeNote(now, p.to, nil, false)
	}
	return w
}

// pack fills a write with a parcel's next chunks, and charges it to the neighbour's downlink.
func (t *transport) pack(now time.Time, p *sending, rate float64) Write {
	n := p.to
	w := Write{Hop: n.hop, Step: p.Step}
	if down := downlinkShare * n.down; down > firstGuess/100 && !p.isProbe {
		rate = min(rate, down)
	}
	f := t.frame(wire.Activation, n)
	if p.IsGradient {
		f.Kind = wire.Gradient
	}
	if p.isProbe {
		f.Weight = 1
	}
	f.Plan, f.Step, f.Coding, f.Microbatch, f.Attempt, f.Group = p.Plan, p.Step, p.Entry, uint64(p.Cell), p.serial, uint32(len(p.Data))
	for ; !p.isAllSent() && !w.isFull(rate) && !n.isWindowFull(); p.sent++ {
		f.Chunk, f.Payload = uint32(p.sent), p.Data[p.sent*chunkBytes:min(len(p.Data), (p.sent+1)*chunkBytes)]
		if p.sent == 0 {
			head, _ := proto.Marshal(message.FromParcel(p.Parcel)) // it has no strings, so it cannot fail
			f.Payload = slices.Concat(binary.AppendUvarint(nil, uint64(len(head))), head, f.Payload)
		}
		wrapped := n.wrap(f)
		w.add(wrapped)
		n.noteSent(wireBytes(wrapped))
	}
	n.readyAt = w.charge(now, n.readyAt, rate)
	return w
}
