package member

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Two peers behind NAT cannot connect, so a fetch between them goes through an owner. The relay keeps nothing, and is
// trusted with nothing: the fetcher checks what it gets against the digest, as always.

// A fetcher has no more than this many chunks on their way.
const mostRelayed = holdersAtOnce * requestsPerPeer / 2 * batchChunks

// relayed is the chunks that wait here for one fetcher.
type relayed struct {
	frames   []wire.Frame
	queuedAt time.Time
}

// WayTo is a holder itself if the two can connect, and otherwise the relay.
func (m *Member) WayTo(holder uint64) uint64 {
	return cmp.Or(m.relayInStage(holder), m.search.relays[holder], m.search.detours[holder], holder)
}

// relayInStage is an owner that the schedule has the holder dial, if neither the holder nor this peer can be dialled, or 0.
func (m *Member) relayInStage(holder uint64) uint64 {
	s := m.Schedule()
	if s == nil {
		return 0
	}
	me, _ := s.Seat(m.id)
	if seat, seated := s.Seat(holder); seated && s.Seats[seat].Address == "" && s.Seats[me].Address == "" {
		if owner, ok := allreduce.LargestOwner(s.Owners[s.GroupOf(seat)], s.GroupOf(seat)); ok {
			return s.Seats[owner].Id
		}
	}
	return 0
}

func (m *Member) want(holder uint64, f wire.Frame) {
	way := m.WayTo(holder)
	if way != holder {
		f.Routing = wire.Routing{From: m.id, To: holder}
	}
	m.post(way, f)
}

// receiveFetch takes a frame of a fetch, or passes it on for a peer of a stage that this one serves.
func (m *Member) receiveFetch(now time.Time, from uint64, f wire.Frame) {
	if f.To == 0 || f.To == m.id {
		if f.From == 0 || f.Kind == wire.Want || m.WayTo(f.From) == from { // nobody else may answer in a holder's name
			m.cache.receive(now, from, f)
		}
		return
	}
	serves := func(m *Member) bool { return m.seats(f.From) || m.seats(f.To) }
	if f.From != from || (!serves(m) && !slices.ContainsFunc(m.guests, func(g *guest) bool { return serves(g.Member) })) {
		return
	}
	if f.Payload = bytes.Clone(f.Payload); f.Kind != wire.Kept {
		m.letters = append(m.letters, Letter{f.To, f})
		return
	}
	if m.relayed[f.To] == nil {
		m.relayed[f.To] = &relayed{}
	}
	if r := m.relayed[f.To]; len(r.frames) < mostRelayed {
		r.frames, r.queuedAt, m.stirred = append(r.frames, f), now, true
	}
}

func (m *Member) seats(id uint64) (seated bool) {
	if m.step != nil {
		_, seated = m.step.Seat(id)
	}
	return seated
}

func (m *Member) nextRelayed(to uint64) (f wire.Frame, ok bool) {
	r := m.relayed[to]
	if r == nil {
		return f, false
	}
	if f, r.frames = r.frames[0], r.frames[1:]; len(r.frames) == 0 {
		delete(m.relayed, to)
	}
	return f, true
}
