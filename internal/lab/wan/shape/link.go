package shape

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/line"
)

const (
	leastQueuePackets = 4 // so that a very slow link can still hold a small window

	// holdTime bounds how long one train may hold a link. Shorter is truer, longer is cheaper.
	holdTime = 2 * time.Millisecond
)

// Train is a run of packets of one flow that the kernel hands over as one (a GSO super-packet). Each segment has
// its own headers on the wire, and all but the last are full. An ordinary packet is a train of one.
type Train struct {
	HeaderBytes  int // of each segment
	SegmentBytes int // payload of a full segment
	PayloadBytes int // of the whole train
}

// Segments counts the packets in the train.
func (t Train) Segments() int {
	if t.PayloadBytes <= t.SegmentBytes {
		return 1
	}
	return (t.PayloadBytes + t.SegmentBytes - 1) / t.SegmentBytes
}

// WireBytes is the size of all its IP packets.
func (t Train) WireBytes() int { return t.PayloadBytes + t.Segments()*t.HeaderBytes }

func (t Train) first(segments int) Train {
	t.PayloadBytes = min(t.PayloadBytes, segments*t.SegmentBytes)
	return t
}

func (t Train) segmentsWithin(wireBytes int) int {
	if t.WireBytes() <= wireBytes {
		return t.Segments()
	}
	return max(0, wireBytes/(t.HeaderBytes+t.SegmentBytes))
}

// link is a wire with a drop-tail queue in front. The queue is implicit: it is the time until the wire is free.
type link struct {
	mu     sync.Mutex
	mbit   float64       // 0: unlimited
	freeAt time.Duration // in the line's airtime
	booked float64       // the rate by which that was worked out

	// Only an access link may be rough.
	line   line.Line
	trace  *line.Trace
	random *rand.Rand
	lastAt time.Duration // when the latest packet came out
}

func (l *link) setRate(mbit float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mbit = mbit
}

// holdBytes is the size of the largest train that the link should be offered.
func (l *link) holdBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mbit == 0 {
		return math.MaxInt
	}
	return l.bytesIn(holdTime)
}

// carry takes the segments of p that fit, and moves p to the time when the last has crossed. It reports whether
// any did.
func (l *link) carry(p *Packet, mtu int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.mbit == 0 {
		return true
	}
	now := l.trace.Airtime(p.At)
	l.speedUp(now)
	start := max(now, l.freeAt)
	kept := p.segmentsWithin(l.roomBytes(mtu) - l.bytesIn(start-now))
	if kept == 0 {
		return false
	}
	p.Train = p.first(kept)
	l.freeAt = start + time.Duration(float64(p.WireBytes())*8e3/l.mbit)
	crossed := l.freeAt
	if l.line.PolicerKB > 0 {
		crossed = now // a token bucket keeps the same account as a queue, but makes nobody wait
	}
	p.At = max(p.At, l.trace.When(crossed))
	return !l.line.IsRough() || l.roughen(p)
}

// speedUp has a link that has become faster work off its queue at the new rate. Otherwise a queue of a few packets
// would pass for seconds of the fast line's bytes, and the link would drop everything for that long.
func (l *link) speedUp(now time.Duration) {
	if l.mbit > l.booked && l.freeAt > now {
		l.freeAt, l.lastAt = now+time.Duration(float64(l.freeAt-now)*l.booked/l.mbit), 0
	}
	l.booked = l.mbit
}

// roomBytes is the size of the queue, or of the token bucket.
func (l *link) roomBytes(mtu int) int {
	if l.line.PolicerKB > 0 {
		return int(l.line.PolicerKB * 1000)
	}
	roomBytes := max(l.bytesIn(l.line.Buffer()), leastQueuePackets*mtu)
	if l.line.IsRough() {
		return max(roomBytes, line.LeastBufferBytes)
	}
	return roomBytes
}

// roughen loses or delays a packet that has crossed the wire. Delaying it only now leaves the rate alone.
func (l *link) roughen(p *Packet) bool {
	if l.trace.Loses(p.At) {
		return false
	}
	jitter := time.Duration(l.random.ExpFloat64() * l.line.JitterMs * float64(time.Millisecond))
	l.lastAt = max(l.lastAt, p.At+jitter+l.trace.Drift(p.At)/2)
	p.At = l.lastAt
	return true
}

func (l *link) bytesIn(d time.Duration) int { return int(float64(d) * l.mbit / 8e3) }
