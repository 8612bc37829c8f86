package station

import (
	"cmp"
	"math"
	"time"
)

const (
	// A trainer's speed is that of about so much of its latest work. The leader moves cells when that falls by a third,
	// which no hiccup should cause.
	memoryS = 3
	// One task counts as at most this many times slower than usual. A trainer that has become slower still shows that with its next,
	// while one that has only hung gains no patience for the step by it.
	mostSlowdown = 10
	// So many tasks of each pass may be a warm-up, and a trainer that has been quick for so many has recovered.
	warmUp, recovery = 2, 16
)

// passShares are the usual parts of a microbatch's time.
var passShares = [passes]float64{Forward: 1.0 / 3, Backward: 2.0 / 3, Loss: 1.0 / 3}

// A speed is how quick a trainer has shown itself to be.
type speed struct {
	passes  [passes]mean
	steadyS float64 // for a microbatch, over a longer time: a plan should not follow every stumble
	bestS   float64 // the least that it has kept up
	// failing is the share of its latest tasks that it has given up, as one does that is out of memory.
	failing float64
	// unused counts the steps without a task, and after retryAfter of them it is believed to have recovered.
	unused, retryAfter int
}

// A mean is that of one pass's tasks, of which the older count less.
type mean struct {
	sumS, count float64
	tasks       int // since it was a guess
}

func (m mean) seconds() float64 { return m.sumS / max(1, m.count) }

// guess takes a microbatch's time until tasks show another.
func (s *speed) guess(microbatchS float64) {
	s.passes = [passes]mean{Forward: {sumS: microbatchS * passShares[Forward]}, Backward: {sumS: microbatchS * passShares[Backward]}}
}

// timedS is the time for one microbatch, by the tasks that have ended.
func (s *speed) timedS() float64 {
	return s.passes[Forward].seconds() + s.passes[Backward].seconds() + s.passes[Loss].seconds()
}

// time takes a task that has ended.
func (s *speed) time(pass Pass, tookS float64) {
	const leastMemory, longMemory = 0.5, 0.95
	if s.timedS() == 0 {
		s.guess(tookS / passShares[pass])
	}
	m := &s.passes[pass]
	tookS = min(tookS, mostSlowdown*max(s.timedS(), s.steadyS)*passShares[pass])
	memory := max(leastMemory, math.Exp(-tookS/(memoryS*passShares[pass])))
	if m.tasks == 0 || (m.tasks <= warmUp && tookS < m.seconds()) {
		memory = 0
	}
	m.sumS, m.count, m.tasks = memory*m.sumS+tookS, memory*m.count+1, m.tasks+1
	if pass != Backward {
		return
	}
	s.steadyS = longMemory*cmp.Or(s.steadyS, s.timedS()) + (1-longMemory)*s.timedS()
	if m.tasks <= warmUp {
		s.steadyS = min(s.steadyS, s.timedS())
	} else {
		s.bestS = min(cmp.Or(s.bestS, s.steadyS), s.steadyS)
	}
	if m.tasks >= recovery && s.timedS() <= 2*s.bestS {
		s.retryAfter = 0
	}
}

// note takes whether a task was given up.
func (s *speed) note(isLeftOut bool) {
	const memory, mostFailing = 0.9, 0.98
	s.failing *= memory
	if isLeftOut {
		s.failing = min(mostFailing, s.failing+1-memory)
	}
}

// turn is the opening of a step.
//
// A trainer that is too slow to be given anything would never show that it has recovered. So it is now and then believed to be
// as quick as it has ever been, and ever more rarely. One that has always been slow gains nothing by that.
func (s *speed) turn() {
	const longestRetry = 64
	s.unused++
	if s.unused <= 2+s.retryAfter || s.timedS() <= 2*s.bestS*(1-s.failing) {
		return
	}
	s.unused, s.retryAfter = 0, min(longestRetry, 2*s.retryAfter+1)
	s.guess(s.bestS)
	s.steadyS, s.failing = s.bestS, s.failing/2
}

// overdueS is 0 unless a task is. An update may hold one up in each step.
func (t *trainer) overdueS(now time.Time) float64 {
	const leastGrace = 500 * time.Millisecond
	if len(t.tasks) == 0 {
		return 0
	}
	return max(0, (now.Sub(t.busyAt)-max(leastGrace, t.longestWait*3/2)).Seconds()-t.passes[t.tasks[0].pass].seconds())
}

// computeS is timedS, but a task that is overdue shows a slowdown before it ends.
func (t *trainer) computeS(now time.Time) float64 {
	const mostExponent = 10
	overdueS := t.overdueS(now)
	switch {
	case overdueS <= 0:
		return t.timedS()
	case t.timedS() == 0:
		return overdueS / passShares[t.tasks[0].pass]
	}
	return t.timedS() * math.Exp(min(mostExponent, overdueS/max(memoryS, t.timedS())))
}

// Trial tells the station how long its trainer took for one microbatch of made-up data. A trainer that
// takes no microbatches took no time.
func (s *Station) Trial(took time.Duration) {
	t := &s.trainer
	t.guess(took.Seconds())
	t.steadyS, t.bestS, t.isIdle = took.Seconds(), took.Seconds(), took == 0
}
