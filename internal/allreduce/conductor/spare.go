package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// What the round's own flows leave of each link goes to three things: stand-ins, copies for mirrors, and probes.

// A want is what one flow would carry besides its own bytes.
type want struct {
	*flow
	bandwidth.Flow
}

// shareSpare adds to the flows' rates.
func (s *stage) shareSpare(now time.Time, links links, demand []bandwidth.Flow) {
	// The parts of the dead are few and cannot be sent again, so they are copied even on a full link.
	const filled, forTheDead = 0.85, 0.03
	for _, f := range s.flows {
		f.filler, f.standsInFor = false, nil
	}
	probed := s.probedLinks(now)
	wants := slices.Concat(s.standIns(now), s.copies(), s.probes(probed))
	if len(wants) == 0 {
		return
	}
	capacities := links.capacities()
	spare := make([]float64, len(capacities))
	for link, capacity := range capacities {
		if spare[link] = filled * capacity; slices.Contains(probed, link) {
			spare[link] = capacity
		}
	}
	for i, f := range s.flows {
		for _, link := range demand[i].Links {
			spare[link] = max(0, spare[link]-s.usage(f, demand[i].Bytes))
		}
	}
	if slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.gone != nil }) {
		for link, capacity := range capacities {
			spare[link] = max(spare[link], forTheDead*capacity)
		}
	}
	flows := make([]bandwidth.Flow, len(wants))
	for i, w := range wants {
		flows[i] = w.Flow
	}
	for i, rate := range bandwidth.Share(spare, flows) {
		wants[i].rate += rate
		for _, link := range flows[i].Links {
			s.loads[link] += rate / capacities[link]
		}
	}
}

// usage is the part of its rate that a flow will use. Results that wait for slower members' parts use little.
func (s *stage) usage(f *flow, left float64) float64 {
	if f.partsSent < f.parts && left > 0 {
		return f.rate
	}
	return min(f.rate, max(s.bytes(f.resultsReady)/paceEvery.Seconds(), s.left(f)/s.restTakes.Seconds()))
}

func (s *stage) want(f *flow, bytes, most float64) want {
	return want{f, bandwidth.Flow{Links: s.numbered.crossed(s.seats[f.from], s.seats[f.to]), Bytes: bytes, Most: most}}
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
