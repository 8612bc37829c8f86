package station

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// mostWaitingBytes bounds what one neighbour can make a station hold for its trainer. An honest one sends far less.
const mostWaitingBytes = 256 << 20

// An assembly is a parcel that is arriving.
type assembly struct {
	data    []byte
	has     []bool
	missing int
	begunAt time.Time
}

// add reports whether a chunk was the last one missing.
func (a *assembly) add(chunk int, payload []byte) (whole bool) {
	if a.has[chunk] {
		return false
	}
	copy(a.data[chunk*chunkBytes:], payload)
	a.has[chunk] = true
	a.missing--
	return a.missing == 0
}

// assemble takes a chunk of a parcel, and the parcel once it is whole.
func (s *Station) assemble(now time.Time, n *neighbour, f wire.Frame) {
	ticket, size, chunk := f.Attempt, int(f.Group), int(f.Chunk)
	awaiting := slices.IndexFunc(s.held, func(m *microbatch) bool { return m.to == n && m.toTicket == ticket })
	wanted := awaiting >= 0 || (!n.after && n.fates[ticket] == 0 && !n.isVoid(ticket))
	fits := size <= int(s.course.Pipeline.ActivationBytes) && chunk < chunks(size) && len(f.Payload) == min(chunkBytes, size-chunk*chunkBytes)
	if !wanted || !fits {
		return
	}
	a := n.arriving[ticket]
	if a == nil {
		if !n.after && s.isSwampedBy(n) {
			return
		}
		a = &assembly{data: make([]byte, size), has: make([]bool, chunks(size)), missing: chunks(size), begunAt: now}
		n.arriving[ticket] = a
	}
	if len(a.data) != size || !a.add(chunk, f.Payload) {
		return
	}
	delete(n.arriving, ticket)
	n.timed = timing{f.Microbatch, float32(s.access.received(size, now.Sub(a.begunAt)))}
	if n.after {
		m := s.held[awaiting]
		m.phase, m.data, m.to, n.urgent = backward, a.data, nil, true
	} else {
		s.take(&microbatch{number: f.Microbatch, data: a.data, from: n, ticket: ticket, again: s.closesRing(), urgent: f.Weight > 0})
		n.answer(ticket, arrived)
	}
}

// isSwampedBy also counts the microbatches that their sender has disowned.
func (s *Station) isSwampedBy(n *neighbour) bool {
	const fewest = 8
	waiting := len(n.arriving)
	for _, m := range s.held {
		if m.phase < ahead && (m.from == n || m.from == nil) && m.again == s.closesRing() {
			waiting++
		}
	}
	return waiting >= max(fewest, mostWaitingBytes/max(chunkBytes, int(s.course.Pipeline.ActivationBytes)))
}
