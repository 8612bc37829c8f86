package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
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
		var delays []bandwidth.Delay
		see := func(from, to *seat, lag time.Duration) {
			timed, delays = append(timed, &sighting{from: from, to: to}), append(delays, bandwidth.Delay{Links: links.crossed(from, to), Lag: lag})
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
		queues := bandwidth.Blame(s.suspects(links, timed, delays), delays)
		if port, line := queues[links.ports[1]+1], queues[uplink(senders[3].index)]; port != c.port || line != lag-c.port {
			t.Errorf("%s: the port is blamed for %v, and the last sender's uplink for %v", name, port, line)
		}
	}
}

// sighted are flows between one seat and a range of others.
type sighted struct {
	from, to, toEnd int
	lag             time.Duration
	rate            float64
	inbound         bool // they run the other way
}

func sight(s *stage, all []sighted) (timed []*sighting, delays []bandwidth.Delay) {
	links := s.links()
	for _, some := range all {
		for _, other := range s.seats[some.to:some.toEnd] {
			f := &sighting{from: s.seats[some.from], to: other, lag: some.lag, received: some.rate}
			if some.inbound {
				f.from, f.to = f.to, f.from
			}
			if i := slices.IndexFunc(timed, func(back *sighting) bool { return back.from == f.to && back.to == f.from }); i >= 0 {
				f.back, timed[i].back = timed[i], f
			}
			timed, delays = append(timed, f), append(delays, bandwidth.Delay{Links: links.crossed(f.from, f.to), Lag: f.lag, Stands: f.stands()})
		}
	}
	return timed, delays
}

const held, crawl, brisk = time.Second, 10 * bandwidth.Least, 1000 * bandwidth.Least

func TestACutDoesNotPassForAJam(t *testing.T) {
	stuck, oneCrawls := sighted{to: 1, toEnd: 7, lag: held}, sighted{to: 7, toEnd: 8, lag: held, rate: crawl}
	for name, c := range map[string]struct {
		flows  []sighted
		jammed bool
	}{
		"all stuck but one, which crawls": {[]sighted{stuck, oneCrawls}, true},
		"all stuck":                       {[]sighted{{to: 1, toEnd: 8, lag: held}}, false},
		"most are prompt":                 {[]sighted{stuck, oneCrawls, {to: 8, toEnd: 16}}, false},
		"most bytes are prompt":           {[]sighted{stuck, oneCrawls, {to: 8, toEnd: 9, rate: brisk}}, false},
		"the crawl is the other end's":    {[]sighted{stuck, oneCrawls, {from: 8, to: 7, toEnd: 8, lag: held, rate: crawl}}, false},
	} {
		s, now := stageOf(16), time.Now()
		timed, delays := sight(s, c.flows)
		if s.findJams(now, s.suspects(s.links(), timed, delays), delays); s.seats[0].jammedAt[outbound].Equal(now) != c.jammed {
			t.Errorf("%s: want a jam: %v", name, c.jammed)
		}
	}
}

func TestACutDoesNotPassForAFallenUplink(t *testing.T) {
	out, in := sighted{to: 1, toEnd: 13, lag: held}, sighted{to: 1, toEnd: 13, lag: held, inbound: true}
	othersArrive := sighted{to: 13, toEnd: 16, rate: brisk, inbound: true}
	for name, c := range map[string]struct {
		flows  []sighted
		blamed bool
	}{
		"one other flow is brisk":        {[]sighted{out, {to: 13, toEnd: 14, rate: brisk}}, false},
		"only a ping is prompt":          {[]sighted{out, {to: 13, toEnd: 14, rate: 100}}, true},
		"they stand both ways":           {[]sighted{out, in, othersArrive}, false},
		"they stand one way":             {[]sighted{out, othersArrive}, true},
		"most bytes trickle":             {[]sighted{{to: 1, toEnd: 15, lag: held, rate: bandwidth.Least}, {to: 15, toEnd: 16, rate: 2 * crawl}}, true},
		"both ways, but they trickle":    {[]sighted{{to: 1, toEnd: 13, lag: held, rate: bandwidth.Least}, in, othersArrive}, true},
		"both ways, and nothing arrives": {[]sighted{out, in}, true},
		"both ways, and the rest crawls": {[]sighted{out, in, othersArrive, {to: 13, toEnd: 16, lag: held, rate: crawl}}, true},
	} {
		s := stageOf(16)
		timed, delays := sight(s, c.flows)
		if queue := bandwidth.Blame(s.suspects(s.links(), timed, delays), delays)[uplink(0)]; (queue > 0) != c.blamed {
			t.Errorf("%s: the uplink is blamed for %v", name, queue)
		}
	}
}
