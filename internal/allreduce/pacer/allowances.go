package pacer

import "github.com/commonweal/swarmweave/internal/bandwidth"

// allowances says how much may be put on each link. No member's estimate can make it late: its links are offered
// what the deadline needs, unless they have just been found not to carry that.
func (p *pacing) allowances() []float64 {
	allowances, least := p.ofEach(0), p.leastRates()
	for i, link := range p.Links.All {
		allowances[i] = min(link.Pace, boundless)
		if !link.Full {
			allowances[i] = max(allowances[i], least[i])
		} else if link.Cause == bandwidth.Shared && p.Rehearsing {
			allowances[i] *= eagerPart // its queue would hide what the links behind it can carry
		}
	}
	for seat := range p.Peers {
		allowances[access(seat, Up)] *= p.Peers[seat].Part[Up]
		allowances[access(seat, Down)] *= p.Peers[seat].Part[Down]
		if p.needsQuiet(seat) {
			allowances[access(seat, Down)] *= sliver
		}
	}
	return allowances
}

// leastRates are what the deadline needs of each link. That goes for a shared one too: a stage has only its part of it,
// and so may never fill it enough for a limit that has gone to be tried.
func (p *pacing) leastRates() []float64 {
	rates := p.ofEach(0)
	for seat, way := range p.accesses {
		if p.Peers[seat].Works || p.Peers[seat].Probes[way].isOn(p.now) {
			rates[access(seat, way)] = p.LeastRate(way)
		}
	}
	for i, flow := range p.demand {
		for _, link := range flow.Links[2:] {
			if p.Started && p.Links.All[link].Cause == bandwidth.Shared {
				rates[link] += leastMargin * p.Bytes[i].All / p.Deadline.Seconds()
			}
		}
	}
	return rates
}

// needsQuiet reports whether a member must upload what it has owned, as its downlink has fallen to a trickle. Its handshakes
// and acknowledgements would wait behind any results, and only its upload decides whether it counts.
func (p *pacing) needsQuiet(seat int) bool {
	down := p.Links.of(seat, Down)
	return p.Peers[seat].Lightened && down.Cause == bandwidth.Fallen && down.Likely < p.neededRate(Down)
}
