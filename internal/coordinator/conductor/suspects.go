package conductor

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A link is blamed on the word of this many flows.
const witnesses = 3

// suspects says which links are asked first about a delay: the fullest, and when every flow lags, ports
// before uplinks before downlinks. A port that was never found full is suspect only while the flows inside
// its site, which share all their other links, do not lag, and the far ends' own links cannot be the cause.
func (s *stage) suspects(links links, timed []*sighting, delays []bandwidth.Delay) []bandwidth.Suspect {
	const portFirst, uplinkFirst = 3, 2
	suspects, busy := make([]bandwidth.Suspect, len(links.gauges)), make([]int, len(links.gauges))
	for _, f := range s.flows {
		if s.left(f) > 0 {
			for _, link := range links.crossed(s.seats[f.from], s.seats[f.to]) {
				busy[link]++
			}
		}
	}
	isClear := s.clearLinks(len(suspects), timed, delays)
	for link, gauge := range links.gauges {
		suspect := &suspects[link]
		suspect.Clear = isClear[link]
		suspect.Witnesses = max(busy[link]/3, min(witnesses, len(s.seats)/2))
		switch suspect.Suspicion = 1 + math.Pow(at(s.loads, link), 2); {
		case gauge == nil:
			suspect.Suspicion = 0
		case link >= len(links.gauges)-len(links.paths):
			suspect.Suspicion, suspect.Witnesses = 0.01, 1
		case link >= 2*len(s.seats):
			suspect.Suspicion *= portFirst
		case s.isUplink(link):
			suspect.Suspicion *= uplinkFirst
		}
	}
	prompt := map[int]int{}
	for i, f := range timed {
		const promptPerLagging = 7
		if f.from.site == f.to.site && delays[i].Lag > bandwidth.CrowdedLag {
			prompt[f.from.site] -= promptPerLagging
		} else if f.from.site == f.to.site {
			prompt[f.from.site]++
		}
	}
	alibis := countAlibis(len(links.gauges), delays)
	for site, up := range links.ports {
		for _, link := range [2]int{up, up + 1} {
			if links.gauges[link] == nil && prompt[site] >= witnesses && alibis[link] > 0 && at(s.offered, link) > 0 {
				suspects[link].Suspicion = 2 * portFirst
			}
		}
	}
	return suspects
}

// clearLinks keeps a cut from passing for a link's fall. An owner that waits for parts from across a cut sends little
// but the flows that stand, and they would outvote the rest. A link is clear if most of its bytes are prompt. So is an
// access link whose other direction is, if it has nothing to go by but flows that stand both ways.
func (s *stage) clearLinks(links int, timed []*sighting, delays []bandwidth.Delay) []bool {
	const telling = 16 * bandwidth.Least // pings get through anything
	surplus, mutual := make([]float64, links), make([]int, links)
	for i, f := range timed {
		for _, link := range delays[i].Links {
			if f.lag < bandwidth.SwampedLag {
				surplus[link] += f.rate()
			} else {
				surplus[link] -= f.rate()
			}
			if f.stands() && f.back.stands() {
				mutual[link]++
			} else if f.stands() {
				mutual[link]--
			}
		}
	}
	isClear := make([]bool, links)
	for link := range isClear {
		isClear[link] = surplus[link] > telling
	}
	for seat := range s.seats {
		for _, ways := range [2][2]int{{uplink(seat), downlink(seat)}, {downlink(seat), uplink(seat)}} {
			if link, other := ways[0], ways[1]; surplus[other] > telling && surplus[link] > -bandwidth.Least && mutual[link] > 0 {
				isClear[link] = true
			}
		}
	}
	return isClear
}

// countAlibis counts, for each shared link, its flows whose two access links both carry some flow promptly, less its
// other flows. Home lines that are all full, and send to one site only, look just like a full port at that site.
func countAlibis(links int, delays []bandwidth.Delay) []int {
	prompt, surplus := make([]bool, links), make([]int, links)
	for _, d := range delays {
		if d.Lag <= bandwidth.CrowdedLag {
			prompt[d.Links[0]], prompt[d.Links[1]] = true, true
		}
	}
	for _, d := range delays {
		for _, shared := range d.Links[2:] {
			if prompt[d.Links[0]] && prompt[d.Links[1]] {
				surplus[shared]++
			} else {
				surplus[shared]--
			}
		}
	}
	return surplus
}

// findJams notes the access links on which most flows are held up, and yet move. Across a cut nothing moves,
// and beside it the flows are prompt, unless their other end is jammed.
func (s *stage) findJams(now time.Time, suspects []bandwidth.Suspect, delays []bandwidth.Delay) {
	type tally struct{ heldUp, crawling, prompt int }
	tallies := make([]tally, 2*len(s.seats))
	var crawls [][]int
	for _, d := range delays {
		crawling := d.Lag >= stuckLag && !d.Stands
		if crawling {
			crawls = append(crawls, d.Links[:2])
		}
		for _, link := range d.Links[:2] {
			switch t := &tallies[link]; {
			case crawling:
				t.heldUp, t.crawling = t.heldUp+1, t.crawling+1
			case d.Lag >= stuckLag:
				t.heldUp++
			case d.Lag < bandwidth.SwampedLag:
				t.prompt++
			}
		}
	}
	many := min(2*witnesses, max(witnesses, len(s.seats)/2))
	for _, crossed := range crawls {
		for i, link := range crossed {
			if t, other := tallies[link], tallies[crossed[1-i]]; t.heldUp >= many && t.heldUp > t.prompt && t.crawling >= other.crawling && !suspects[link].Clear {
				seat, way := s.access(link)
				seat.jammedAt[way] = now
			}
		}
	}
}
