package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Hangs is a training story with a pipeline, in which only trainers fail. They hang or die, and their peers live on.
const Hangs Story = "hangs"

var hangFaults = []fault{
	{"@ has its trainer hang", hang},
	{"the trainers of the stage of @ hang", inStage(hang)},
	{"@ loses its trainer for good", loseTrainer},
	{"the stage of @ loses its trainers for good", inStage(loseTrainer)},
	{"@ gets a trainer that sends no trial", func(w *world, m *machine, _ time.Duration) {
		if m.peer != nil && m.habits.hungUntil != never {
			m.stop()
			m.habits.isUntimed = true
			w.after(w.upTo(time.Second), m.boot)
		}
	}},
	arrival,
}

func hang(w *world, m *machine, until time.Duration) {
	if m.habits.hungUntil <= w.now {
		m.habits.hungAt = w.now
	}
	m.habits.hungUntil = max(m.habits.hungUntil, until)
	if p := m.peer; p != nil {
		p.soon(until-w.now, p.trainer.poll)
	}
}

// loseTrainer leaves the run one for each stage, wherever those are.
func loseTrainer(w *world, m *machine, _ time.Duration) {
	left := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.habits.hungUntil == never })
	if len(left) > int(w.settings.Stages) {
		m.habits.hungUntil = never
		restartTrainer(w, m, 0)
	}
}

func inStage(strike func(*world, *machine, time.Duration)) func(*world, *machine, time.Duration) {
	return func(w *world, m *machine, until time.Duration) {
		stageOf := w.ledger.planFor(w.ledger.openStep(0)).StagesByPeer()
		for _, other := range w.machines {
			if stageOf[other.id] == stageOf[m.id] {
				strike(w, other, until)
			}
		}
	}
}

// checkHangs bounds a whole step, with its microbatches and the wait for other stages, from the first trainer that asks for it.
func (j *judge) checkHangs(report *pb.Report) {
	w, step := j.w, j.w.ledger.openStep(0)
	if w.story != Hangs || !asksFor(report, step) {
		return
	}
	isAwake := func(m *machine) bool { return m.habits.hungUntil <= w.now }
	isHeld := j.stepClock != nil && slices.ContainsFunc(j.stepClock.held, func(s span) bool { return s.to > w.now })
	isUnmanned := !j.isOpen(step) && !w.hasTrainers(step)
	if j.askedStep != step || isHeld || isUnmanned || !slices.ContainsFunc(w.machines, isAwake) { // nobody waits for such a step
		j.askedStep, j.askedAt = step, w.now
	}
	if took, allowed := w.now-j.askedAt, microbatchesTake+w.hardEnd(); took > allowed {
		j.violate(hardEnds, "step %d is undecided %v after a trainer asked for it", step, took)
	}
}
