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

// A probe is when one began, and what its link had been proven to carry then.
type probe struct {
	at   time.Time
	from float64
}

// isDue reports whether another may follow: soon, if this one taught something.
func (p probe) isDue(now time.Time, proven float64) bool {
	const gain = 1.25
	return now.Sub(p.at) > probeEvery || (now.Sub(p.at) > probeFor+commit.RoundTrips && proven > gain*p.from)
}

// isProbed reports whether a link is being overfilled on purpose, or has just been.
func (v *volunteer) isProbed(now time.Time, way way) bool {
	return now.Sub(v.probes[way].at) < probeFor+commit.RoundTrips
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
	usefulUp := fastest / 2
	if s.repairTakes.Seconds() > s.seconds/4 {
		usefulUp = boundless // a late death is dear, so every owner counts
	}
	var waiting []int
	for link, gauge := range s.numbered.gauges[:2*len(s.seats)] {
		seat, way := s.access(link)
		wanted := slowestKnown
		if seat.aggregates() {
			wanted = [2]float64{outbound: usefulUp, inbound: max(wanted, seat.up.Proven())}[way]
		}
		needed := seat.isActive() && !gauge.Found() && gauge.Proven() < wanted*bandwidth.Headroom &&
			(way == inbound || (seat.aggregates() && seat.State > commit.Uploading))
		switch since := now.Sub(seat.probes[way].at); {
		case since < probeFor && needed:
			probed = append(probed, link)
		case since < probeFor+2*paceEvery:
			gauge.Relax()
		case needed && seat.probes[way].isDue(now, gauge.Proven()):
			waiting = append(waiting, link)
		}
	}
	slices.SortStableFunc(waiting, func(a, b int) int {
		return cmp.Compare(s.numbered.gauges[a].Proven(), s.numbered.gauges[b].Proven())
	})
	for _, link := range waiting[:max(0, min(len(waiting), probesAtOnce-len(probed)))] {
		seat, way := s.access(link)
		seat.probes[way], probed = probe{now, s.numbered.gauges[link].Proven()}, append(probed, link)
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
