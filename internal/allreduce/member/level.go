package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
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
	resultBytes := s.Layout.UsualSize()
	pace = pb.ShallowCopy(pace)
	pace.Flows = slices.Clone(pace.Flows)
	for seat, stream := range s.streams {
		if stream == nil || named[seat] || !s.Works(seat) || !s.exchangesWith(stream) {
			continue
		}
		parts, results := s.unsent(stream)
		means := min(results, stream.shared.CountWithout())
		partsBytes := s.lastPartsBytes(stream, parts)
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		rate := float32(pace.Level.Rate(float64(partsBytes+means*resultBytes), float64(max(resultBytes, partsBytes+results*resultBytes))))
		pace.Flows = append(pace.Flows, &pb.Pace_Flow{Seat: uint32(seat), Rate: rate, Ceiling: rate * pace.Level.Boost})
	}
	return pace
}

// lastPartsBytes is the size of the last of a neighbour's parts. They may be coded more finely than the first.
func (s *step) lastPartsBytes(t *stream, last int) int {
	coding := s.Codings[s.me]
	if coding == nil || last == 0 {
		return last * s.member.FrameBytes()
	}
	all := float64(t.theirs.CountWithout() + t.ownCopies.CountWithout())
	return int(all * coding.Sum(1-float64(last)/all, func(bits quantize.Bits) float64 { return float64(s.Layout.In(bits).UsualSize()) }))
}

// exchangesWith reports whether the schedule has anything travel between this peer and a neighbour, either way.
func (s *step) exchangesWith(t *stream) bool {
	return len(t.theirs)+len(t.shared)+len(t.given)+len(t.taken)+len(s.duty[s.GroupOf(t.seat)]) > 0
}
