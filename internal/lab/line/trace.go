package line

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"sort"
	"sync"
	"time"
)

const never = time.Duration(math.MaxInt64)

// A Trace is what one host's line does, from time 0 on. The answers depend only on the line, the seed and the host's
// name, never on what was asked before. It may be used concurrently. A nil Trace is that of a steady link.
//
// A line's airtime is how long it would have needed at its full rate for all that it could have carried so far.
// It runs slower than the clock while the rate is low, and stands still in a stall. A queue that is kept in airtime
// needs to know nothing else of either.
type Trace struct {
	line Line

	mu sync.Mutex
	// phases are drawn as far as has been asked. The last is the one that the sources below are in.
	phases                       []phase
	wander, stall, bursts, drift source
	speed                        float64
	stallEnd, burstEnd           time.Duration
}

// A phase is a time in which nothing about the line changes.
type phase struct {
	from, airtime time.Duration
	speed         float64
	losing        bool
	drift         time.Duration
}

// A source is one kind of event, with draws of its own so that the kinds do not disturb each other.
type source struct {
	*rand.Rand
	next time.Duration
}

// wait puts the next event of a Poisson process on the agenda.
func (s *source) wait(meanS float64) { s.next += 1 + seconds(s.ExpFloat64()*meanS) }

// Trace returns the named host's own draws, or nil if nothing about the line changes with time.
func (l Line) Trace(seed uint64, host string) *Trace {
	if l.Wander.EveryS+l.Stall.EveryS+l.Bursts.EveryS+l.Drift.EveryS == 0 {
		return nil
	}
	newSource := func(kind string) source {
		name := fnv.New64a()
		name.Write([]byte(host + " " + kind))
		return source{rand.New(rand.NewPCG(seed, name.Sum64())), never}
	}
	t := &Trace{
		line: l, speed: 1,
		wander: newSource("wander"), stall: newSource("stall"), bursts: newSource("bursts"), drift: newSource("drift"),
	}
	if l.Wander.EveryS > 0 {
		t.wander.next = 0
	}
	if l.Stall.EveryS > 0 {
		t.stall.next = seconds(t.stall.ExpFloat64() * l.Stall.EveryS)
	}
	if l.Bursts.EveryS > 0 {
		t.bursts.next = seconds(t.bursts.ExpFloat64() * l.Bursts.EveryS)
	}
	if l.Drift.EveryS > 0 {
		t.drift.next = -seconds(t.drift.Float64() * l.Drift.EveryS) // so that hosts do not change in step
	}
	t.begin(phase{})
	return t
}

// Airtime is the line's airtime at a moment.
func (t *Trace) Airtime(at time.Duration) time.Duration {
	if t == nil {
		return at
	}
	return t.phaseAt(at).airtimeAt(at)
}

// When is the last moment at which the line's airtime is that given, so it is never inside a stall.
func (t *Trace) When(airtime time.Duration) time.Duration {
	if t == nil {
		return airtime
	}
	p := t.lastBefore(func(p *phase) bool { return p.airtime > airtime })
	if p.speed == 0 {
		return p.from
	}
	return p.from + time.Duration(float64(airtime-p.airtime)/p.speed)
}

// MeanSpeed is the share of its full rate that the line has between two moments.
func (t *Trace) MeanSpeed(from, to time.Duration) float64 {
	if t == nil || to <= from {
		return 1
	}
	return float64(t.Airtime(to)-t.Airtime(from)) / float64(to-from)
}

// Speed is the share of its full rate that the line has at a moment.
func (t *Trace) Speed(at time.Duration) float64 {
	if t == nil {
		return 1
	}
	return t.phaseAt(at).speed
}

// Stall is how much longer the line stands still from a moment on.
func (t *Trace) Stall(at time.Duration) time.Duration {
	if t.Speed(at) > 0 {
		return 0
	}
	return t.When(t.Airtime(at)) - at
}

// Loses reports whether a moment lies in a burst of loss.
func (t *Trace) Loses(at time.Duration) bool { return t != nil && t.phaseAt(at).losing }

// Drift is the extra round trip at a moment.
func (t *Trace) Drift(at time.Duration) time.Duration {
	if t == nil {
		return 0
	}
	return t.phaseAt(at).drift
}

func (p phase) airtimeAt(at time.Duration) time.Duration {
	return p.airtime + time.Duration(float64(at-p.from)*p.speed)
}

func (t *Trace) phaseAt(at time.Duration) phase {
	return t.lastBefore(func(p *phase) bool { return p.from > at })
}

// lastBefore draws phases until one is too late, and returns the last that is not.
func (t *Trace) lastBefore(tooLate func(*phase) bool) phase {
	t.mu.Lock()
	defer t.mu.Unlock()
	for !tooLate(&t.phases[len(t.phases)-1]) {
		t.extend()
	}
	return t.phases[max(0, sort.Search(len(t.phases), func(i int) bool { return tooLate(&t.phases[i]) })-1)]
}

func (t *Trace) extend() {
	last, next := t.phases[len(t.phases)-1], never
	for _, at := range [...]time.Duration{t.wander.next, t.stall.next, t.bursts.next, t.drift.next, t.stallEnd, t.burstEnd} {
		if at > last.from {
			next = min(next, at)
		}
	}
	t.begin(phase{from: next, airtime: last.airtimeAt(next), drift: last.drift})
}

// begin draws the events that are due at the start of a phase, and appends it.
func (t *Trace) begin(p phase) {
	l := &t.line
	if t.wander.next <= p.from {
		t.speed = l.Wander.Least + (1-l.Wander.Least)*t.wander.Float64()
		t.wander.wait(l.Wander.EveryS)
	}
	if t.stall.next <= p.from {
		t.stallEnd = max(t.stallEnd, p.from+seconds(t.stall.Float64()*l.Stall.LongestS))
		t.stall.wait(l.Stall.EveryS)
	}
	if t.bursts.next <= p.from {
		t.burstEnd = p.from + milliseconds(l.Bursts.ForMs)
		t.bursts.wait(l.Bursts.EveryS)
	}
	if t.drift.next <= p.from {
		p.drift = milliseconds(t.drift.Float64() * l.Drift.MostMs)
		t.drift.next += seconds(l.Drift.EveryS)
	}
	if p.from >= t.stallEnd {
		p.speed = t.speed
	}
	p.losing = p.from < t.burstEnd
	t.phases = append(t.phases, p)
}
