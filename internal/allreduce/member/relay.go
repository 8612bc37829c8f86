package member

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Two peers behind NAT cannot connect, so a fetch between them goes through an owner. The relay keeps nothing, and is
// trusted with nothing: the fetcher checks what it gets against the digest, as always.

const (
	// A fetcher has no more than this many chunks on their way.
	mostRelayed = holdersAtOnce * requestsPerPeer / 2 * batchChunks
	// For all fetchers together. They ask again for whatever is dropped.
	relayBudgetBytes = 64 << 20
	// A request has a small set, and a Lack nothing.
	largestLetterBytes = 256
)

// relayed is the chunks that wait here for one fetcher.
type relayed struct {
	frames   []wire.Frame
	queuedAt time.Time
}

// A relayLoad is the bytes of all those chunks, and the same by the peer that sent them.
type relayLoad struct {
	held   budget.Account
	byPeer map[uint64]int
}

// admit lets no sender have more than is left for the others.
func (l *relayLoad) admit(f wire.Frame) bool {
	if sent, more := int64(l.byPeer[f.From]), int64(heldBytes(f)); sent+2*more > relayBudgetBytes-l.held.Bytes() || !l.held.Admits(sent, more) {
		return false
	}
	l.held.Add(int64(heldBytes(f)))
	l.byPeer[f.From] += heldBytes(f)
	return true
}

func (l *relayLoad) release(frames ...wire.Frame) {
	for _, f := range frames {
		l.held.Add(-int64(heldBytes(f)))
		l.byPeer[f.From] -= heldBytes(f)
		if l.byPeer[f.From] == 0 {
			delete(l.byPeer, f.From)
		}
	}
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
	if f.From != from || (!m.Serves(f.From) && !m.Serves(f.To)) {
		return
	}
	if f.Kind != wire.Kept {
		if len(f.Payload) <= largestLetterBytes {
			f.Payload = bytes.Clone(f.Payload)
			m.letters = append(m.letters, Letter{f.To, f})
		}
		return
	}
	if r := cmp.Or(m.relayed[f.To], &relayed{}); len(r.frames) < mostRelayed && m.relayLoad.admit(f) {
		f.Payload = bytes.Clone(f.Payload)
		m.relayed[f.To], r.frames, r.queuedAt, m.stirred = r, append(r.frames, f), now, true
	}
}

// Serves reports whether a peer has a seat in this one's stage, or in one where it is a guest.
func (m *Member) Serves(id uint64) bool {
	return m.seats(id) || slices.ContainsFunc(m.guests, func(g *guest) bool { return g.seats(id) })
}

// expireRelayed drops the chunks of fetchers that take none.
func (m *Member) expireRelayed(now time.Time) {
	for to, r := range m.relayed {
		if now.Sub(r.queuedAt) > holderPatience {
			m.relayLoad.release(r.frames...)
			delete(m.relayed, to)
		}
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
	f, r.frames[0] = r.frames[0], wire.Frame{}
	m.relayLoad.release(f)
	r.frames = r.frames[1:]
	if len(r.frames) == 0 {
		delete(m.relayed, to)
	}
	return f, true
}
