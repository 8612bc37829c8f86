package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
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
	Pipeline      *pb.Pipeline
	Pass          Pass
	Plan          uint64
	Stage, Stages int
	Ring          bool
	Microbatch    uint64
	// Repeat says that the stage has counted the microbatch already, so that this pass must add nothing.
	Repeat bool
	// Input is the activation, or the gradient of this stage's output. The first and last stages make their own.
	Input []byte
	// MostSize is the size above which the input is wild, or 0.
	MostSize float32
	// Forget lists microbatches that the trainer took forward, and whose backward pass will never come.
	Forget []uint64
}

// A Tally is what came of a trainer's step.
type Tally struct {
	// Finished counts the backward passes that were not lost, and so is the weight to hand in.
	Finished int
	// Lost lists the microbatches that came here and will not count here.
	Lost []uint64
	// Early says that the rest of the stage may still compute.
	Early bool
}

// A Sitter is what a trainer says of itself as it sits down.
type Sitter struct {
	// HasState says that it has its stage's weights. One without learns its stage from its tasks, so until the first
	// a new plan may still move it.
	HasState bool
	// Repeats says that it heeds a task's Repeat.
	Repeats bool
}

// A sitting is one trainer's work on one step. Its gradient goes with it.
type sitting struct {
	Sitter
	satAt     *pb.Course // nil while nobody is seated
	worked    bool       // it has had a task
	void      bool       // its gradient must not count
	forgotten []uint64
	tally     Tally
}

func (d *sitting) serves() bool { return d.satAt != nil && !d.void }

func (d *sitting) forget(number uint64) {
	if d.satAt != nil {
		d.forgotten = append(d.forgotten, number)
	}
}

func (d *sitting) lose(number uint64) {
	if d.worked {
		d.tally.Lost = append(d.tally.Lost, number)
	}
}

// turn is the change to another key.
func (d *sitting) turn(course *pb.Course) {
	needsOtherWeights := d.HasState && (d.satAt.Stage != course.Stage || d.satAt.Ahead != course.Ahead)
	d.void = d.void || d.worked || needsOtherWeights
}

// An Admission is the answer to a trainer that asks for a step's microbatches.
type Admission int

// The admissions.
const (
	// NotYet has it ask again.
	NotYet Admission = iota
	// Admitted lets it sit down.
	Admitted
	// TooLate leaves it none of this step: it has applied the step before already, or the peer is barred.
	TooLate
	// Moved and Behind say that it must catch up: with another stage, or with an abort.
	Moved
	Behind
)

// Admit takes the state that a trainer has, or nil if it names none.
func (s *Shift) Admit(now time.Time, state *pb.Position) Admission {
	base := s.course.Step - 1
	if s.course.Ahead {
		base--
	}
	state = cmp.Or(state, &pb.Position{Stage: s.course.Stage, Step: base})
	s.trainer.step = max(s.trainer.step, s.course.Step)
	switch {
	case s.course.Provisional && (state.Stage != s.course.Stage || state.Step > base):
		return NotYet // it has the open step to finish first, or that may have aborted
	case state.Stage != s.course.Stage:
		return Moved
	case state.Step < base:
		return Behind
	case state.Step == base && !s.isBarred(s.id):
		return Admitted
	}
	s.declines = !s.desk.serves()
	s.ask(now)
	return TooLate
}

func (s *Shift) ask(now time.Time) {
	s.trainer.step, s.trainer.idle, s.asked = max(s.trainer.step, s.course.Step), false, true
	s.Tick(now)
}

// Sit gives the shift a trainer. It reports false if there is one already.
func (s *Shift) Sit(now time.Time, sitter Sitter) bool {
	if s.desk.satAt != nil || (s.trainer.sittings > 0 && !s.course.Pipeline.Overlap) {
		return false
	}
	s.trainer.sittings, s.trainer.repeats = s.trainer.sittings+1, new(sitter.Repeats)
	s.desk, s.declines = sitting{Sitter: sitter, satAt: s.course}, false
	s.ask(now)
	return true
}

// Show has the shift's reports carry the sketch of the state with which the trainer has sat down. It may be nil.
// Its tasks wait until the conductor has that, or no step could tell that they were done on wrong weights.
func (s *Shift) Show(sketch *pb.Sketch) {
	s.showings++
	s.sketch, s.showing, s.cleared = sketch, s.life+s.showings, false
}

// IsCleared reports whether the conductor has the sketch that was last shown, if any.
func (s *Shift) IsCleared() bool { return s.sketch == nil || s.cleared }

// IsVoid reports whether the trainer's gradient must not count: the step has begun anew, or the peer is barred.
func (s *Shift) IsVoid() bool { return s.desk.void }

// HasTask reports whether Task may have anything, or the trainer may rise early.
func (s *Shift) HasTask() bool {
	return s != nil && len(s.trainer.tasks) < s.MostTasks && ((s.early && s.desk.satAt != nil) || slices.ContainsFunc(s.held, (*microbatch).needsTrainer))
}

// HasTask reports whether any shift has one.
func (s *Station) HasTask() bool { return s.find((*Shift).HasTask) != nil }

// Rise ends the trainer's sitting. What it had begun is gone with it.
func (s *Shift) Rise() Tally {
	if s.desk.worked && s.desk.serves() && !s.isOver() {
		s.lostAt, s.counted, s.hasWeight = s.id, [passes]vector.Set{}, false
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
	for s.oldestTask() != nil {
		s.takeBack(s.oldestTask())
	}
	if s.desk.satAt != nil {
		s.trainer.sittings--
	}
	s.desk = sitting{}
	return tally
}

// Task returns the trainer's next task, or nil if it is busy, there is none, or an older step has one.
func (s *Shift) Task(now time.Time) *Task {
	t := &s.trainer
	if len(t.tasks) >= s.MostTasks || s.find(func(shift *Shift) bool { return shift.due() != nil }) != s {
		return nil
	}
	m := s.due()
	task := &Task{
		Pass: m.pass(), Plan: s.course.Plan, Stage: int(s.course.Stage), Stages: int(s.course.Stages), Pipeline: s.course.Pipeline,
		Ring: s.course.Pipeline.Ring, Microbatch: m.number, Repeat: s.isRepeat(m), Input: m.data, Forget: s.desk.forgotten,
	}
	task.MostSize = s.mostSize(task.Pass)
	if len(t.tasks) == 0 {
		t.busyAt = now
	}
	t.tasks = append(t.tasks, &given{shift: s, microbatch: m, pass: task.Pass})
	m.withTrainer, s.desk.worked, s.desk.forgotten = true, true, nil
	return task
}

// due returns the microbatch that the shift's trainer should take next, or nil.
func (s *Shift) due() (first *microbatch) {
	if !s.desk.serves() || s.early || !s.IsCleared() {
		return nil
	}
	for _, m := range s.held {
		if m.needsTrainer() && s.canCompute(m) && (first == nil || s.rank(m) < s.rank(first)) {
			first = m
		}
	}
	return first
}

// oldestTask is the one that the shift's trainer will answer next, or nil.
func (s *Shift) oldestTask() *given {
	if i := slices.IndexFunc(s.trainer.tasks, func(task *given) bool { return task.shift == s }); i >= 0 {
		return s.trainer.tasks[i]
	}
	return nil
}

func (s *Shift) takeBack(task *given) {
	task.microbatch.withTrainer = false
	s.trainer.tasks = slices.DeleteFunc(s.trainer.tasks, func(other *given) bool { return other == task })
}

// rank puts first what turns a microbatch round.
func (s *Shift) rank(m *microbatch) int {
	if m.again || (s.isLast() && m.phase == backward) {
		return -1
	}
	return m.priority()
}

// Measured takes the size that the trainer has found its oldest task's input to have, or 0. It comes before Done.
func (s *Shift) Measured(size float64) {
	if m := s.oldestTask().microbatch; m.sighting != nil && len(m.data) > 0 {
		guard.Sight(m.sighting, size)
	}
}

// Took may come before Done too, and says how long the trainer was at that task.
func (s *Shift) Took(took time.Duration) { s.oldestTask().took = took }

// Added may come before Done too. It says whether the trainer has given the task's microbatch up, or has done it and found no weight in it.
func (s *Shift) Added(isLost, isWeightless bool) {
	task := s.oldestTask()
	task.isLost, task.isWeightless = isLost, isWeightless
}

func (s *Shift) mostSize(pass Pass) float32 {
	if pass == Backward {
		return s.course.MostBackward
	}
	return s.course.MostForward
}

// Done takes the output of the oldest task, and keeps it.
func (s *Shift) Done(now time.Time, output []byte) {
	task := s.oldestTask()
	m := task.microbatch
	s.takeBack(task)
	s.trainer.time(now, task)
	if task.pass != Forward && !s.isRepeat(m) {
		s.count(task)
	}
	switch {
	case !slices.Contains(s.held, m):
	case task.pass != Forward:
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

func (s *Shift) count(task *given) {
	m, tally := task.microbatch, &s.desk.tally
	if task.isLost {
		if slices.Contains(s.held, m) && task.pass == Backward {
			s.lost, s.lostAt = s.lost+1, cmp.Or(s.lostAt, s.sourceOfGradient(m))
			s.desk.lose(m.number)
		}
		return
	}
	if task.pass == Backward {
		tally.Finished++
		tally.Lost = slices.DeleteFunc(tally.Lost, func(lost uint64) bool { return lost == m.number })
	}
	if !s.desk.void {
		s.hasCounted, s.hasWeight = true, s.hasWeight || !task.isWeightless
		s.enter(&s.counted[task.pass], m.number)
	}
}

// sourceOfGradient is the neighbour that has sent the input of a backward pass, or 0.
func (s *Shift) sourceOfGradient(m *microbatch) uint64 {
	if s.isLast() {
		return 0
	}
	return m.sighting.GetId()
}
