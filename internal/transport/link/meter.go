package link

import (
	"sync"
	"time"
)

const (
	// Two machines' clocks may run apart by this part of the time that passes.
	clockDrift = 200e-6
	// Bytes that the other end has not acknowledged this long after a round trip are stuck.
	stuckAfter = 450 * time.Millisecond
)

// A meter times the frames that arrive on one lane. The two clocks need not agree: the shortest transit
// ever seen, whatever its value, is taken as the one without queues.
type meter struct {
	mu         sync.Mutex
	shortestUs uint32
	shortestAt time.Time
	lag        time.Duration // the least since the last reading
	timed      bool
	roundTrip  time.Duration

	received, delivered, acks uint64 // at the last reading
	awaited                   uint64 // a count of bytes written, which delivered has yet to reach
	awaitedAt                 time.Time
}

func (m *meter) noteTransit(now time.Time, transitUs uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	drift := time.Duration(float64(now.Sub(m.shortestAt)) * clockDrift)
	lag := time.Duration(int32(transitUs-m.shortestUs))*time.Microsecond - drift
	if lag <= 0 || m.shortestAt.IsZero() {
		m.shortestUs, m.shortestAt, lag = transitUs, now, 0
	}
	if !m.timed || lag < m.lag {
		m.lag, m.timed = lag, true
	}
}

func (m *meter) noteRoundTrip(roundTrip time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.roundTrip == 0 || roundTrip < m.roundTrip {
		m.roundTrip = roundTrip
	}
}

// A Reading is what one neighbour's lanes saw since the last one.
type Reading struct {
	ReceivedBytes, DeliveredBytes, AckBytes uint64
	// Lag is the least time that a frame from the neighbour spent in queues, if Timed.
	Lag   time.Duration
	Timed bool
	// Stuck means that no lane gets its bytes through, and Unheard that none has answered for seconds.
	Stuck, Unheard bool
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
	r := Reading{Stuck: true, Unheard: true} // until some lane is not
	plannedRate := n.wish.PlannedRate / float64(len(n.lanes))
	for _, l := range n.lanes {
		if now.Sub(l.awaitedSince(now)) <= unheardAfter {
			r.Unheard = false
		}
		roundTrip := l.meter.read(now, l.socket, plannedRate, &r)
		if roundTrip > 0 && (n.roundTrip == 0 || roundTrip < n.roundTrip*9/10) {
			n.roundTrip, r.RoundTrip = roundTrip, roundTrip
		}
		if !l.meter.isStuck(now, l.socket) && !l.isBlocked(now) {
			r.Stuck = false
		}
	}
	return r
}

// isBlocked reports whether one write has kept the lane busy for long.
func (l *lane) isBlocked(now time.Time) bool {
	busySince := l.busySince.Load()
	return busySince != 0 && now.Sub(l.mesh.born)-time.Duration(busySince) > stuckAfter
}

// isStuck reports whether bytes that were written a while ago are still not delivered.
func (m *meter) isStuck(now time.Time, s *socket) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.delivered >= m.awaited {
		m.awaited, m.awaitedAt = s.written.Load(), now
	}
	return m.delivered < m.awaited && now.Sub(m.awaitedAt) > m.roundTrip+stuckAfter
}

// read adds the lane's figures to a reading, and returns its round trip.
func (m *meter) read(now time.Time, s *socket, plannedRate float64, r *Reading) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	received := s.received.Load()
	if received > m.received || s.written.Load() > m.delivered {
		info := s.inspect()
		if info.holdsBack(plannedRate) {
			s.congestion.restart(now)
		}
		delivered, acks := max(info.deliveredBytes, m.delivered), max(info.ackBytes, m.acks)
		r.ReceivedBytes += received - m.received
		r.DeliveredBytes += delivered - m.delivered
		r.AckBytes += acks - m.acks
		m.received, m.delivered, m.acks = received, delivered, acks
	}
	if m.timed && (!r.Timed || m.lag < r.Lag) {
		r.Lag, r.Timed = m.lag, true
	}
	m.timed = false
	return m.roundTrip
}
