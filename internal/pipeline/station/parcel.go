package station

import (
	"github.com/commonweal/swarmweave/internal/knob"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	chunkBytes = 16 << 10
	// One sender fills only this part of a neighbour's downlink, since others send to it too.
	downlinkShare = 0.7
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

func (m *microbatch) isAllSent() bool { return m.parcel.sent == chunks(len(m.data)) }

// destination is the neighbour that has yet to confirm the microbatch's parcel, or nil.
func (m *microbatch) destination() *neighbour {
	switch m.phase {
	case leaving:
		return m.to
	case returning:
		return m.from
	default:
		return nil
	}
}

// HasParcel reports whether Next may have anything.
func (s *Station) HasParcel() bool {
	return len(s.uplink.queues) > 0 || s.find(func(shift *Shift) bool { return slices.ContainsFunc(shift.held, (*microbatch).isUnsent) }) != nil
}

func (m *microbatch) isUnsent() bool {
	return m.phase == unrouted || (m.destination() != nil && !m.isAllSent())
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
	if w = s.uplink.nextRelayed(now, s.access.pace(), hasRoom); w.bytes > 0 {
		s.uplink.charge(now, &w, s.access.pace())
		return w, wake
	}
	for _, shift := range s.shifts {
		if w = shift.nextWrite(now, hasRoom, &wake); w.bytes > 0 {
			break
		}
	}
	return w, wake
}

// nextWrite returns the shift's, or brings wake forward to when there may be one.
func (s *Shift) nextWrite(now time.Time, hasRoom func(hop uint64) bool, wake *time.Time) Write {
	for _, m := range s.inSendingOrder() {
		if m.phase == unrouted && !s.route(now, m) {
			continue
		}
		switch n := m.destination(); {
		case !hasRoom(n.hop) || n.isWindowFull() || now.Sub(n.heardAt) > quietAfter:
		case !n.readyAt.After(now):
			return s.send(now, m, n)
		case wake.IsZero() || n.readyAt.Before(*wake):
			*wake = n.readyAt
		}
	}
	return Write{}
}

// send returns the next write of a microbatch's parcel, and charges it to the uplink.
func (s *Shift) send(now time.Time, m *microbatch, n *neighbour) Write {
	if m.parcel.sent == 0 {
		knob.Trace("first", m.phase == returning, s.id, s.course.Step, s.course.Stage, m.number)
		m.parcel.probe = s.access.wantsProbe(m, s.isLinkBound(now))
	}
	rate := s.access.pace()
	if m.parcel.probe {
		rate *= probeSpeed
	}
	w := s.pack(now, m, n, rate)
	if m.parcel.probe && m.isAllSent() {
		// If the link is no faster than was thought, its queue must drain.
		s.uplink.readyAt = now.Add(time.Duration((probeSpeed - 1) * float64(len(m.data)) / rate * float64(time.Second)))
	}
	s.uplink.charge(now, &w, rate)
	return w
}

// inSendingOrder lists the microbatches with something to send: those under way, and then by priority.
func (s *Shift) inSendingOrder() (order []*microbatch) {
	for _, m := range s.held {
		if m.isUnsent() {
			order = append(order, m)
		}
	}
	const probe, underWay, waiting = 0, 1, 2
	rank := func(m *microbatch) int {
		switch {
		case m.phase == unrouted || (m.phase == returning && m.parcel.sent == 0):
			return waiting + m.priority()
		case m.parcel.probe:
			return probe
		}
		return underWay
	}
	slices.SortStableFunc(order, func(a, b *microbatch) int { return rank(a) - rank(b) })
	return order
}

// pack fills a write with a parcel's next chunks, and charges it to the neighbour's downlink.
func (s *Shift) pack(now time.Time, m *microbatch, n *neighbour, rate float64) Write {
	w, p := Write{Hop: n.hop}, &m.parcel
	if down := knob.Get("down", downlinkShare) * float64(n.load.GetDown()); down > firstGuess/100 && !p.probe {
		rate = min(rate, down)
	}
	f := s.frame(wire.Gradient, n)
	f.Attempt, f.Group, f.Microbatch = m.ticket, uint32(len(m.data)), m.number
	if m.phase == leaving {
		f.Kind, f.Attempt, f.Coding = wire.Activation, m.toTicket, m.countedIn
		if m.urgent {
			f.Weight = 1
		}
	}
	for ; !m.isAllSent() && !w.isFull(rate) && !n.isWindowFull(); p.sent++ {
		f.Chunk, f.Payload = uint32(p.sent), m.data[p.sent*chunkBytes:min(len(m.data), (p.sent+1)*chunkBytes)]
		wrapped := n.wrap(f)
		w.add(wrapped)
		n.noteSent(wireBytes(wrapped))
	}
	p.sentAt, p.exposed = now, p.exposed || m.isAllSent()
	if m.isAllSent() {
		knob.Trace("last", m.phase == returning, s.id, s.course.Step, s.course.Stage, m.number)
	}
	n.readyAt = w.charge(now, n.readyAt, rate)
	return w
}
