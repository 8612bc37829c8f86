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

	speed
	isUntimed bool // the peer has been paused during that task, and perhaps its whole machine

	beats bool          // it says when it is alive
	quiet time.Duration // for which it has said nothing, though it should have
	// The longest of those, and the longest waits for an answer, in recent steps.
	longestQuiet, longestWait time.Duration
}

// meet is for each request. One that is the only one may be another trainer's.
func (t *trainer) meet(isOnly bool) {
	t.quiet = 0
	if isOnly {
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
	if !answer.IsLeftOut && !answer.IsInputBad && !answer.IsForOtherOutput && !t.isUntimed { // to give up takes no time
		t.time(task.pass, cmp.Or(answer.Took, waited).Seconds())
	}
	t.note(answer.IsLeftOut)
	t.isUntimed = false
	return task
}

func (t *trainer) hear() { t.longestQuiet, t.quiet = max(t.longestQuiet, t.quiet), 0 }

// turn is the opening of a step.
func (t *trainer) turn() {
	const memory = 0.8
	t.longestQuiet, t.longestWait = time.Duration(memory*float64(t.longestQuiet)), time.Duration(memory*float64(t.longestWait))
	t.speed.turn()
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
	t.quiet += passed
	if t.quiet <= t.patience() {
		return
	}
	t.hear()
	for _, d := range s.sittings {
		if !d.hasRisen {
			d.void(frozen)
		}
	}
}
