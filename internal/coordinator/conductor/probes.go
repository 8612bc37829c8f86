package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// A round that waits on slow uplinks never fills its other links, yet a second download needs all that they can carry.
// So a link that may be faster than is known, and would hold that download up, is probed with filler while the uploads go on.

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
	if !s.started() {
		return nil
	}
	usefulUp, usefulDown := s.usefulRates()
	var waiting []int
	for link, gauge := range s.numbered.gauges[:2*len(s.seats)] {
		seat, way := s.access(link)
		needed := s.uploadsTake >= 2*probeFor && seat.isActive() && s.needsProbe(now, seat, way, [2]float64{outbound: usefulUp, inbound: usefulDown}[way])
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

// usefulRates are those beyond which it is not worth knowing more of an owner's uplink, or of any downlink.
func (s *stage) usefulRates() (up, down float64) {
	var limits []float64
	for _, seat := range s.seats {
		if up = max(up, seat.up.Proven()/2); seat.isActive() && seat.down.Found() {
			limits = append(limits, seat.down.Rate())
		}
	}
	if s.repairTakes.Seconds() > s.seconds/4 {
		up = boundless // a late death is dear, so every owner counts
	}
	if len(limits) == 0 {
		return up, boundless
	}
	slices.Sort(limits)
	return up, limits[len(limits)/2] // not the lowest, which may have been found in a bad moment
}

func (s *stage) needsProbe(now time.Time, seat *seat, way way, useful float64) bool {
	const clearly = 0.8
	switch {
	case way == outbound:
		return seat.aggregates() && seat.State() > commit.Uploading && !seat.up.Found() && seat.up.Proven() < useful
	case seat.down.Found():
		return seat.down.Rate() < clearly*useful && !seat.down.WasFull(now)
	case seat.aggregates():
		useful = max(useful, seat.up.Proven())
	}
	return seat.down.Proven() < useful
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
