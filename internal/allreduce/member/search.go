package member

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// MostSought is how many peers a member asks the way to at once.
const MostSought = 64

// A search is for holders that the schedule does not seat, because either they or this peer have been moved. Only the
// conductor knows where they are now.
type search struct {
	until  map[uint64]time.Time // by holder
	relays map[uint64]uint64    // likewise
	// detours are the relays of holders that a fetch cannot reach just now.
	detours      map[uint64]uint64
	detoursUntil time.Time
	fetchedAt    time.Time // when a copy was last asked for
}

// Seek has the reports ask for the way to a holder, unless the schedule shows it. Call it for as long as the way is wanted.
func (m *Member) Seek(now time.Time, holder uint64) {
	if m.search.until == nil {
		m.search.until = map[uint64]time.Time{}
	}
	if _, known := m.search.until[holder]; !m.seats(holder) && (known || len(m.search.until) < MostSought) {
		m.search.until[holder] = now.Add(fetchLease)
	}
}

// Relay names the peer through which to ask a holder, or 0 for none. Call it for as long as that holds.
func (m *Member) Relay(now time.Time, holder, through uint64) {
	if m.search.detours == nil {
		m.search.detours = map[uint64]uint64{}
	}
	m.search.detours[holder], m.search.detoursUntil = through, now.Add(fetchLease)
}

func (s *search) sought(now time.Time) []uint64 {
	if now.After(s.detoursUntil) {
		s.detours = nil
	}
	maps.DeleteFunc(s.until, func(_ uint64, until time.Time) bool { return now.After(until) })
	return slices.Sorted(maps.Keys(s.until))
}

// LearnWays takes all the ways in a conductor's order.
func (m *Member) LearnWays(ways []*pb.Source_Holder) {
	m.search.relays = map[uint64]uint64{}
	for _, holder := range ways {
		if relay := holder.GetRelay().GetId(); relay != m.id {
			m.search.relays[holder.GetId()] = relay
		}
	}
}
