package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	chunkBytes = 16 << 10
	// A sender writes a quantum at a time, and if it wakes late may catch up on a burst. Together they fit a router's
	// buffer. Smaller writes cost much more processor time.
	quantum, burst = 20 * time.Millisecond, 25 * time.Millisecond
	// One sender fills only this part of a neighbour's downlink, since others send to it too.
	downlinkShare = 0.7
	// What waits to be relayed is bounded. The two ends make good whatever is dropped.
	mostRelayedBytes = 64 << 20
	// So is what one neighbour can make a station hold for its trainer. An honest one sends far less.
	mostWaitingBytes = 256 << 20
)

// A parcel is the sending of one activation or gradient.
type parcel struct {
	sent   int // chunks
	sentAt time.Time
	probe  bool
	// exposed is set once the last chunk has left, from when the receiver may have the whole.
	exposed bool
	// followedBy is the first note that was written well after the last chunk.
	followedBy uint32
}

func chunks(sizeBytes int) int { return max(1, (sizeBytes+chunkBytes-1)/chunkBytes) }

func (p *parcel) isSent(m *microbatch) bool { return p.sent == chunks(len(m.data)) }

// destination is the neighbour that has yet to confirm the microbatch's parcel, or nil.
func (m *microbatch) destination() *link {
	switch m.phase {
	case leaving:
		return m.to
	case returning:
		return m.from
	default:
		return nil
	}
}

// An assembly is a parcel that is arriving.
type assembly struct {
	data    []byte
	has     []bool
	missing int
	begunAt time.Time
}

func (s *Station) assemble(now time.Time, l *link, f wire.Frame) {
	ticket, size, start := f.Attempt, int(f.Group), int(f.Chunk)*chunkBytes
	awaiting := slices.IndexFunc(s.held, func(m *microbatch) bool { return m.to == l && m.toTicket == ticket })
	wanted := awaiting >= 0 || (!l.after && l.fates[ticket] == 0 && !l.isVoid(ticket))
	if !wanted || size > int(s.course.Pipeline.ActivationBytes) || int(f.Chunk) >= chunks(size) || len(f.Payload) != min(chunkBytes, size-start) {
		return
	}
	a := l.arriving[ticket]
	if a == nil && !l.after && s.isSwampedBy(l) {
		return
	} else if a == nil {
		a = &assembly{data: make([]byte, size), has: make([]bool, chunks(size)), missing: chunks(size), begunAt: now}
		l.arriving[ticket] = a
	}
	if len(a.data) != size || a.has[f.Chunk] {
		return
	}
	copy(a.data[start:], f.Payload)
	if a.has[f.Chunk], a.missing = true, a.missing-1; a.missing > 0 {
		return
	}
	delete(l.arriving, ticket)
	l.timed = timing{f.Microbatch, float32(s.access.received(size, now.Sub(a.begunAt)))}
	if l.after {
		m := s.held[awaiting]
		m.phase, m.data, m.to, l.urgent = backward, a.data, nil, true
	} else {
		s.take(&microbatch{number: f.Microbatch, data: a.data, from: l, ticket: ticket})
		l.answer(ticket, arrived)
	}
}

// isSwampedBy also counts the microbatches that their sender has disowned.
func (s *Station) isSwampedBy(l *link) bool {
	const fewest = 8
	waiting := len(l.arriving)
	for _, m := range s.held {
		if m.phase < ahead && (m.from == l || m.from == nil) {
			waiting++
		}
	}
	return waiting >= max(fewest, mostWaitingBytes/max(chunkBytes, int(s.course.Pipeline.ActivationBytes)))
}

// An uplink paces all that the station sends.
type uplink struct {
	readyAt      time.Time
	relayed      []relayedFrame
	relayedBytes int
}

type relayedFrame struct {
	wire.Frame
	cameAt time.Time
}

func (u *uplink) relay(now time.Time, f wire.Frame) {
	if u.relayedBytes < mostRelayedBytes {
		f.Payload = bytes.Clone(f.Payload)
		u.relayed, u.relayedBytes = append(u.relayed, relayedFrame{f, now}), u.relayedBytes+wireBytes(f)
	}
}

// takeRelayed removes the frames that pick accepts.
func (u *uplink) takeRelayed(pick func(relayedFrame) bool) {
	u.relayed = slices.DeleteFunc(u.relayed, func(f relayedFrame) bool {
		picked := pick(f)
		if picked {
			u.relayedBytes -= wireBytes(f.Frame)
		}
		return picked
	})
}

func (u *uplink) forget(now time.Time) {
	u.takeRelayed(func(f relayedFrame) bool { return now.Sub(f.cameAt) > silentAfter })
}

// wireBytes is what a frame puts on its connection, near enough.
func wireBytes(f wire.Frame) int { return len(f.Payload) + 110 }

// A Write is some frames for one connection. Their payloads never change.
type Write struct {
	Hop    uint64
	Frames []wire.Frame
	bytes  int
}

func (w *Write) add(f wire.Frame) { w.Frames, w.bytes = append(w.Frames, f), w.bytes+wireBytes(f) }

// isFull reports whether the write has enough for a rate.
func (w *Write) isFull(rate float64) bool {
	const largest = 256 << 10
	return w.bytes > 0 && float64(w.bytes+chunkBytes) > min(largest, rate*quantum.Seconds())
}

// charge returns when a link that was ready at some time is ready again, after a write.
func (w *Write) charge(now, readyAt time.Time, rate float64) time.Time {
	if readyAt.Before(now.Add(-burst)) {
		readyAt = now.Add(-burst)
	}
	return readyAt.Add(time.Duration(float64(w.bytes) / rate * float64(time.Second)))
}

// HasParcel reports whether Next may have anything.
func (s *Station) HasParcel() bool {
	return len(s.uplink.relayed) > 0 || slices.ContainsFunc(s.held, (*microbatch).isUnsent)
}

func (m *microbatch) isUnsent() bool {
	return m.phase == unrouted || (m.destination() != nil && !m.parcel.isSent(m))
}

// Next returns what to write now on one of the connections that have room. If it has no frames, wake says when to
// ask again, or is zero if only an event can help.
//
// Parcels leave one after another, since two that share a link both arrive late.
func (s *Station) Next(now time.Time, hasRoom func(hop uint64) bool) (w Write, wake time.Time) {
	if !s.HasParcel() {
		return w, wake
	}
	if s.uplink.readyAt.After(now) {
		return w, s.uplink.readyAt
	}
	s.uplink.takeRelayed(func(f relayedFrame) bool {
		if (w.bytes > 0 && f.To != w.Hop) || w.isFull(s.access.pace()) || (w.bytes == 0 && !hasRoom(f.To)) {
			return false
		}
		w.Hop = f.To
		w.add(f.Frame)
		return true
	})
	rate := s.access.pace()
	for _, m := range s.inSendingOrder() {
		if w.bytes > 0 {
			break
		}
		if m.phase == unrouted && !s.route(now, m) {
			continue
		}
		switch l := m.destination(); {
		case !hasRoom(l.hop) || now.Sub(l.heardAt) > quietAfter:
		case !l.readyAt.After(now):
			if m.parcel.sent == 0 {
				m.parcel.probe = s.access.wantsProbe(m, s.isLinkBound(now))
			}
			if m.parcel.probe {
				rate *= probeSpeed
			}
			if w = s.pack(now, m, l, rate); m.parcel.probe && m.parcel.isSent(m) {
				// If the link is no faster than was thought, its queue must drain.
				s.uplink.readyAt = now.Add(time.Duration((probeSpeed - 1) * float64(len(m.data)) / rate * float64(time.Second)))
			}
		case wake.IsZero() || l.readyAt.Before(wake):
			wake = l.readyAt
		}
	}
	if w.bytes > 0 {
		s.uplink.readyAt = w.charge(now, s.uplink.readyAt, rate)
	}
	return w, wake
}

// inSendingOrder lists the microbatches with something to send: those under way, and then activations first.
func (s *Station) inSendingOrder() (order []*microbatch) {
	for _, m := range s.held {
		if m.isUnsent() {
			order = append(order, m)
		}
	}
	rank := func(m *microbatch) int {
		switch {
		case m.phase == unrouted:
			return 2
		case m.phase == returning && m.parcel.sent == 0:
			return 3
		case m.parcel.probe:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(order, func(a, b *microbatch) int { return rank(a) - rank(b) })
	return order
}

func (s *Station) pack(now time.Time, m *microbatch, l *link, rate float64) Write {
	w, p := Write{Hop: l.hop}, &m.parcel
	if down := downlinkShare * float64(l.load.GetDown()); down > firstGuess/100 && !p.probe {
		rate = min(rate, down)
	}
	f := s.frame(wire.Gradient, l)
	f.Attempt, f.Group, f.Microbatch = m.ticket, uint32(len(m.data)), m.number
	if m.phase == leaving {
		f.Kind, f.Attempt = wire.Activation, m.toTicket
	}
	for ; !p.isSent(m) && !w.isFull(rate); p.sent++ {
		f.Chunk, f.Payload = uint32(p.sent), m.data[p.sent*chunkBytes:min(len(m.data), (p.sent+1)*chunkBytes)]
		w.add(f)
	}
	p.sentAt, p.exposed = now, p.exposed || p.isSent(m)
	l.readyAt = w.charge(now, l.readyAt, rate)
	return w
}
