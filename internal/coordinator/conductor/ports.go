package conductor

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// Fewer peers at a site than this are better described by their own links.
const leastBehindPort = 3

// A port is a link that all of a site's traffic to other sites shares. Its gauges are nil until it is found full.
type port struct{ up, down *bandwidth.Gauge }

// A portSide is one way of the port that a site may have.
type portSide struct {
	site int
	way  way
}

// findPorts starts to gauge a site's port when the site's traffic to others lags and its own does not.
func (s *stage) findPorts(links links, queues []time.Duration, carried []float64) {
	const portLag, samples = 2 * bandwidth.CrowdedLag, 3
	for site, up := range links.ports {
		for _, way := range [2]way{outbound, inbound} {
			side, link := portSide{site, way}, up+int(way)
			if queues[link] <= portLag || links.gauges[link] != nil {
				delete(s.portLagged, side)
			} else if s.portLagged[side]++; s.portLagged[side] >= samples {
				s.gaugePort(side, carried[link])
			}
		}
	}
}

func (s *stage) gaugePort(side portSide, rate float64) {
	p := cmp.Or(s.ports[side.site], &port{})
	if s.ports[side.site] = p; side.way == outbound {
		p.up = bandwidth.Guess(rate, 0)
	} else {
		p.down = bandwidth.Guess(rate, 0)
	}
	s.log.Info("found a shared port", "stage", s.index, "site", side.site, "uplink", side.way == outbound, "mbit", 8e-6*rate)
}

// neighbourly is filler among the peers behind a port. The round's own flows may all cross the port, and so
// never show what the peers could do for each other.
func (s *stage) neighbourly() (flows []*flow) {
	const partners = 4
	bySite := map[int][]*seat{}
	for _, seat := range s.seats {
		if s.ports[seat.site] != nil && seat.isActive() && seat.aggregates() {
			near := bySite[seat.site]
			for _, other := range near[max(0, len(near)-partners):] {
				for _, f := range [2]flow{{ends: ends{seat.index, other.index}}, {ends: ends{other.index, seat.index}}} {
					if s.flowBetween(f.from, f.to) == nil {
						f.parts, f.filler = 1+s.layout.Chunks()/partners, true
						flows = append(flows, &f)
					}
				}
			}
			bySite[seat.site] = append(near, seat)
		}
	}
	return flows
}
