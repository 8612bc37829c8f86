package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// coordinators is the place of all coordinators among the ends of a cut.
const coordinators = mostMachines

// A network is worse than TCP: besides cuts and queues, it has spells in which it mistreats any message.
type network struct {
	cutUntil                       [mostMachines + 1][mostMachines + 1]time.Duration // from, to
	loss, echo, jitter, corruption spell
	ackShare                       float64 // of what a downlink receives: what its uplink spends on acknowledging it
}

// A spell is a time during which something befalls a share of all messages.
type spell struct {
	until time.Duration
	share float64
}

func (w *world) befalls(s spell) bool { return w.now < s.until && w.chance(s.share) }

func (w *world) isCut(from, to int) bool { return w.now < w.cutUntil[from][to] }

// travel has a message arrive after a delay: once, or as the spells have it.
func (w *world) travel(delay time.Duration, arrive func()) (lost bool) {
	const mostJitter = 1500 * time.Millisecond
	if w.befalls(w.loss) {
		return true
	}
	if w.befalls(w.echo) {
		w.after(delay+w.upTo(4*mostJitter), arrive)
	}
	if w.befalls(w.jitter) {
		delay += w.upTo(mostJitter)
	}
	w.after(delay, arrive)
	return false
}

// held is how long a hiccup or a stall of its line keeps the machine's bytes back.
func (m *machine) held() time.Duration { return max(m.up.trace.Stall(m.w.now), m.outUntil-m.w.now) }

// A link is one direction of a machine's access: frames cross it one by one.
type link struct {
	rate      float64
	slowRate  float64
	slowUntil time.Duration
	queue     []crossing
	owed      float64 // bytes of acknowledgements that go before the next frame
	owedAt    time.Duration
	roughness
}

type crossing struct {
	*parcel
	queuedAt time.Duration
	then     func()
}

// A parcel is an encoded frame on its way.
type parcel struct {
	bytes  []byte
	size   int // on a link
	lag    time.Duration
	lane   *lane
	resets int
}

func (p *parcel) isVoid() bool { return p.lane.resets != p.resets }

func (l *link) rateAt(now time.Duration) float64 {
	if now < l.slowUntil {
		return l.slowRate
	}
	return l.rate * l.share(now)
}

// owe adds acknowledgements to an uplink. One that is idle has sent the earlier ones meanwhile.
func (l *link) owe(now time.Duration, bytes float64) {
	if len(l.queue) == 0 {
		l.owed = max(0, l.owed-l.rate*(now-l.owedAt).Seconds())
	}
	l.owed, l.owedAt = l.owed+bytes, now
}

func (m *machine) cross(l *link, p *parcel, then func()) {
	l.owe(m.w.now, 0)
	if l.queue = append(l.queue, crossing{p, m.w.now, then}); len(l.queue) == 1 {
		m.serve(l)
	}
}

func (m *machine) serve(l *link) {
	w, c := m.w, l.queue[0]
	c.lag += w.now + m.held() - c.queuedAt
	takes := m.held() + time.Duration((float64(c.size)+l.owed)/l.rateAt(w.now)*float64(time.Second))
	if l.owed = 0; l == &m.down {
		m.up.owe(w.now, w.ackShare*float64(c.size))
	}
	// A frame that began on a slow link stays slow through any later fault, but not once the faults are over.
	if left := max(0, w.calmAt-w.now-m.held()); w.now < l.slowUntil && takes > m.held()+left {
		takes = m.held() + left + time.Duration((float64(c.size)-left.Seconds()*l.slowRate)/l.rate*float64(time.Second))
	}
	if c.isVoid() {
		takes = 0
	}
	w.after(takes, func() {
		if l.queue = l.queue[1:]; len(l.queue) > 0 {
			m.serve(l)
		}
		c.then()
	})
}

// connects reports whether the two peers could have a connection at all.
func (p *peer) connects(to *peer) bool { return to != nil && (p.open || to.open) }

// transmit sends a frame through the wire's encoding, both access links and the weather between them.
func (p *peer) transmit(id uint64, f wire.Frame) {
	w, to := p.w, p.w.running(id)
	w.judge.sent(p, id, f)
	if f.Kind == wire.Correction {
		w.tally.Corrections++
	}
	if f.Kind == wire.Result && w.chance(0.2) {
		w.strikeAt(sendingResult)
	}
	if !p.connects(to) {
		return
	}
	lane := &p.lanes[to.index]
	sent := &parcel{lane: lane, resets: lane.resets, bytes: append(f.AppendHead(make([]byte, 0, 48+len(f.Payload))), f.Payload...)}
	payload, head := w.sizes(f)
	sent.size = payload + head
	// Microbatches have no checksum but that of TLS, as they are never stored.
	if len(f.Payload) > 0 && !f.Kind.IsPipeline() && w.befalls(w.corruption) {
		sent.bytes[len(sent.bytes)-1-w.IntN(len(f.Payload))] ^= 1 << w.IntN(8)
	}
	lane.inFlight++
	lane.meter.Wrote(p.clock(), sent.size)
	landed := false
	land := func(count *uint64) {
		if !landed {
			landed, *count = true, *count+uint64(sent.size)
			lane.inFlight--
			p.wake()
		}
	}
	arrive := func() {
		to.cross(&to.down, sent, func() {
			if land(&lane.delivered); !to.dead && !sent.isVoid() {
				to.soon(p.roughen(to, sent), func() { to.receive(p, sent) })
			}
		})
	}
	p.cross(&p.up, sent, func() {
		if p.dead || w.isCut(p.index, to.index) {
			to.lanes[p.index].broken = true
			land(&lane.cutBytes)
		} else if w.travel(p.delay+to.delay, arrive) {
			land(&lane.delivered) // and nobody is told
		}
	})
}
