package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// A flow whose socket takes nothing lags at least this much, though no frame arrives to show it.
	stuckLag = 500 * time.Millisecond
	// Uplinks drain their queues in a step's last second, which is this long by the time that they hear of it.
	endingFor = 1500 * time.Millisecond
	// A shorter step is all beginning and end, and steering its uplinks could only ever lower them.
	leastSteeredSeconds = 4
)

func (s *seat) hasFreshTraffic(now time.Time) bool {
	return s.isHome() && s.isSeated() && s.traffic != nil && now.Sub(s.trafficAt) < 2*s.stage.reportEvery()
}

// A sighting is one flow as its two ends last reported it.
type sighting struct {
	from, to *seat
	back     *sighting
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
			in.back, out.back = out, in
			in.received, out.delivered = float64(n.ReceivedBytes)/interval, float64(n.DeliveredBytes)/interval
			if n.LagMs != nil {
				in.lag, in.timed = max(in.lag, time.Duration(*n.LagMs)*time.Millisecond), true
			}
			if n.Stuck && !n.Unheard && !other.IsUnheard(now) {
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

func (f *sighting) stands() bool {
	return f != nil && f.lag >= stuckLag && f.rate() <= bandwidth.Least
}

// measure feeds the gauges with what the peers have reported since the last call.
func (s *stage) measure(now time.Time) {
	links, seen := s.links(), s.sightings(now)
	m := measurement{stage: s, now: now, links: links, carried: make([]float64, len(links.gauges)), unread: make([]float64, len(s.seats))}
	timed, delays, room := make([]*sighting, 0, len(seen)), make([]bandwidth.Delay, 0, len(seen)), make([]int, len(seen)*mostCrossed)
	for i, f := range seen {
		crossed := links.appendCrossed(room[i*mostCrossed:][:0], f.from, f.to)
		for _, link := range crossed {
			m.carried[link] += f.rate()
		}
		m.unread[f.to.index] += f.rate() - f.received
		if f.timed && !f.to.pursuit.behind && !f.from.isWaking(now) && !f.to.isWaking(now) {
			timed, delays = append(timed, f), append(delays, bandwidth.Delay{Links: crossed, Lag: f.lag, Stands: f.stands()})
		}
	}
	suspects := s.suspects(links, timed, delays)
	s.findJams(now, suspects, delays)
	m.queues = bandwidth.Blame(suspects, delays)
	timeFetches(seen)
	for _, seat := range s.seats {
		if seat.isHome() {
			m.observeSeat(seat)
		}
	}
	for link := 2 * len(s.seats); link < len(links.gauges); link++ {
		if links.gauges[link] != nil {
			m.observeFlows(link)
		}
	}
	s.findPorts(links, m.queues, m.carried)
	s.findCutPaths(now)
	s.findSlowPaths(now, timed, delays, m.carried)
}

// A measurement is what the sightings of one moment say about each link.
type measurement struct {
	stage   *stage
	now     time.Time
	links   links
	carried []float64       // by link: the sum of its flows' rates
	queues  []time.Duration // by link: the lag that it is blamed for
	unread  []float64       // by seat: the rate that reached it, and waits there for a lost packet
}

// observeSeat shows the gauges of a peer's own links what it says that they carried.
func (m *measurement) observeSeat(seat *seat) {
	switch t := &seat.unseen; {
	case t.IntervalUs > 0:
		interval := time.Duration(t.IntervalUs) * time.Microsecond
		up := m.sample(uplink(seat.index), float64(t.DeliveredBytes), interval)
		down := m.sample(downlink(seat.index), float64(t.ReceivedBytes)+m.unread[seat.index]*float64(seat.traffic.IntervalUs)/1e6, interval)
		seat.up.Observe(m.now, up)
		seat.down.Observe(m.now, down)
		m.stage.log.Debug("measured", "peer", seat.name, "step", m.stage.step, "up", seat.up, "sent", up, "down", seat.down, "got", down)
		t.Reset()
	case !seat.hasFreshTraffic(m.now) && !seat.IsUnheard(m.now):
		// Its own reports are stuck in the same queue. Its neighbours' must do.
		m.observeFlows(uplink(seat.index))
		m.observeFlows(downlink(seat.index))
	}
}

// observeFlows shows a link's gauge the sum of the flows that cross it.
func (m *measurement) observeFlows(link int) {
	gauge, sample := m.links.gauges[link], m.sample(link, m.carried[link]*paceEvery.Seconds(), paceEvery)
	gauge.Observe(m.now, sample)
	m.stage.log.Debug("measured", "link", link, "step", m.stage.step, "rate", gauge, "carried", sample)
}

func (m *measurement) sample(link int, bytes float64, interval time.Duration) bandwidth.Sample {
	s := m.stage
	offered := at(s.offered, link)
	if seat, way := s.access(link); seat != nil && seat.jammedAt[way].Equal(m.now) {
		offered = max(offered, m.links.gauges[link].Pace()) // what waits in the sockets is on offer too
	}
	return bandwidth.Sample{
		Bytes: max(0, bytes), Interval: interval, Lag: m.queues[link], Offered: offered,
		Uplink: s.isUplink(link) && !s.rehearsing() && s.seconds > leastSteeredSeconds,
		Ending: s.started() && s.restTakes < endingFor,
	}
}
