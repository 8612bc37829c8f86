package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A round that waits on slow uplinks never fills its other links, yet a second download needs all that they can carry.
// So a link that would hold that download up, and was never found full, is probed with filler while the uploads go on.

const (
	probeFor     = 4 * time.Second
	probeEvery   = 5 * time.Minute
	probesAtOnce = 3
)

// isProbed reports whether a link is being overfilled on purpose, or has just been.
func (v *volunteer) isProbed(now time.Time, way way) bool {
	return now.Sub(v.probedAt[way]) < probeFor+commit.RoundTrips
}

// probedLinks begins and ends probes, and returns the links that have one.
func (s *stage) probedLinks(now time.Time) (probed []int) {
	if !s.started() || s.uploadsTake < 2*probeFor {
		return nil
	}
	slowestKnown, fastest := boundless, 0.0
	for _, seat := range s.seats {
		if fastest = max(fastest, seat.up.Proven()); seat.isActive() && seat.down.Found() && !s.isTrickle(seat.down) {
			slowestKnown = min(slowestKnown, seat.down.Rate())
		}
	}
	var waiting []int
	for link, gauge := range s.numbered.gauges[:2*len(s.seats)] {
		seat, way := s.access(link)
		wanted := slowestKnown
		if seat.aggregates() {
			wanted = [2]float64{outbound: fastest / 2, inbound: max(wanted, seat.up.Proven())}[way]
		}
		needed := seat.isActive() && !gauge.Found() && gauge.Proven() < wanted*bandwidth.Headroom &&
			(way == inbound || (seat.aggregates() && seat.State > commit.Uploading))
		switch since := now.Sub(seat.probedAt[way]); {
		case since < probeFor && needed:
			probed = append(probed, link)
		case since < probeFor+2*paceEvery:
			gauge.Relax()
		case since > probeEvery && needed:
			waiting = append(waiting, link)
		}
	}
	slices.SortStableFunc(waiting, func(a, b int) int {
		return cmp.Compare(s.numbered.gauges[a].Proven(), s.numbered.gauges[b].Proven())
	})
	for _, link := range waiting[:max(0, min(len(waiting), probesAtOnce-len(probed)))] {
		seat, way := s.access(link)
		seat.probedAt[way], probed = now, append(probed, link)
		s.numbered.gauges[link].Probe(now)
	}
	return probed
}

// probes fill a link through the flows that it shares with owners, the stronger the more.
func (s *stage) probes(probed []int) (wants []want) {
	for _, link := range probed {
		seat, way := s.access(link)
		for _, f := range s.flowsFrom(seat.index) {
			if other := s.seats[f.to]; f.back != nil && f.back.results > 0 && s.mayOwn(other) {
				through := [2]*flow{outbound: f, inbound: f.back}[way]
				through.filler = true
				wants = append(wants, s.want(through, min(other.up.Sure(), other.down.Sure()), boundless))
			}
		}
	}
	return wants
}
