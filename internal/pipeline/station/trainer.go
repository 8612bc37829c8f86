package station

import (
	"cmp"
	"slices"
	"time"
)

// A trainer is what the station knows of its own, through all steps. It computes one task at a time.
type trainer struct {
	step   uint64    // the latest that it has asked for
	isIdle bool      // it takes no microbatches
	tasks  []*given  // unanswered, in the order in which it got them
	busyAt time.Time // since when it has been at the first of those

	passS   [passes]float64 // as timed
	steadyS float64         // all, over a longer time: a plan should not follow every stumble
	bestS   float64         // the least that it has kept up
	timed   int             // tasks, since its times were last a guess
	// unused counts the steps without a task, and after retryAfter of them it is believed to have recovered.
	unused, retryAfter int

	beats bool          // it says when it is alive
	quiet time.Duration // for which it has said nothing, though it should have
	// The longest of those, and the longest waits for an answer, in recent steps.
	longestQuiet, longestWait time.Duration
}

// passShares are the usual parts of a microbatch's time.
var passShares = [passes]float64{Forward: 1.0 / 3, Backward: 2.0 / 3, Loss: 1.0 / 3}

const (
	// One task counts as at most this many times slower than usual. A trainer that has become slower still shows that with its next,
	// while one that has only hung gains no patience for the step by it.
	mostSlowdown = 10
	// Fewer tasks than this may all be a warm-up.
	leastTimed = 4
)

// meet is for each request. One that is the only one may be another trainer's.
func (t *trainer) meet(isOnly bool) {
	if t.quiet = 0; isOnly {
		t.beats = false
	}
}

func (t *trainer) give(now time.Time, task *given) {
	if len(t.tasks) == 0 {
		t.busyAt = now
	}
	t.tasks, t.unused = append(t.tasks, task), 0
}

func (t *trainer) takeBack(now time.Time, i int, answer Answer) *given {
	task, waited := t.tasks[i], max(0, now.Sub(t.busyAt))
	t.tasks, t.busyAt, t.longestWait = slices.Delete(t.tasks, i, i+1), now, max(t.longestWait, waited)
	t.hear()
	if !answer.IsLeftOut && !answer.IsInputBad { // to give up takes no time
		t.time(task.pass, cmp.Or(answer.Took, waited).Seconds())
	}
	return task
}

func (t *trainer) hear() { t.longestQuiet, t.quiet = max(t.longestQuiet, t.quiet), 0 }

// turn is the opening of a step.
//
// A trainer that is too slow to be given anything would never show that it has recovered. So it is now and then believed to be
// as quick as it has ever been, and ever more rarely. One that has always been slow gains nothing by that.
func (t *trainer) turn() {
	const memory, longestRetry = 0.8, 64
	t.longestQuiet, t.longestWait = time.Duration(memory*float64(t.longestQuiet)), time.Duration(memory*float64(t.longestWait))
	if t.unused++; t.unused <= 2+t.retryAfter || t.timedS() <= 2*t.bestS {
		return
	}
	t.unused, t.retryAfter = 0, min(longestRetry, 2*t.retryAfter+1)
	t.passS, t.steadyS, t.timed = guessPasses(t.bestS), t.bestS, 0
}

// timedS is the time for one microbatch, by the tasks that have ended.
func (t *trainer) timedS() float64 { return t.passS[Forward] + t.passS[Backward] + t.passS[Loss] }

// computeS is the same, but a task that is overdue shows a slowdown before it ends. An update may hold a task up in each step.
func (t *trainer) computeS(now time.Time) float64 {
	const leastGrace = 500 * time.Millisecond
	if len(t.tasks) == 0 {
		return t.timedS()
	}
	overdue := now.Sub(t.busyAt) - max(leastGrace, t.longestWait*3/2)
	return max(t.timedS(), overdue.Seconds()/passShares[t.tasks[0].pass])
}

// time takes a task that has ended.
func (t *trainer) time(pass Pass, tookS float64) {
	const memory, longMemory = 0.5, 0.95
	if usualS := max(t.timedS(), t.steadyS); usualS > 0 && t.timed > 0 {
		tookS = min(tookS, mostSlowdown*usualS*passShares[pass])
	}
	if t.timed == 0 {
		t.passS = guessPasses(tookS / passShares[pass])
	}
	t.passS[pass] = memory*cmp.Or(t.passS[pass], tookS) + (1-memory)*tookS
	if t.timed++; pass != Backward {
		return
	}
	t.steadyS = longMemory*cmp.Or(t.steadyS, t.timedS()) + (1-longMemory)*t.timedS()
	if t.timed >= leastTimed {
		t.bestS = min(cmp.Or(t.bestS, t.steadyS), t.steadyS)
	}
	if t.timed >= longestRecovery && t.timedS() <= 2*t.bestS {
		t.retryAfter = 0
	}
}

// A trainer that has been quick for so many tasks has recovered.
const longestRecovery = 32

func guessPasses(microbatchS float64) [passes]float64 {
	return [passes]float64{Forward: microbatchS * passShares[Forward], Backward: microbatchS * passShares[Backward]}
}

// Trial tells the station how long its trainer took for one microbatch of made-up data. A trainer that
// takes no microbatches took no time.
func (s *Station) Trial(took time.Duration) {
	t := &s.trainer
	t.passS, t.steadyS, t.bestS, t.isIdle, t.timed = guessPasses(took.Seconds()), took.Seconds(), took.Seconds(), took == 0, 0
	if took > 0 {
		t.timed = 1
	}
}

// Alive takes a trainer's word that it is not frozen.
func (s *Station) Alive() {
	s.trainer.beats = true
	s.trainer.hear()
}

// patience is how long the trainer may be quiet. One that is taken for frozen, and was only slow, has twice as long next time.
func (t *trainer) patience() time.Duration {
	const withBeats, without, untimed = 3 * time.Second, 5 * time.Second, time.Minute
	least := withBeats
	if !t.beats && t.timedS() == 0 {
		least = untimed
	} else if !t.beats {
		usualS := max(t.timedS(), t.steadyS) * passShares[Backward]
		least = max(without, time.Duration(mostSlowdown*usualS*float64(time.Second)))
	}
	return max(least, 2*t.longestQuiet)
}

// watchTrainer fails the seats of a trainer that has frozen, so that others repair them.
func (s *Station) watchTrainer(passed time.Duration) {
	t := &s.trainer
	if isAwaited := len(t.tasks) > 0 || (t.beats && slices.ContainsFunc(s.sittings, (*Sitting).serves)); !isAwaited {
		t.quiet = 0
		return
	}
	if t.quiet += passed; t.quiet <= t.patience() {
		return
	}
	t.hear()
	for _, d := range s.sittings {
		if !d.hasRisen {
			d.void(frozen)
		}
	}
}
