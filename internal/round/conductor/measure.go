package conductor

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/slicing"
	"github.com/commonweal/swarmweave/internal/throughput"
)

const (
	// A flow whose socket takes nothing lags at least this much, though no frame arrives to show it.
	stuckLag = 500 * time.Millisecond
	// Lag beyond this that no link explains is the path's, or the connection's.
	pathLag      = 200 * time.Millisecond
	pathPatience = time.Second
	// More connections are tried before a path is believed slow.
	mostExtraLanes  = 2
	forgetPathAfter = time.Minute
	// A link is blamed on the word of this many flows.
	witnesses = 3
	// Uplinks drain their queues in a step's last second, which is this long by the time that they hear of it.
	endingFor = 1500 * time.Millisecond
	// A shorter step is all beginning and end, and steering its uplinks could only ever lower them.
	leastSteeredSeconds = 4
	// Fewer peers at a site than this are better described by their own links.
	leastBehindPort = 3
)

// A port is a link that all of a site's traffic to other sites shares. Its gauges are nil until it is found full.
type port struct{ up, down *throughput.Gauge }

// A pair is the two ends of a path, by ID.
type pair struct{ from, to uint64 }

// A path is a route between two peers that has given trouble.
type path struct {
	extraLanes int
	gauge      *throughput.Gauge
	laggingAt  time.Time // since when
	troubledAt time.Time // the last time
	cutAt      time.Time // since when; zero if it is not cut
}

func (s *stage) path(now time.Time, ends pair) *path {
	if s.paths[ends] == nil {
		s.paths[ends] = &path{}
	}
	s.paths[ends].troubledAt = now
	return s.paths[ends]
}

func (s *stage) pathOrder() []pair {
	return slices.SortedFunc(maps.Keys(s.paths), func(a, b pair) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
}

// planned is the rate at which slices count on a link. A rehearsal may be bold, as a mistake costs nothing.
func (s *stage) planned(g *throughput.Gauge) float64 {
	switch {
	case g == nil:
		return math.Inf(1)
	case s.rehearsing():
		return g.Rate()
	}
	return g.Sure()
}

func (s *stage) pathLimits(place map[uint64]int) map[slicing.Path]float64 {
	limits := map[slicing.Path]float64{}
	for ends, p := range s.paths {
		from, fromActive := place[ends.from]
		to, toActive := place[ends.to]
		switch {
		case !fromActive || !toActive:
		case !p.cutAt.IsZero():
			limits[slicing.Path{From: from, To: to}] = 0
		case p.gauge != nil:
			limits[slicing.Path{From: from, To: to}] = s.planned(p.gauge)
		}
	}
	return limits
}

func (s *seat) hasFreshTraffic(now time.Time) bool {
	return s.isHome() && s.isSeated() && s.traffic != nil && now.Sub(s.trafficAt) < 2*s.stage.reportEvery()
}

// A sighting is one flow as its two ends last reported it.
type sighting struct {
	from, to *seat
	// The two rates differ while the receiver waits for a lost packet, and when it has just got it.
	delivered, received float64
	told                bool // the sender has reported
	lag                 time.Duration
	timed               bool
}

// sightings gathers every flow that was seen lately.
func (s *stage) sightings(now time.Time) []*sighting {
	seen, fresh := newPairs[sighting](len(s.seats)), make([]bool, len(s.seats))
	for i, seat := range s.seats {
		fresh[i] = seat.hasFreshTraffic(now)
	}
	sight := func(from, to *seat) *sighting {
		if f := seen.find(from.index, to.index); f != nil {
			return f
		}
		return seen.add(from.index, to.index, sighting{from: from, to: to, told: fresh[from.index]})
	}
	for i, seat := range s.seats {
		if !fresh[i] {
			continue
		}
		interval := float64(max(1, seat.traffic.IntervalUs)) / 1e6
		for _, n := range seat.traffic.Neighbours {
			if n == nil || int(n.Seat) >= len(s.seats) || s.seats[n.Seat] == seat {
				continue
			}
			other := s.seats[n.Seat]
			if n.RoundTripUs > 0 {
				seat.roundTrip[other.id] = time.Duration(n.RoundTripUs) * time.Microsecond
			}
			in, out := sight(other, seat), sight(seat, other)
			in.received, out.delivered = float64(n.ReceivedBytes)/interval, float64(n.DeliveredBytes)/interval
			if n.LagMs != nil {
				in.lag, in.timed = max(in.lag, time.Duration(*n.LagMs)*time.Millisecond), true
			}
			if n.Stuck && !n.Unheard && !other.isUnheard(now) {
				out.lag, out.timed = max(out.lag, stuckLag), true
			}
		}
	}
	return seen.values
}

// rate is the best figure for what the flow carried.
func (f *sighting) rate() float64 {
	if f.told {
		return f.delivered
	}
	return f.received
}

// measure feeds the gauges with what the peers have reported since the last call.
func (s *stage) measure(now time.Time) {
	links := s.links()
	seen := s.sightings(now)
	carried, unread := make([]float64, len(links.gauges)), make([]float64, len(s.seats))
	timed, delays, room := make([]*sighting, 0, len(seen)), make([]throughput.Delay, 0, len(seen)), make([]int, len(seen)*mostCrossed)
	for i, f := range seen {
		crossed := links.appendCrossed(room[i*mostCrossed:][:0], f.from, f.to)
		for _, link := range crossed {
			carried[link] += f.rate()
		}
		unread[f.to.index] += f.rate() - f.received
		if f.timed && !f.to.pursuit.behind && !f.from.isWaking(now) && !f.to.isWaking(now) {
			timed, delays = append(timed, f), append(delays, throughput.Delay{Links: crossed, Lag: f.lag})
		}
	}
	s.findJams(now, timed, delays)
	queues := throughput.Blame(s.suspects(links, timed, delays), delays)
	timeFetches(seen)
	ending := s.started() && s.restTakes < endingFor
	sample := func(link int, bytes float64, interval time.Duration) throughput.Sample {
		offered := at(s.offered, link)
		if link < 2*len(s.seats) && s.seats[link/2].jammedAt[link%2].Equal(now) {
			offered = max(offered, links.gauges[link].Pace()) // what waits in the sockets is on offer too
		}
		steered := link < 2*len(s.seats) && link == uplink(link/2) && !s.rehearsing() && s.seconds > leastSteeredSeconds
		return throughput.Sample{Bytes: max(0, bytes), Interval: interval, Lag: queues[link], Offered: offered, Uplink: steered, Ending: ending}
	}

	for _, seat := range s.seats {
		if t := &seat.unseen; seat.isHome() && t.IntervalUs > 0 {
			interval := time.Duration(t.IntervalUs) * time.Microsecond
			up := sample(uplink(seat.index), float64(t.DeliveredBytes), interval)
			down := sample(downlink(seat.index), float64(t.ReceivedBytes)+unread[seat.index]*float64(seat.traffic.IntervalUs)/1e6, interval)
			seat.up.Observe(now, up)
			seat.down.Observe(now, down)
			s.log.Debug("measured", "peer", seat.name, "step", s.step, "up", seat.up, "sent", up, "down", seat.down, "got", down)
			t.Reset()
		} else if seat.isHome() && !seat.hasFreshTraffic(now) && !seat.isUnheard(now) {
			// Its own reports are stuck in the same queue. Its neighbours' must do.
			for link, gauge := range [2]*throughput.Gauge{seat.up, seat.down} {
				link += uplink(seat.index)
				gauge.Observe(now, sample(link, carried[link]*paceEvery.Seconds(), paceEvery))
			}
		}
	}
	for link := 2 * len(s.seats); link < len(links.gauges); link++ {
		if gauge := links.gauges[link]; gauge != nil {
			shared := sample(link, carried[link]*paceEvery.Seconds(), paceEvery)
			gauge.Observe(now, shared)
			s.log.Debug("measured", "link", link-2*len(s.seats), "step", s.step, "rate", gauge, "carried", shared)
		}
	}
	s.findPorts(links, queues, carried)
	s.findSlowPaths(now, timed, delays)
}

// findJams notes the access links on which many flows are held up, and yet move. Across a cut nothing moves.
func (s *stage) findJams(now time.Time, timed []*sighting, delays []throughput.Delay) {
	heldUp, moving := make([]int, 2*len(s.seats)), make([]bool, 2*len(s.seats))
	for i, f := range timed {
		for _, link := range delays[i].Links[:2] {
			if delays[i].Lag >= stuckLag {
				heldUp[link]++
				moving[link] = moving[link] || f.rate() > throughput.Least
			}
		}
	}
	for link, flows := range heldUp {
		if flows >= min(2*witnesses, max(witnesses, len(s.seats)/2)) && moving[link] {
			s.seats[link/2].jammedAt[link%2] = now
		}
	}
}

// at reads a figure of the last pace, which may have known fewer links.
func at(byLink []float64, link int) float64 {
	if link < len(byLink) {
		return byLink[link]
	}
	return 0
}

// suspects says which links are asked first about a delay: the fullest, and when every flow lags, ports
// before uplinks before downlinks. A port that was never found full is suspect only while the flows inside
// its site, which share all their other links, do not lag, and the far ends' own links cannot be the cause.
func (s *stage) suspects(links links, timed []*sighting, delays []throughput.Delay) []throughput.Suspect {
	const portFirst, uplinkFirst = 3, 2
	suspects, busy := make([]throughput.Suspect, len(links.gauges)), make([]int, len(links.gauges))
	for _, f := range s.flows {
		if s.left(f) > 0 {
			for _, link := range links.crossed(s.seats[f.from], s.seats[f.to]) {
				busy[link]++
			}
		}
	}
	for link, gauge := range links.gauges {
		suspect := &suspects[link]
		suspect.Witnesses = max(busy[link]/3, min(witnesses, len(s.seats)/2))
		switch suspect.Suspicion = 1 + math.Pow(at(s.loads, link), 2); {
		case gauge == nil:
			suspect.Suspicion = 0
		case link >= len(links.gauges)-len(links.paths):
			suspect.Suspicion, suspect.Witnesses = 0.01, 1
		case link >= 2*len(s.seats):
			suspect.Suspicion *= portFirst
		case link == uplink(link/2):
			suspect.Suspicion *= uplinkFirst
		}
	}
	prompt := map[int]int{}
	for i, f := range timed {
		const promptPerLagging = 7
		if f.from.site == f.to.site && delays[i].Lag > throughput.CrowdedLag {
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

// countAlibis counts, for each shared link, its flows whose two access links both carry some flow promptly, less its
// other flows. Home lines that are all full, and send to one site only, look just like a full port at that site.
func countAlibis(links int, delays []throughput.Delay) []int {
	prompt, surplus := make([]bool, links), make([]int, links)
	for _, d := range delays {
		if d.Lag <= throughput.CrowdedLag {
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

// findPorts starts to gauge a site's port when the site's traffic to others lags and its own does not.
func (s *stage) findPorts(links links, queues []time.Duration, carried []float64) {
	const portLag, samples = 2 * throughput.CrowdedLag, 3
	for site, up := range links.ports {
		for way, link := range [2]int{up, up + 1} {
			key := [2]int{site, way}
			if s.portLagged[key]++; queues[link] <= portLag || links.gauges[link] != nil {
				delete(s.portLagged, key)
			} else if s.portLagged[key] >= samples {
				p := cmp.Or(s.ports[site], &port{})
				*[2]**throughput.Gauge{&p.up, &p.down}[way], s.ports[site] = throughput.Guess(carried[link], 0), p
				s.log.Info("found a shared port", "stage", s.index, "site", site, "uplink", way == 0, "mbit", 8e-6*carried[link])
			}
		}
	}
}

// findSlowPaths looks after the flows that lag on their own: first with more connections, then with a gauge.
func (s *stage) findSlowPaths(now time.Time, seen []*sighting, delays []throughput.Delay) {
	for i, sight := range seen {
		ends := pair{sight.from.id, sight.to.id}
		if delays[i].Lag < pathLag || sight.from.isShaken(now) || sight.to.isShaken(now) {
			if p := s.paths[ends]; p != nil {
				p.laggingAt = time.Time{}
			}
			continue
		}
		p := s.path(now, ends)
		if p.laggingAt = cmp.Or(p.laggingAt, now); now.Sub(p.laggingAt) < pathPatience {
			continue
		}
		p.laggingAt = now
		if p.extraLanes < mostExtraLanes {
			p.extraLanes++
		} else if p.gauge == nil && sight.rate() > 0 {
			p.gauge = throughput.Guess(sight.rate(), 0)
			s.log.Info("found a slow path", "stage", s.index, "step", s.step, "from", sight.from.name, "to", sight.to.name, "mbit", p.gauge)
		}
	}
	maps.DeleteFunc(s.paths, func(_ pair, p *path) bool { return now.Sub(p.troubledAt) > forgetPathAfter })
}

// isWaking reports whether the peer is just back from a hiccup, so that its flows lag by the hiccup's length.
func (v *volunteer) isWaking(now time.Time) bool { return now.Sub(v.wokeAt) < quietAfter }

// isShaken reports whether the peer has lately had trouble that would explain any of its flows'.
func (v *volunteer) isShaken(now time.Time) bool {
	return v.isQuiet(now) || now.Sub(latest(v.backAt, v.up.FellAt(), v.down.FellAt())) < silentAfter
}
