package link

import (
	"cmp"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// Two machines' clocks may run apart by this part of the time that passes.
	clockDrift = 200e-6
	// Each frame tells the other end how long its own have queued. If none goes that way for this long, an empty one does.
	echoWithin = 200 * time.Millisecond
	noEcho     = 1<<32 - 1
	// A connection may feel a loss for this long.
	recovery = 2 * time.Second
)

// A baseline turns the transits of a neighbour's frames into lags. The two clocks need not agree: the shortest transit
// ever seen, whatever its value, is taken as the one without queues. All lanes share it, as a new one may never see that.
type baseline struct {
	mu         sync.Mutex
	shortestUs uint32
	shortestAt time.Time
}

// lag takes a frame's transit. A lane's first may be of a neighbour that has restarted, and has another clock.
func (b *baseline) lag(now time.Time, transitUs uint32, first bool) time.Duration {
	const otherClock = 2 * time.Second
	b.mu.Lock()
	defer b.mu.Unlock()
	drift := time.Duration(float64(now.Sub(b.shortestAt)) * clockDrift)
	lag := time.Duration(int32(transitUs-b.shortestUs))*time.Microsecond - drift
	if lag <= 0 || b.shortestAt.IsZero() || (first && lag > otherClock) {
		b.shortestUs, b.shortestAt, lag = transitUs, now, 0
	}
	return lag
}

// A meter times the frames of one lane.
type meter struct {
	mu        sync.Mutex
	baseline  *baseline
	roundTrip time.Duration
	// The least lags: of the frames that came since the last echo, and of those that went since the last reading.
	inbound, outbound least
	inboundSince      time.Time
	blocked           time.Duration // for how long writes have waited since the last reading

	readAt, lostAt                      time.Time
	received, acks, lost, lastDelivered uint64 // at the last reading
}

type least struct {
	lag   time.Duration
	timed bool
}

func (l *least) note(lag time.Duration) {
	if !l.timed || lag < l.lag {
		*l = least{lag, true}
	}
}

// noteHeader takes a frame's transit and its echo, and reports whether the other end has waited too long for its own.
func (m *meter) noteHeader(now time.Time, transitUs, echoUs uint32) (overdue bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	lag, waited := m.baseline.lag(now, transitUs, m.inboundSince.IsZero()), now.Sub(m.inboundSince)
	overdue = m.inbound.timed && waited > echoWithin
	if overdue || !m.inbound.timed {
		m.inbound.timed, m.inboundSince = m.inbound.timed && waited < 2*echoWithin, now
	}
	m.inbound.note(lag)
	m.noteEcho(echoUs)
	return overdue
}

func (m *meter) noteEcho(echoUs uint32) {
	if echoUs != noEcho {
		m.outbound.note(time.Duration(echoUs) * time.Microsecond)
	}
}

// echo returns, once, what the next frame is to tell the other end.
func (m *meter) echo() uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.inbound.timed || time.Since(m.inboundSince) > 2*echoWithin {
		return noEcho
	}
	m.inbound.timed = false
	return uint32(m.inbound.lag.Microseconds())
}

func (m *meter) noteWrite(took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocked += took
}

// noteAnswer takes the header of a frame that has no clock of the other end's in it. Only a pong has a round trip.
func (m *meter) noteAnswer(roundTrip time.Duration, echoUs uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if roundTrip > 0 && (m.roundTrip == 0 || roundTrip < m.roundTrip) {
		m.roundTrip = roundTrip
	}
	m.noteEcho(echoUs)
}

// A Reading is what one neighbour's lanes saw since the last one.
type Reading struct {
	bandwidth.Reading
	ReceivedBytes, AckBytes, LostBytes uint64
	// Lossy means that packets have been lost in the last seconds.
	Lossy bool
	// Lag is the least time that a frame for the neighbour spent in queues, if Timed.
	Lag   time.Duration
	Timed bool
	// Queue is how long packets wait in the network, if bytes were delivered. Unlike Lag, it leaves out the wait for a
	// connection's window or for a lost packet.
	Queue time.Duration
	// Unheard means that no lane has answered for seconds.
	Unheard bool
	// RoundTrip is set when a shorter one has been seen, and when asked for.
	RoundTrip time.Duration
}

// Read returns a reading for each neighbour.
func (m *Mesh) Read(now time.Time, roundTrips bool) map[uint64]Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	readings := make(map[uint64]Reading, len(m.neighbours))
	for id, n := range m.neighbours {
		r := n.read(now)
		if roundTrips {
			r.RoundTrip = n.roundTrip
		}
		readings[id] = r
	}
	return readings
}

func (n *neighbour) read(now time.Time) Reading {
	if len(n.lanes) == 0 {
		return Reading{Unheard: !n.awaitedAt.IsZero() && now.Sub(n.awaitedAt) > abandonedAfter}
	}
	r := Reading{Unheard: true} // until some lane is not
	plannedRate := n.wish.PlannedRate / float64(len(n.lanes))
	for _, l := range n.lanes {
		if now.Sub(l.awaitedSince(now)) <= unheardAfter {
			r.Unheard = false
		}
		roundTrip := l.measure(now, n.roundTrip, plannedRate, &r)
		if roundTrip > 0 && (n.roundTrip == 0 || roundTrip < n.roundTrip*9/10) {
			n.roundTrip, r.RoundTrip = roundTrip, roundTrip
		}
	}
	return r
}

// measure adds the lane's figures to a reading, and returns its round trip.
func (l *lane) measure(now time.Time, shortest time.Duration, plannedRate float64, r *Reading) time.Duration {
	m, s := &l.meter, l.socket
	m.mu.Lock()
	defer m.mu.Unlock()
	received := s.received.Load()
	if busySince := l.busySince.Load(); busySince != 0 {
		m.blocked += now.Sub(l.mesh.born) - time.Duration(busySince)
	}
	if received > m.received || !s.isIdle() {
		info := s.inspect()
		if info.holdsBack(plannedRate) {
			s.congestion.restart(now)
		}
		sent, acks := s.read(now, m.connection(now, s, info, plannedRate)), max(info.ackBytes, m.acks)
		if queue := m.queue(info, shortest); sent.DeliveredBytes > 0 && (r.DeliveredBytes == 0 || queue < r.Queue) {
			r.Queue = queue
		}
		m.lastDelivered = sent.DeliveredBytes
		r.OfferedBytes += sent.OfferedBytes
		r.DeliveredBytes += sent.DeliveredBytes
		r.Waited = max(r.Waited, sent.Waited)
		r.ReceivedBytes += received - m.received
		r.AckBytes += acks - m.acks
		r.LostBytes += max(info.lostBytes, m.lost) - m.lost
		r.Lossy = r.Lossy || now.Sub(m.lostAt) < recovery
		m.received, m.acks, m.lost = received, acks, max(info.lostBytes, m.lost)
	}
	if m.outbound.timed && (!r.Timed || m.outbound.lag < r.Lag) {
		r.Lag, r.Timed = m.outbound.lag, true
	}
	m.outbound.timed, m.blocked, m.readAt = false, 0, now
	return m.roundTrip
}

func (m *meter) connection(now time.Time, s *socket, info kernelInfo, plannedRate float64) bandwidth.Connection {
	c, interval := bandwidth.Connection{RoundTrip: m.roundTrip, DeliveredBytes: info.deliveredBytes}, now.Sub(m.readAt)
	if m.blocked > interval*9/10 {
		c.WantedBytes = uint64(cmp.Or(plannedRate*interval.Seconds(), 2*float64(m.lastDelivered))) // a fetch has no plan
	}
	if info.lostBytes > m.lost {
		m.lostAt = now
	}
	// A window that a full link keeps small has losses or a long queue to show for it.
	if now.Sub(m.lostAt) > recovery && info.lately < info.roundTrip+bandwidth.LongestQueue/4 {
		c.HeldBytes = s.unsent(info)
	}
	return c
}

// queue goes by the other end's word, as far as the round trip bears that out. The round trip alone is slow to change,
// and has the queues on the way back in it.
func (m *meter) queue(info kernelInfo, shortest time.Duration) time.Duration {
	const slack = 20 * time.Millisecond
	both := info.lately - min(info.roundTrip, cmp.Or(shortest, info.roundTrip))
	if !m.outbound.timed {
		return both
	}
	return min(m.outbound.lag, 2*both+slack)
}
