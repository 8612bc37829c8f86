package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// spellOut adds to a pace with a level all the flows that it does not name, each at the rate that the level gives it.
func (s *step) spellOut(pace *pb.Pace) *pb.Pace {
	if pace.Level == nil || !s.Works(s.me) {
		return pace
	}
	named := map[int]bool{}
	for _, flow := range pace.Flows {
		named[int(flow.GetSeat())] = true
	}
	partBytes, resultBytes := s.member.FrameBytes(), s.Layout.Size(0)
	pace = pb.ShallowCopy(pace)
	pace.Flows = slices.Clone(pace.Flows)
	for seat, stream := range s.streams {
		if stream == nil || named[seat] || !s.Works(seat) || !s.exchangesWith(stream) {
			continue
		}
		parts, results := s.unsent(stream)
		means := min(results, stream.shared.CountWithout())
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		rate := float32(pace.Level.Rate(float64(parts*partBytes+means*resultBytes), float64(max(resultBytes, parts*partBytes+results*resultBytes))))
		pace.Flows = append(pace.Flows, &pb.Pace_Flow{Seat: uint32(seat), Rate: rate, Ceiling: rate * pace.Level.Boost})
	}
	return pace
}

// exchangesWith reports whether the schedule has anything travel between this peer and a neighbour, either way.
func (s *step) exchangesWith(t *stream) bool {
	return len(t.theirs)+len(t.shared)+len(t.given)+len(t.taken)+len(s.duty[s.GroupOf(t.seat)]) > 0
}
