package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

// A trainer says that it is alive three times in this.
const stuckAfter = 3 * time.Second

// A trainer is what the station knows of its own, through all steps. It computes one task at a time.
type trainer struct {
	step   uint64    // the latest that it has asked for
	isIdle bool      // it takes no microbatches
	tasks  []*given  // unanswered, in the order in which it got them
	moves  uint64    // as in step.Pulse
	busyAt time.Time // since when it has been at the first of those

	speed
	isUntimed bool // the peer has been paused during that task, and perhaps its whole machine

	beats bool          // it says when it is alive
	quiet time.Duration // for which it has said nothing, though it should have
	// stuck is for how long it has had a task or a sum to hand in, and has got no further.
	stuck       time.Duration
	longestWait time.Duration // for an answer, in recent steps
	askedIn     uint64        // the step that was undecided at its last request
}

// meet is for each request. One that is the only one may be another trainer's.
func (t *trainer) meet(undecided uint64, isOnly bool) {
	t.quiet, t.askedIn = 0, undecided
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
	t.quiet, t.stuck = 0, 0
	t.moves++
	if !answer.IsLeftOut && !answer.IsInputBad && !answer.IsForOtherOutput && !t.isUntimed { // to give up takes no time
		t.time(task.pass, cmp.Or(answer.Took, waited).Seconds())
	}
	t.note(answer.IsLeftOut)
	t.isUntimed = false
	return task
}

// turn is the opening of a step.
func (t *trainer) turn() {
	const memory = 0.8
	t.longestWait = time.Duration(memory * float64(t.longestWait))
	t.speed.turn()
}

// Alive takes a trainer's word that it is not frozen.
func (s *Station) Alive() { s.trainer.beats, s.trainer.quiet = true, 0 }

// Attend takes any request of the trainer as a sign of life.
func (s *Station) Attend() { s.trainer.quiet = 0 }

// isTrainerBusy reports whether it has a task, or a sum to hand in. A void request ends as soon as its last tasks are answered.
func (s *Station) isTrainerBusy() bool {
	return len(s.trainer.tasks) > 0 || slices.ContainsFunc(s.sittings, func(d *Sitting) bool { return d.cut != nil || (d.fault != "" && !d.hasRisen) })
}

// timeTrainer only measures. The leader knows whether anybody else could do the work sooner.
func (s *Station) timeTrainer(passed time.Duration) {
	t, isBusy := &s.trainer, s.isTrainerBusy()
	// A request may end without a word from its trainer, which is then as frozen as before.
	shouldBeat := t.quiet > stuckAfter || slices.ContainsFunc(s.sittings, func(d *Sitting) bool { return !d.hasRisen })
	t.quiet, t.stuck = t.quiet+passed, t.stuck+passed
	if !t.beats || !shouldBeat {
		t.quiet = 0
	}
	if !isBusy { // chunks that cross beside a task would hide a trainer that hangs
		t.stuck, t.moves = 0, t.moves+s.chunks
	}
	s.chunks = 0
}

func (s *Station) pulse() step.Pulse {
	t := &s.trainer
	return step.Pulse{Moves: t.moves + s.HandedIn.Load(), IsBusy: s.isTrainerBusy(), IsBetween: s.member.IsPast(t.askedIn), Quiet: t.quiet}
}

// TrainerStuck is for how long the trainer has been silent amid a request, or else has got no further with its tasks.
// It is 0 for a mere moment of that.
func (s *Station) TrainerStuck() (stuck time.Duration, isSilent bool) {
	switch t := &s.trainer; {
	case t.quiet > stuckAfter:
		return t.quiet, true
	case t.stuck > stuckAfter:
		return t.stuck, false
	}
	return 0, false
}

// isDeserted reports whether the leader should count on the trainer no more: it is stuck, and has no seat that could be waited for.
// That ends with its next word. A long task is no such sign to a step that it has yet to work on.
func (d *Sitting) isDeserted() bool {
	stuck, isSilent := d.station.TrainerStuck()
	return stuck > 0 && d.station.At(d.step).GetSeat() == 0 && (isSilent || d.seat != 0)
}

// undecided is the oldest step that is, as far as the peer knows.
func (s *Station) undecided() (number uint64) {
	if schedule := s.member.Schedule(); schedule != nil {
		number = schedule.Step
	}
	if s.member.IsPast(number) {
		number++
	}
	return number
}
