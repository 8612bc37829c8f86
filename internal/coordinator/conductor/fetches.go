package conductor

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A fetch begins with dials and TCP's slow start, which look just like a slow link. So its rates are believed only
// after this many samples, or 2 s of traffic. A step that waits for it meanwhile loses little.
const fetchSamples = 8

// A fetchTiming is what a fetch has shown of a link. The gauges cannot tell, as a fetch fills the link on purpose.
type fetchTiming struct {
	fastest, whileFull   float64
	samples, fullSamples int
}

// observe takes the rate that the fetcher received, and how much of that was held up on its way.
func (t *fetchTiming) observe(rate, heldUp float64) {
	if rate < 8*bandwidth.Least {
		return // pings and letters, from every neighbour
	}
	t.fastest, t.samples = max(t.fastest, rate), t.samples+1
	if 2*heldUp > rate {
		t.whileFull, t.fullSamples = (3*cmp.Or(t.whileFull, rate)+rate)/4, t.fullSamples+1
	}
}

// got is the fastest that the holders have given, or 0 if it is too soon to say.
func (t *fetchTiming) got() float64 {
	if t.samples < fetchSamples {
		return 0
	}
	return t.fastest
}

// down is what the downlink carries when the fetch fills it, or 0 if it is too soon to say.
func (t *fetchTiming) down() float64 {
	if t.fullSamples < fetchSamples {
		return 0
	}
	return t.whileFull
}

// timeFetches observes the flows to each peer that is behind. The gauges are not shown their lag, or they might blame a holder.
func timeFetches(seen []*sighting) {
	const heldUpLag = 2 * bandwidth.CrowdedLag
	received, heldUp := map[*seat]float64{}, map[*seat]float64{}
	for _, f := range seen {
		if !f.to.pursuit.behind {
			continue
		}
		if received[f.to] += f.received; f.lag > heldUpLag {
			heldUp[f.to] += f.received
		}
	}
	for seat, rate := range received {
		seat.pursuit.fetch.observe(rate, heldUp[seat])
	}
}
