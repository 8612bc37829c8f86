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
	timedOver, timedParcels, longestTimedSilence = 2 * time.Second, 3, 2 * time.Second
	// It must be behind the others of its stage, by a time or by this share of its cells, unless those are done.
	behindShare = 0.25
	// If this share of a stage have limits, the fault is not its own.
	mostLimited = 0.25
	// A limit doubles in this time. That is twice as long whenever the worker proves slow again, and half as long after each calm.
	firstDoubling, lastDoubling, calm = 4 * time.Second, 64 * time.Second, time.Minute
)

// A proof is what shows that a worker is slow: it is so many times slower than its fellows are, by their words, for so long, and so far behind.
type proof struct {
	times   float64
	lasts   time.Duration
	behindS float64
}

// A full line varies twofold from one second to the next, and to move cells for that only fills it more. So the first limit takes much.
var (
	firstProofs = []proof{{5, timedOver, 0.5}, {2.5, longestProof, 1.5}}
	laterProofs = []proof{{1.3, timedOver, 0.5}}
)

const longestProof = 2500 * time.Millisecond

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
	// isHiccup says that it has only stood still, and for the first time. That limit ends with its backlog.
	isHiccup bool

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
	// isLimited says that its worker has had a limit in the step.
	isLimited bool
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
			seat.isLimited = seat.isLimited || b.limit > 0
			if b.passed = (Flow{b.passed.Forth + more.Forth, b.passed.Back + more.Back}); seat.isBusy() {
				in, at = s, seat
			}
		}
	}
	if b.isHiccup && at == nil {
		b.limit, b.isHiccup = 0, false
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
		l.revise(b, in, at)
	}
}

func (b *belief) timeAnew() { b.lasted, b.busy, b.passed = 0, 0, Flow{} }

// revise lowers the limit of a worker that has been busy throughout, or raises that of one which has done better.
func (l *beliefs) revise(b *belief, in *Step, at *seat) {
	const mostRise = 4
	now, count := l.now, b.passed.most()
	// Half a parcel stands for the one under way.
	shown, rate := (float64(count)+0.5)/max(b.busy, b.lasted/mostRise).Seconds(), b.rate(now)
	proofs := firstProofs
	if b.limit > 0 {
		proofs = laterProofs
	}
	switch {
	case at != nil && b.busy == b.lasted && proofs[len(proofs)-1].times*shown < rate:
		lag, kept, areDone := in.compare(at)
		holds := func(p proof) bool {
			isBehind := areDone || lag > min(p.behindS*rate, behindShare*float64(at.owes.CountWithout()))
			return isBehind && p.times*shown < kept*rate && b.lasted >= p.lasts
		}
		isShort := kept*rate*b.busy.Seconds() > float64(count+timedParcels)
		if isShort && slices.ContainsFunc(proofs, holds) && (b.limit > 0 || !l.areManyLimited(in, at.stage)) {
			b.lower(now, shown/kept)
			b.isHiccup = count == 0 && b.doubling == firstDoubling
		}
	case b.limit > 0 && count >= timedParcels && shown > rate:
		b.limit, b.limitedAt = shown, now
	}
	if b.busy < b.lasted || (count >= timedParcels && (b.limit > 0 || b.lasted >= longestProof)) {
		b.timeAnew()
	}
}

func (l *beliefs) areManyLimited(s *Step, stage int) bool {
	limited := 0
	for _, number := range s.stages[stage].seats {
		if b := l.of[s.seat(number).Worker]; b != nil && b.limit > 0 {
			limited++
		}
	}
	// One may be the neighbour of the slow one, whose parcels it holds.
	return limited > 1 && float64(limited) >= mostLimited*float64(len(s.stages[stage].seats))
}

func (b *belief) lower(now time.Duration, limit float64) {
	if now-b.limitedAt >= b.doubling/2 { // or else it is the same finding
		b.doubling = min(max(firstDoubling, 2*b.doubling>>((now-b.limitedAt)/calm)), lastDoubling)
	}
	b.limit, b.limitedAt = limit, now
}

// compare says by how many cells a seat is behind the others of its stage. All may be slower than they believe, so it also says
// how much of their word those have kept.
func (s *Step) compare(own *seat) (lag, kept float64, areDone bool) {
	var owed, back, passed, promised float64
	for _, number := range s.stages[own.stage].seats {
		if other := s.seat(number); other != own && !other.isFenced() {
			its := other.owes.CountWithout()
			owed, back = owed+float64(its), back+float64(min(its, other.passed.Back))
			passed, promised = passed+float64(other.passed.most()), promised+other.promised
		}
	}
	due := float64(own.owes.CountWithout())
	if owed > 0 {
		due *= back / owed
	}
	return due - float64(own.counted.CountWithout()-own.trapped()), min(1, (passed+1)/(promised+1)), owed > 0 && back == owed
}
