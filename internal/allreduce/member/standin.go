package member

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// StandIn follows what a pace of the current schedule says of stand-ins: whose results this peer is to send
// in their place, and from whom it may take results that they do not own.
func (m *Member) StandIn(now time.Time, pace *pb.Pace) {
	s := m.open()
	if s == nil {
		return
	}
	for _, flow := range pace.Flows {
		if int(flow.Seat) >= len(s.streams) || s.streams[flow.Seat] == nil {
			continue
		}
		stream := s.streams[flow.Seat]
		if stream.standInQueue = nil; len(flow.StandInFor) > 0 && m.Holding() != nil {
			stream.standInQueue, m.stirred = s.chunksOf(flow.StandInFor, s.GroupOf(stream.seat)), true
		}
		if flow.StandsIn && !stream.standsIn {
			stream.standsIn = true
			m.receiveEarly(now) // its chunks may have outrun the pace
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
