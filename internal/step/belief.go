package step

import (
	"maps"
	"math"
	"slices"
	"time"
)

// A worker's word on its rate knows nothing of a line that has just fallen, of a thin path, or of what else fills its uplink.
// So one that falls behind its stage with a backlog is believed only as far as it shows. See journal/1121-who-ends-first.md.
const (
	// A worker is timed over at least so long, and so many parcels. To be silent is not to be slow, so that ends the timing.
	timedOver, timedParcels, longestTimedSilence = 1200 * time.Millisecond, 3, 2 * time.Second
	// It must be behind the others by so long or by this share of its cells, and this many times slower than was believed.
	behindS, behindShare, slowerBy = 0.5, 0.25, 1.3
	// A limit doubles in this time. That is twice as long whenever the worker proves slow again, and half as long after each calm.
	firstDoubling, lastDoubling, calm = 4 * time.Second, 64 * time.Second, time.Minute
)

// beliefs are by worker. The next leader finds them anew.
type beliefs struct {
	now time.Duration // without the leader's pauses
	of  map[Worker]*belief
}

type belief struct {
	word float64 // as of the last roster
	// limit is what it has shown at limitedAt, or 0.
	limit               float64
	limitedAt, doubling time.Duration

	heardAt time.Duration
	wasBusy bool
	// These are of the reports that are being timed.
	lasted, busy time.Duration
	passed       Flow
}

// An output is what a seat has passed on, as far as is known.
type output struct {
	passed, timed Flow
	outgoing      int
	// promised is the cells that its worker's word makes of the time for which it has had a backlog.
	promised float64
	// These are its latest passes, and that time among them.
	lately, busyS float64
}

// untimed returns what it has passed on since the last call.
func (o *output) untimed() Flow {
	const memory = 32 // passes
	more := Flow{o.passed.Forth - o.timed.Forth, o.passed.Back - o.timed.Back}
	count := float64(o.passed.most() - o.timed.most())
	o.timed, o.lately, o.busyS = o.passed, o.lately*math.Exp(-count/memory)+count, o.busyS*math.Exp(-count/memory)
	return more
}

// most is of the two ways, as either alone may fill a line or a trainer.
func (f Flow) most() int { return max(f.Forth, f.Back) }

// hearOutput goes by the counted cells of a worker that does not count its passes.
func (s *seat) hearOutput(a Account) {
	s.outgoing = a.Outgoing
	s.passed = Flow{max(s.passed.Forth, a.Passed.Forth), max(s.passed.Back, a.Passed.Back, s.counted.CountWithout()-a.Outgoing)}
}

// isBusy reports whether a pass or a parcel waits for the seat's trainer or its links.
func (s *seat) isBusy() bool { return s.outgoing > 0 || (s.queued > 0 && s.left() > 0) }

func (b *belief) rate(now time.Duration) float64 {
	if b.limit == 0 {
		return b.word
	}
	return min(b.word, b.limit*math.Exp2(float64(now-b.limitedAt)/float64(b.doubling)))
}

// apply returns the roster with the rates that are to be believed.
func (l *beliefs) apply(roster [][]Candidate) [][]Candidate {
	believed := make([][]Candidate, len(roster))
	for stage := range roster {
		believed[stage] = slices.Clone(roster[stage])
		for i, c := range roster[stage] {
			if !c.works() {
				continue
			}
			b := l.of[c.Worker]
			if b == nil {
				b = &belief{heardAt: l.now}
				l.of[c.Worker] = b
			}
			b.word = c.Rate
			// A word that has come down to the limit will also be the first to rise again.
			if believed[stage][i].Rate = b.rate(l.now); believed[stage][i].Rate == b.word {
				b.limit = 0
			}
		}
	}
	return believed
}

func (l *beliefs) forgetTheGone() {
	maps.DeleteFunc(l.of, func(_ Worker, b *belief) bool { return l.now-b.heardAt > lastDoubling })
}

// hear times a worker that has just reported, through all its steps. It is at its oldest seat that is busy.
func (l *beliefs) hear(worker Worker, open []*Step) {
	b := l.of[worker]
	if b == nil {
		return
	}
	var in *Step
	var at *seat
	for _, s := range slices.Backward(open) {
		if seat := s.seatOf(worker); seat != nil {
			more := seat.untimed()
			if b.passed = (Flow{b.passed.Forth + more.Forth, b.passed.Back + more.Back}); seat.isBusy() {
				in, at = s, seat
			}
		}
	}
	since, wasBusyThroughout := l.now-b.heardAt, b.wasBusy && at != nil
	b.heardAt, b.wasBusy, b.lasted = l.now, at != nil, b.lasted+since
	switch {
	case since > longestTimedSilence || (b.limit == 0 && !wasBusyThroughout):
		b.timeAnew()
	case wasBusyThroughout:
		b.busy, at.busyS, at.promised = b.busy+since, at.busyS+since.Seconds(), at.promised+b.word*since.Seconds()
	}
	if b.lasted >= timedOver {
		b.revise(l.now, in, at)
	}
}

func (b *belief) timeAnew() { b.lasted, b.busy, b.passed = 0, 0, Flow{} }

// revise lowers the limit of a worker that has been busy throughout, or raises that of one which has done better.
func (b *belief) revise(now time.Duration, in *Step, at *seat) {
	const mostRise = 4
	count := b.passed.most()
	// Half a parcel stands for the one under way.
	shown, rate := (float64(count)+0.5)/max(b.busy, b.lasted/mostRise).Seconds(), b.rate(now)
	switch {
	case at != nil && b.busy == b.lasted && slowerBy*shown < rate:
		if isBehind, kept := in.compare(at, rate); isBehind && slowerBy*shown < kept*rate && kept*rate*b.busy.Seconds() > float64(count+timedParcels) {
			b.lower(now, shown/kept)
		}
	case b.limit > 0 && count >= timedParcels && shown > rate:
		b.limit, b.limitedAt = shown, now
	}
	if count >= timedParcels || b.busy < b.lasted {
		b.timeAnew()
	}
}

func (b *belief) lower(now time.Duration, limit float64) {
	if now-b.limitedAt >= b.doubling/2 { // or else it is the same finding
		b.doubling = min(max(firstDoubling, 2*b.doubling>>((now-b.limitedAt)/calm)), lastDoubling)
	}
	b.limit, b.limitedAt = limit, now
}

// compare says whether a seat is behind the others of its stage. All may be slower than they believe, so it also says how much
// of their word those have kept. Half counts as all, as they may have waited for their links and their trainers in turn.
func (s *Step) compare(own *seat, rate float64) (isBehind bool, kept float64) {
	var owed, back, passed, promised float64
	for _, number := range s.stages[own.stage].seats {
		if other := s.seat(number); other != own && !other.isFenced() {
			its := other.owes.CountWithout()
			owed, back = owed+float64(its), back+float64(min(its, other.passed.Back))
			passed, promised = passed+float64(other.passed.most()), promised+other.promised
		}
	}
	cells := float64(own.owes.CountWithout())
	due := cells
	if owed > 0 {
		due *= back / owed
	}
	return due-float64(own.counted.CountWithout()-own.trapped()) > min(behindS*rate, behindShare*cells), min(1, 2*(passed+1)/(promised+1))
}
