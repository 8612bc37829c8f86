package conductor

import (
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

type way = pacer.Way

const outbound, inbound = pacer.Up, pacer.Down

func (s *stage) access(seat *seat, way way) bandwidth.Link {
	if way == outbound {
		return s.up(seat)
	}
	return s.down(seat)
}

// links are the estimator's, with what other rounds and fetches put on them.
func (s *stage) links() pacer.Links {
	ids := each(s.peers, func(seat *seat) uint64 { return seat.id })
	l := pacer.LinksOf(s.estimator, ids, s.cutsAreRipe)
	for i, seat := range s.peers {
		busy := s.burdenElsewhere(seat, true)
		if seat.returning && !s.started() {
			busy[inbound] += float64(s.layout.In(quantize.Bits(s.last.GetResultBits())).Bytes()) // it fetches the last result
		}
		l.Busy = append(l.Busy, busy[outbound]/l.Rates[forecast.Uplink(i)], busy[inbound]/l.Rates[forecast.Downlink(i)])
		if len(s.slices) > 0 {
			l.RoundTrip = max(l.RoundTrip, seat.roundTrip[s.peers[s.slices[0].Owner].id].Seconds())
		}
	}
	return l
}
