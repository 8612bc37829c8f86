package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/throughput"
)

// Four owners share a site, and all that four other peers send them lags.
func TestAPortIsNotBlamedForWhatTheSendersUplinksExplain(t *testing.T) {
	const lag = 40 * time.Millisecond
	for name, c := range map[string]struct {
		promptSenders int // they also have a flow to elsewhere, which does not lag
		port          time.Duration
	}{"full home lines": {0, 0}, "one of them on the brink": {1, 0}, "a full port": {4, lag}, "and one full line": {3, lag}} {
		s := stageOf(9)
		owners, senders, elsewhere := s.seats[:4], s.seats[4:8], s.seats[8]
		for _, owner := range owners {
			owner.site = 1
		}
		links := s.links()
		s.offered = slices.Repeat([]float64{1e6}, len(links.gauges))
		var timed []*sighting
		var delays []throughput.Delay
		see := func(from, to *seat, lag time.Duration) {
			timed, delays = append(timed, &sighting{from: from, to: to}), append(delays, throughput.Delay{Links: links.crossed(from, to), Lag: lag})
		}
		for i, owner := range owners {
			see(owner, owners[(i+1)%len(owners)], 0)
			for _, sender := range senders {
				see(sender, owner, lag)
			}
		}
		for _, sender := range senders[:c.promptSenders] {
			see(sender, elsewhere, 0)
		}
		queues := throughput.Blame(s.suspects(links, timed, delays), delays)
		if port, line := queues[links.ports[1]+1], queues[uplink(senders[3].index)]; port != c.port || line != lag-c.port {
			t.Errorf("%s: the port is blamed for %v, and the last sender's uplink for %v", name, port, line)
		}
	}
}

func TestACutDoesNotPassForAJam(t *testing.T) {
	const held, crawl = time.Second, 10 * throughput.Least
	type flows struct {
		from, to, toEnd int
		lag             time.Duration
		rate            float64
	}
	for name, c := range map[string]struct {
		flows  []flows
		jammed bool
	}{
		"all stuck but one, which crawls": {[]flows{{0, 1, 7, held, 0}, {0, 7, 8, held, crawl}}, true},
		"all stuck":                       {[]flows{{0, 1, 8, held, 0}}, false},
		"most are prompt":                 {[]flows{{0, 1, 7, held, 0}, {0, 7, 8, held, crawl}, {0, 8, 16, 0, crawl}}, false},
		"the crawl is the other end's":    {[]flows{{0, 1, 7, held, 0}, {0, 7, 8, held, crawl}, {8, 7, 8, held, crawl}}, false},
	} {
		s, now := stageOf(16), time.Now()
		links := s.links()
		var timed []*sighting
		var delays []throughput.Delay
		for _, f := range c.flows {
			for _, to := range s.seats[f.to:f.toEnd] {
				from := s.seats[f.from]
				timed = append(timed, &sighting{from: from, to: to, received: f.rate})
				delays = append(delays, throughput.Delay{Links: links.crossed(from, to), Lag: f.lag})
			}
		}
		if s.findJams(now, timed, delays); s.seats[0].jammedAt[outbound].Equal(now) != c.jammed {
			t.Errorf("%s: want a jam: %v", name, c.jammed)
		}
	}
}
