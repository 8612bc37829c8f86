package member

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A stand-in cannot see what the owners have delivered, unless it is told.
const remindStandInAfter = time.Second

// Heed follows what a pace of the current schedule says besides rates: whose parts this peer is to copy, whose
// results it is to send in their place, and from whom it may take results that they do not own.
func (m *Member) Heed(now time.Time, pace *pb.Pace) {
	m.pace, m.paced = pace, m.Schedule()
	if m.step != nil {
		m.pace = m.step.spellOut(pace)
	}
	s := m.open()
	if s == nil {
		return
	}
	seats, _, _ := vector.ParseSet(pace.MirroredSeats)
	s.mirror(seats, pace.MirrorAll)
	s.partsFirst = pace.PartsFirst
	for _, flow := range pace.Flows {
		if int(flow.Seat) >= len(s.streams) || int(flow.Seat) == s.me || (s.streams[flow.Seat] == nil && !flow.StandsIn && len(flow.StandInFor) == 0) {
			continue
		}
		stream := s.stream(int(flow.Seat))
		if !slices.Equal(flow.StandInFor, stream.standInFor) && m.Holding() != nil {
			stream.standInQueue, stream.standInFor, m.stirred = s.chunksOf(flow.StandInFor, s.GroupOf(stream.seat)), flow.StandInFor, true
		}
		if flow.StandsIn && !stream.standsIn {
			stream.standsIn = true
			m.receiveEarly(now) // its chunks may have outrun the pace
		}
		if flow.StandsIn && now.Sub(stream.remindedAt) > remindStandInAfter {
			s.remindOf(now, stream)
		}
	}
}

// chunksOf lists the chunks that some seats own, in the order in which they send them. A seat that owns nothing
// for the group is a co-owner, whose means are as good as sent with the results.
func (s *step) chunksOf(seats []uint32, group int) (chunks []int) {
	for _, seat := range seats {
		if served := s.ownedBy(int(seat), group); len(served) > 0 {
			chunks = append(chunks, served...)
			continue
		}
		for other := range s.Owners {
			chunks = append(chunks, s.ownedBy(int(seat), other)...)
		}
	}
	s.SortByTurn(chunks)
	return chunks
}
