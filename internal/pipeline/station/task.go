package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A Pass is a kind of task.
type Pass int

// The passes. Only the first stage of a ring has the last: it takes the last stage's output, and gives its gradient.
// Without a ring, the last stage has a forward and a backward pass for what the worker calls a loss.
const (
	Forward Pass = iota
	Backward
	Loss
	passes
)

// A Task is one pass for the trainer.
type Task struct {
	Pipeline *pb.Pipeline
	Pass     Pass
	step.Key
	Stage, Stages int
	Ring          bool
	Microbatch    uint64
	// Repeat says that this pass must add nothing: it is only for a neighbour's sake.
	Repeat bool
	// Input is the activation, or the gradient of this stage's output. The first and last stages make their own.
	Input []byte
	// MostSize is the size above which the input is wild, or 0.
	MostSize float32
	// Forget lists microbatches that the trainer took forward, and whose backward pass will never come.
	Forget []uint64
}

// An Answer is what the trainer has made of a task.
type Answer struct {
	// Result has the output, coded.
	worker.Result
	// InputSize is the size that the trainer has found the input to have, or 0.
	InputSize float64
	// Took is how long the trainer was at it, if that knows better than the clock.
	Took time.Duration
	// IsWeightless says that the pass is done, and has found no weight in its microbatch.
	IsWeightless bool
}

// A given is a task that is with the trainer, or on its way there.
type given struct {
	worker.Task
	sitting    *Sitting
	assignment *pb.Assignment
	pass       Pass
	forget     []uint64
}

func (g *given) mostSize() float32 {
	if g.pass == Backward {
		return g.assignment.MostBackward
	}
	return g.assignment.MostForward
}

func (d *Sitting) give(now time.Time, task *given) {
	task.sitting, task.forget, d.forgotten = d, d.forgotten, nil
	d.inbox = append(d.inbox, task)
	d.station.trainer.give(now, task)
}

// Task returns the trainer's next task, or nil.
func (d *Sitting) Task() *Task {
	if len(d.inbox) == 0 {
		return nil
	}
	g := d.inbox[0]
	d.inbox[0], d.inbox = nil, d.inbox[1:]
	a := g.assignment
	return &Task{
		Pipeline: cmp.Or(a.Pipeline, d.station.Pipeline()), Pass: g.pass, Key: g.Key, Stage: int(a.Stage), Stages: int(a.Shape.Stages), Ring: a.Shape.Ring,
		Microbatch: uint64(g.Microbatch), Repeat: !g.Counts, Input: g.Data, MostSize: g.mostSize(), Forget: g.forget,
	}
}

func (d *Sitting) oldestTask() int {
	return slices.IndexFunc(d.station.trainer.tasks, func(task *given) bool { return task.sitting == d })
}

// Done takes the answer to the oldest task, and keeps its output. One that comes after a fault is ignored.
func (d *Sitting) Done(now time.Time, answer Answer) {
	s, i := d.station, d.oldestTask()
	if i < 0 {
		return
	}
	s.excusePause(now)
	defer s.settle(now)
	task := s.trainer.takeBack(now, i, answer)
	if len(task.Data) > 0 {
		if sighting := s.sightings.of(task.Entry, task.Sender, task.pass == Backward); sighting != nil {
			guard.Sight(sighting, answer.InputSize)
		}
	}
	// A script that knows only "lost" says that of a wild input too.
	if most := float64(task.mostSize()); answer.IsLeftOut && most > 0 && answer.InputSize > most {
		answer.IsLeftOut, answer.IsInputBad = false, true
	}
	isVoid := answer.IsLeftOut || answer.IsInputBad || answer.IsRefused
	if task.Kind == worker.Loss && task.pass == Forward && !isVoid {
		back := &given{Task: task.Task, assignment: task.assignment, pass: Backward}
		back.Data = nil
		d.give(now, back)
		return
	}
	if isVoid || task.Kind != worker.Backward || !answer.IsForOtherOutput {
		d.count(task, answer, isVoid)
	}
	s.worker.Done(task.Task, answer.Result)
	if answer.IsRefused {
		d.void(refused)
	}
}

func (d *Sitting) count(task *given, answer Answer, isVoid bool) {
	microbatch := uint64(task.Microbatch)
	if isVoid && task.pass == Forward {
		d.forgotten = append(d.forgotten, microbatch)
	}
	if !task.Counts || (task.pass == Forward && !isVoid) {
		return
	}
	d.total.Lost = slices.DeleteFunc(d.total.Lost, func(lost uint64) bool { return lost == microbatch })
	if isVoid {
		d.total.Lost = append(d.total.Lost, microbatch)
		return
	}
	d.hasWeight = d.hasWeight || !answer.IsWeightless
	if task.pass == Backward {
		d.sum.Finished++
		d.total.Finished++
	}
}
