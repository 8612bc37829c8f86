package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Pass is a kind of task.
type Pass int

// The passes. Only the first stage of a ring has the last: it takes the last stage's output, and gives its gradient.
const (
	Forward Pass = iota
	Backward
	Loss
	passes
)

// A Task is one pass for the trainer.
type Task struct {
	Pass          Pass
	Plan          uint64
	Stage, Stages int
	Ring          bool
	Microbatch    uint64
	// Input is the activation, or the gradient of this stage's output. The first and last stages make their own.
	Input []byte
	// MostSize is the size above which the input is wild, or 0.
	MostSize float32
	// Forget lists microbatches that the trainer took forward, and whose backward pass will never come.
	Forget []uint64
}

// A Tally is what came of a trainer's step.
type Tally struct {
	// Finished counts the backward passes, and so is the weight to hand in.
	Finished int
	// Lost lists the microbatches that came here and will not count here.
	Lost []uint64
	// Early says that the rest of the stage may still compute.
	Early bool
}

// A desk is the station's dealings with its trainer, which does one task at a time.
type desk struct {
	step uint64 // the latest that a trainer has asked for
	idle bool   // the trainer takes no microbatches
	sitting

	passS   [passes]float64 // as timed
	steadyS float64         // all, over a longer time: a plan should not follow every stumble
	timed   bool            // in this step
	known   bool            // passS is as the trainer has shown it, and no guess
}

// A sitting is one trainer's work on one step. Its gradient goes with it.
type sitting struct {
	seated    bool
	stage     uint32
	hasState  bool // it has that stage's weights, and can serve no other
	worked    bool // it has had a task
	void      bool // another plan has taken over its step
	current   *microbatch
	pass      Pass
	begunAt   time.Time
	stoodS    float64 // the longest of its tasks that took far longer than usual
	forgotten []uint64
	tally     Tally
}

func (d *desk) serves(course *pb.Course) bool {
	return d.seated && d.step == course.Step && !d.void
}

func (d *desk) forget(number uint64) {
	if d.seated {
		d.forgotten = append(d.forgotten, number)
	}
}

func (d *desk) lose(number uint64) {
	if d.seated && d.worked {
		d.tally.Lost = append(d.tally.Lost, number)
	}
}

// turn is the change to another step or plan.
func (d *desk) turn(course *pb.Course) {
	d.void = d.void || (d.seated && d.step == course.Step && (d.worked || (d.hasState && d.stage != course.Stage)))
	if !d.timed && !course.Idled && d.step > 0 && d.step < course.Step {
		// A peer that is too slow to be given anything would never show that it has recovered.
		for pass := range passes {
			d.passS[pass] /= 2
		}
		d.known = false
	}
	d.timed = false
}

// timedS is the time for one microbatch, by the tasks that have ended.
func (d *desk) timedS() float64 { return d.passS[Forward] + d.passS[Backward] + d.passS[Loss] }

// computeS is the same, but a task that is overdue shows a slowdown before it ends.
func (d *desk) computeS(now time.Time) float64 {
	const grace = 100 * time.Millisecond
	total := d.timedS()
	if usualS := d.passS[d.pass]; d.current != nil && usualS > 0 {
		total *= max(1, (now.Sub(d.begunAt)-grace).Seconds()/usualS)
	}
	return total
}

// noteStandstill is for a task that ends, or is given up.
func (d *desk) noteStandstill(now time.Time) {
	const unusual = 4
	if tookS := now.Sub(d.begunAt).Seconds(); d.current != nil && tookS > unusual*d.passS[d.pass] {
		d.stoodS = max(d.stoodS, tookS)
	}
}

// finish times and counts the current task, and returns its microbatch.
func (d *desk) finish(now time.Time) *microbatch {
	const memory, longMemory = 0.5, 0.95
	d.noteStandstill(now)
	m, tookS := d.current, now.Sub(d.begunAt).Seconds()
	if !d.known {
		d.passS = guessPasses(d.pass, tookS)
	}
	d.passS[d.pass] = memory*cmp.Or(d.passS[d.pass], tookS) + (1-memory)*tookS
	d.timed, d.known, d.current = true, true, nil
	if d.pass == Backward {
		d.steadyS = longMemory*cmp.Or(d.steadyS, d.computeS(now)) + (1-longMemory)*d.computeS(now)
		d.tally.Finished++
		d.tally.Lost = slices.DeleteFunc(d.tally.Lost, func(number uint64) bool { return number == m.number })
	}
	return m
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
	s.desk.passS, s.desk.idle = [passes]float64{took.Seconds() / 3, took.Seconds() * 2 / 3}, took == 0
	s.desk.steadyS, s.desk.known = took.Seconds(), took > 0
}

// Await says that a trainer waits for the end of the step's microbatches, and takes no more itself.
func (s *Station) Await(now time.Time, step uint64) {
	if step > s.desk.step && !s.desk.seated {
		s.desk.step, s.desk.idle = step, true
		s.Tick(now)
	}
}

// Sit gives the station a trainer for the step and stage of its course. It reports false if there is one already.
// A trainer without a state learns its stage from its tasks, so until the first a new plan may still move it.
func (s *Station) Sit(now time.Time, hasState bool) bool {
	if s.desk.seated {
		return false
	}
	s.desk.step, s.desk.idle, s.desk.sitting = s.course.Step, false, sitting{seated: true, stage: s.course.Stage, hasState: hasState}
	s.Tick(now)
	return true
}

// Show has the shift's reports carry the sketch of the state with which the trainer has sat down. It may be nil.
// Its tasks wait until the conductor has that, or no step could tell that they were done on wrong weights.
func (s *Station) Show(sketch *pb.Sketch) {
	s.sketch, s.showings, s.cleared = sketch, s.showings+1, false
}

// IsCleared reports whether the conductor has the sketch that was last shown, if any.
func (s *Station) IsCleared() bool { return s.sketch == nil || s.cleared }

func (s *Station) showing() uint64 { return s.life + s.showings }

// IsVoid reports whether another plan has taken over the trainer's step, so that its gradient must not count.
func (s *Station) IsVoid() bool { return s.desk.void }

// HasTask reports whether Task may have anything, or the trainer may rise early.
func (s *Station) HasTask() bool {
	return s.desk.current == nil && (s.early || slices.ContainsFunc(s.held, (*microbatch).needsTrainer))
}

// Rise ends the trainer's sitting. What it had begun is gone with it.
func (s *Station) Rise() Tally {
	if s.desk.worked && s.desk.serves(s.course) && !s.IsOver(s.desk.step) {
		s.lostAt = s.id
	}
	for _, m := range slices.Clone(s.held) {
		switch {
		case m.phase == forward || m.phase == returning:
		case m.phase == unrouted || (m.phase == leaving && !m.parcel.exposed):
			s.handBack(m)
		default:
			s.lose(m)
		}
	}
	tally := s.desk.tally
	tally.Early = s.early && !s.closed
	s.desk.sitting = sitting{}
	return tally
}

// Task returns the trainer's next task, or nil if it is busy or there is none.
func (s *Station) Task(now time.Time) *Task {
	d := &s.desk
	if s.course == nil || !d.serves(s.course) || d.current != nil || s.early || !s.IsCleared() {
		return nil
	}
	for _, m := range s.held {
		if m.needsTrainer() && (d.current == nil || s.rank(m) < s.rank(d.current)) {
			d.current = m
		}
	}
	m := d.current
	if m == nil {
		return nil
	}
	task := &Task{
		Pass: m.pass(), Plan: s.course.Plan, Stage: int(s.course.Stage), Stages: int(s.course.Stages),
		Ring: s.course.Pipeline.Ring, Microbatch: m.number, Input: m.data, Forget: d.forgotten,
	}
	task.MostSize = s.mostSize(task.Pass)
	d.worked, d.pass, d.begunAt, d.forgotten = true, task.Pass, now, nil
	return task
}

// rank puts first what turns a microbatch round.
func (s *Station) rank(m *microbatch) int {
	if m.again || (s.isLast() && m.phase == backward) {
		return -1
	}
	return m.priority()
}

// Measured takes the size that the trainer has found the task's input to have, or 0. It comes before Done.
func (s *Station) Measured(size float64) {
	if m := s.desk.current; m != nil && m.sighting != nil && len(m.data) > 0 {
		guard.Sight(m.sighting, size)
		most := float64(s.mostSize(s.desk.pass))
		s.refused = s.refused || (most > 0 && size > most)
	}
}

func (s *Station) mostSize(pass Pass) float32 {
	if pass == Backward {
		return s.course.MostBackward
	}
	return s.course.MostForward
}

// Done takes the output of the task, and keeps it.
func (s *Station) Done(now time.Time, output []byte) {
	m := s.desk.finish(now)
	switch {
	case !slices.Contains(s.held, m):
	case s.desk.pass != Forward:
		m.phase, m.data, m.parcel = returning, output, parcel{}
		if m.from == nil {
			s.release(m)
		}
	case s.isLast():
		m.phase, m.data = backward, nil
	default:
		m.phase, m.data = unrouted, output
	}
}
