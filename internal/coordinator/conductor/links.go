package conductor

import (
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A way is one direction of an access link.
type way int

const (
	outbound way = iota
	inbound
)

// links are all that can hold a stage's flows up, as the planner and the pacer both number them.
type links struct {
	forecast.Network
	all []bandwidth.Link
}

func (l *links) up(seat int) bandwidth.Link   { return l.all[forecast.Uplink(seat)] }
func (l *links) down(seat int) bandwidth.Link { return l.all[forecast.Downlink(seat)] }

func (l *links) add(links ...bandwidth.Link) (first int) {
	for _, link := range links {
		l.Rates, l.all = append(l.Rates, link.Likely), append(l.all, link)
	}
	return len(l.all) - len(links)
}

func (s *stage) links() links {
	l := links{Network: forecast.Network{Shared: make([]int, len(s.peers)), Paths: map[forecast.Path]int{}}}
	l.all, l.Rates = make([]bandwidth.Link, 0, 2*len(s.peers)), make([]float64, 0, 2*len(s.peers))
	for i, seat := range s.peers {
		l.add(s.up(seat), s.down(seat))
		busy := s.burdenElsewhere(seat, true)
		if seat.returning && !s.started() {
			busy[inbound] += float64(s.layout.In(quantize.Bits(s.last.GetResultBits())).Bytes()) // it fetches the last result
		}
		l.Busy = append(l.Busy, busy[outbound]/l.up(i).Likely, busy[inbound]/l.down(i).Likely)
	}
	shared := map[int]int{}
	for i, seat := range s.peers {
		if shared[s.port(seat)] == 0 {
			if up, down, ok := s.sharedLink(seat); ok {
				shared[s.port(seat)] = l.add(up, down)
			}
		}
		l.Shared[i] = shared[s.port(seat)]
		for id, path := range s.paths(seat) {
			if to := s.seatOf[id]; to != nil && (path.Likely > 0 || s.cutsAreRipe) {
				l.Paths[forecast.Path{From: i, To: to.index}] = l.add(path)
			}
		}
		if len(s.slices) > 0 {
			l.RoundTrip = max(l.RoundTrip, seat.roundTrip[s.peers[s.slices[0].Owner].id].Seconds())
		}
	}
	return l
}
