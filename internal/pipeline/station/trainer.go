package station

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A trainer is what the station knows of its own, through all steps. It computes one task at a time.
type trainer struct {
	step     uint64 // the latest that it has asked for
	idle     bool   // it takes no microbatches
	repeats  *bool  // see pb.Shift
	sittings int
	tasks    []*given  // unanswered, in the order in which it got them
	busyAt   time.Time // since when it has been at the first of those

	passS   [passes]float64 // as timed
	steadyS float64         // all, over a longer time: a plan should not follow every stumble
	timed   bool            // in this step
	known   bool            // passS is as the trainer has shown it, and no guess
}

// A given is a task that is with the trainer.
type given struct {
	shift      *Shift
	microbatch *microbatch
	pass       Pass
	took       time.Duration // if the shell knows better than the clock

	isLost, isWeightless bool // see Added
}

// turn is the change to another step or plan.
func (t *trainer) turn(course *pb.Course) {
	if !t.timed && !course.Idled && t.step > 0 && t.step < course.Step {
		// A peer that is too slow to be given anything would never show that it has recovered.
		for pass := range passes {
			t.passS[pass] /= 2
		}
		t.known = false
	}
	t.timed = false
}

// timedS is the time for one microbatch, by the tasks that have ended.
func (t *trainer) timedS() float64 { return t.passS[Forward] + t.passS[Backward] + t.passS[Loss] }

// computeS is the same, but a task that is overdue shows a slowdown before it ends.
func (t *trainer) computeS(now time.Time) float64 {
	const grace = 100 * time.Millisecond
	if len(t.tasks) == 0 || t.passS[t.tasks[0].pass] == 0 {
		return t.timedS()
	}
	return t.timedS() * max(1, (now.Sub(t.busyAt)-grace).Seconds()/t.passS[t.tasks[0].pass])
}

// One task counts as at most this many times slower than usual. A trainer that has become slower still shows that with its next,
// while one that has only hung gains no patience for the step by it.
const mostSlowdown = 10

// passShares are the usual parts of a microbatch's time.
var passShares = [passes]float64{Forward: 1.0 / 3, Backward: 2.0 / 3, Loss: 1.0 / 3}

// time takes a task that has ended.
func (t *trainer) time(now time.Time, task *given) {
	const memory, longMemory = 0.5, 0.95
	tookS := cmp.Or(task.took, max(0, now.Sub(t.busyAt))).Seconds()
	if usualS := max(t.timedS(), t.steadyS); usualS > 0 {
		tookS = min(tookS, mostSlowdown*usualS*passShares[task.pass])
	}
	if !t.known {
		t.passS = guessPasses(task.pass, tookS)
	}
	t.passS[task.pass] = memory*cmp.Or(t.passS[task.pass], tookS) + (1-memory)*tookS
	t.timed, t.known, t.busyAt = true, true, now
	if task.pass == Backward {
		t.steadyS = longMemory*cmp.Or(t.steadyS, t.timedS()) + (1-longMemory)*t.timedS()
	}
}

// guessPasses takes the time of one pass for all: a backward one takes twice as long as the others.
func guessPasses(pass Pass, tookS float64) (passS [passes]float64) {
	if pass == Backward {
		tookS /= 2
	}
	passS[Forward], passS[Backward] = tookS, 2*tookS
	return passS
}

// Trial tells the station how long its trainer took for one microbatch of made-up data. A trainer that
// takes no microbatches took no time.
func (s *Station) Trial(took time.Duration) {
	s.trainer.passS, s.trainer.idle = [passes]float64{took.Seconds() / 3, took.Seconds() * 2 / 3}, took == 0
	s.trainer.steadyS, s.trainer.known = took.Seconds(), took > 0
}

// Await says that a trainer waits for the end of the step's microbatches, and takes no more itself.
func (s *Station) Await(now time.Time, step uint64) {
	if step > s.trainer.step && s.trainer.sittings == 0 {
		s.trainer.step, s.trainer.idle = step, true
	}
	shift := s.At(step)
	if shift == nil || step > s.trainer.step {
		return
	}
	// Its tally may be of work that an abort has voided. It will not sit down again, so nobody should wait for that.
	shift.declines = shift.declines || (shift.course.Pipeline.Overlap && !s.trainer.idle && !shift.desk.serves() && !shift.isOver())
	if !shift.asked {
		shift.asked = true
		s.Tick(now)
	}
}
