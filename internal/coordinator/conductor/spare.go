package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// What the round does not need of each link goes to three things: stand-ins, copies for mirrors, and probes.

// A want is what one flow would carry besides its own bytes, and the rate that it is given for that.
type want struct {
	*flow
	bandwidth.Flow
	given float64
}

// shareSpare divides the room that the links have left.
func (s *stage) shareSpare(now time.Time, links links, demand []bandwidth.Flow) []want {
	// The parts of the dead are few and cannot be sent again, so they are copied even on a full link.
	const filled, forTheDead = 0.8, 0.03
	for _, f := range s.flows {
		f.filler, f.standsInFor = false, nil
	}
	probed := s.probedLinks(now)
	wants := slices.Concat(s.standIns(now), s.copies(), s.probes(probed))
	if len(wants) == 0 {
		return nil
	}
	needed := make([]float64, len(links.gauges))
	for i, f := range s.flows {
		for _, link := range demand[i].Links {
			needed[link] += s.need(f, demand[i].Bytes)
		}
	}
	anyDead := slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.gone != nil })
	spare := links.capacities()
	for link, capacity := range spare {
		if !slices.Contains(probed, link) {
			spare[link] *= filled
		}
		if spare[link] = max(0, spare[link]-needed[link]); anyDead {
			spare[link] = max(spare[link], forTheDead*capacity)
		}
	}
	flows := make([]bandwidth.Flow, len(wants))
	for i, w := range wants {
		flows[i] = w.Flow
	}
	for i, rate := range bandwidth.Share(spare, flows) {
		wants[i].given = rate
	}
	return wants
}

// need is the rate that a flow must have for itself. Parts come before any copy, but results may end with the round.
func (s *stage) need(f *flow, left float64) float64 {
	if f.partsSent < f.parts && left > 0 {
		return max(f.ownRate, left/s.restTakes.Seconds())
	}
	return left / s.restTakes.Seconds()
}

func (s *stage) want(f *flow, bytes, most float64) want {
	return want{flow: f, Flow: bandwidth.Flow{Links: s.numbered.crossed(s.seats[f.from], s.seats[f.to]), Bytes: bytes, Most: most}}
}

// copies are sent within about a second of their parts' arrival.
func (s *stage) copies() (wants []want) {
	for _, f := range s.flows {
		if f.copies > 0 && s.seats[f.from].isActive() && !s.round.IsSettled() {
			wants = append(wants, s.want(f, s.bytes(f.copies), s.bytes(f.copies)/time.Second.Seconds()))
		}
	}
	return wants
}
