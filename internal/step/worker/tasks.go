package worker

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/step"
)

// A Kind is what a task has the trainer do.
type Kind uint8

// The kinds. A trainer has one sum for each key and seat, and one graph for each cell of those.
const (
	// Forward turns an input into an output, and keeps the graph.
	Forward Kind = iota
	// Backward turns that output's gradient into the input's, and frees the graph.
	Backward
	// Loss is both at once, in the last position.
	Loss
	// Contribute hands the sum in, and begins a new one.
	Contribute
	// Forget frees a graph, and Discard all that belongs to a key and seat. These two are not answered.
	Forget
	Discard
)

// A Task is one thing for the trainer to do.
type Task struct {
	Kind Kind
	step.Key
	Seat                       int
	Cell, Position, Microbatch int
	// Counts says that the weights' gradient goes into the sum. Any other pass must leave no mark, not even on batch statistics.
	Counts bool
	// Data is the input or the gradient. The first position reads its input from the data set.
	Data []byte
	// Sender is the number of the seat from which that has come.
	Sender int
	// Serial is that of the contribution.
	Serial uint64
}

// A Result is the trainer's answer.
type Result struct {
	// Data is the output or the gradient, coded. The worker keeps it.
	Data []byte
	// Weight is that of a contribution.
	Weight float64
	// IsRepeatable says that a forward pass has drawn nothing at random, so that another replica's output can stand for this one.
	IsRepeatable bool
	// IsRefused says that some number was not finite, and that the sum may be spoilt.
	IsRefused bool
	// IsLeftOut says that the pass has added nothing to the sum and has kept no graph, and that no stage should count its microbatch.
	IsLeftOut bool
	// IsInputBad says the same of the sum and the graph, as the neighbour's parcel was not fit to compute with.
	IsInputBad bool
	// IsForOtherOutput says that a Backward task has changed nothing, as its gradient was made for an output unlike the graph's.
	// One of the two forward passes was not as repeatable as it said.
	IsForOtherOutput bool
}

// Next returns the trainer's next task, if there is one. The trainer may have several at once.
// It has had the state after step state, and keeps each step's base until that step is discarded.
func (w *Worker) Next(state uint64) (Task, bool) {
	return w.NextFor(func(key step.Key) Ability {
		if key.Base > state {
			return Unable
		}
		return Contributes
	})
}

// An Ability is what the trainer can do for a step just now.
type Ability uint8

// Each includes those before it.
const (
	Unable Ability = iota
	Computes
	Contributes
)

// NextFor is Next for a trainer that may be able to work on any of the steps.
func (w *Worker) NextFor(ability func(step.Key) Ability) (Task, bool) {
	if len(w.chores) > 0 {
		chore := w.chores[0]
		w.chores = w.chores[1:]
		return chore, true
	}
	underWay := 0
	for i, s := range w.sheets {
		// Later steps cannot fill the window for an earlier one, which goes first in everything.
		underWay += s.underWay
		able := ability(s.Key)
		if s.hasFailed || able == Unable || s.cut != nil {
			continue
		}
		if s.isDue() && able == Contributes {
			// A trainer that contributes once forgets the earlier steps with that.
			wouldLoseASum := w.Once && slices.ContainsFunc(w.sheets[:i], (*sheet).hasOpenSum)
			if s.counting == 0 && !wouldLoseASum {
				return s.contribute(), true
			}
			continue
		}
		if c := s.nextReady(underWay < w.Window); c != nil {
			s.dequeue(c)
			return s.begin(c), true
		}
	}
	return Task{}, false
}

// Done takes the answer to a task. It returns the contribution, if the task has made one that the peer should now upload.
func (w *Worker) Done(task Task, result Result) *step.Contribution {
	s := w.sheet(task.Key, task.Seat)
	switch {
	case s == nil:
	case result.IsRefused && task.Kind == Contribute:
		s.fail(s.cut)
	case result.IsRefused:
		s.fail(only(task.Cell))
	case task.Kind == Contribute:
		c := w.Contribution(task, result.Weight)
		s.contributions, s.cut, w.hasNews = append(s.contributions, *c), nil, true
		return c
	default:
		s.finish(task, result)
	}
	return nil
}

// Contribution is what a Contribute task that is with the trainer makes, given its weight. It is nil if the seat has ended.
func (w *Worker) Contribution(task Task, weight float64) *step.Contribution {
	s := w.sheet(task.Key, task.Seat)
	if s == nil {
		return nil
	}
	return &step.Contribution{ID: step.ID{Worker: w.id, Seat: task.Seat, Serial: task.Serial}, Cells: s.cut, Weight: weight}
}

func (s *sheet) hasOpenSum() bool { return !s.hasFailed && (s.sum != nil || s.counting > 0) }

// isDue reports whether the sum should be handed in. The few seats whose cells are stuck behind a repair wait for it,
// as two uploads each cost more than that (journal/532-what-a-death-costs.md).
func (s *sheet) isDue() bool {
	mayClose := !s.worker.Once || s.Complete || s.isClosed()
	return s.sum != nil && mayClose && s.Owes.IsWithin(s.counted, s.yielded)
}

func (s *sheet) contribute() Task {
	w := s.worker
	w.serial++
	s.cut, s.sum = s.sum, nil
	if w.Once {
		w.closedThrough = max(w.closedThrough, s.Entry)
		s.advanceAll()
	}
	return Task{Kind: Contribute, Key: s.Key, Seat: s.Seat.Number, Serial: w.serial}
}

func (s *sheet) task(kind Kind, c *cell) Task {
	return Task{Kind: kind, Key: s.Key, Seat: s.Seat.Number, Cell: c.number, Position: c.position, Microbatch: c.microbatch}
}

func (s *sheet) begin(c *cell) Task {
	assert.That(!s.yielded.Has(c.number), "a yielded cell has no pass")
	task := s.task(Forward, c)
	task.Counts, task.Data = s.lacks(c), c.data
	task.Sender = c.sender
	switch {
	case c.phase == hasGradient:
		task.Kind, c.phase = Backward, backwarding
	case c.position == s.Positions()-1:
		task.Kind, c.phase = Loss, backwarding
		if !task.Counts {
			s.reweighed.Add(c.number)
		}
	default:
		c.leads, c.counts, c.phase = s.wouldLead(c), task.Counts, forwarding
		s.keep(c, after, kept{})
		if c.leads {
			s.underWay++
		}
	}
	if task.Counts && task.Kind != Forward {
		s.counting++
	}
	c.data, c.isBegun = nil, true
	s.running++
	return task
}

// giveUp yields a cell that the trainer would not compute, and says why.
func (s *sheet) giveUp(c *cell, blamesSender bool) {
	s.yield(c)
	if blamesSender {
		s.rejected = append(s.rejected, step.Share{Seat: c.sender, Cells: only(c.number)})
	} else {
		s.leftOut.Add(c.number)
	}
}

func only(number int) (set step.Set) {
	set.Add(number)
	return set
}

func (s *sheet) endTrip(c *cell) {
	if c.leads {
		s.underWay--
		c.leads = false
	}
}

func (s *sheet) drawTrace() Trace {
	s.draws++
	return Trace{s.Seat.Number, s.draws}
}

func (s *sheet) finish(task Task, result Result) {
	c := s.cells[task.Cell]
	assert.That(c != nil && c.isWithTrainer(), "a task is answered once, and its cell is held until then")
	defer s.advance(c)
	s.running--
	isVoid := result.IsLeftOut || result.IsInputBad
	if task.Kind != Backward {
		s.passed.Forth++
	}
	if task.Kind != Forward {
		s.passed.Back++
	}
	if task.Kind == Forward && !isVoid {
		output := c.input
		if !result.IsRepeatable {
			output = s.drawTrace()
		}
		c.phase = forwarded
		s.keep(c, after, kept{exists: true, trace: output, data: result.Data})
		return
	}
	if task.Counts && task.Kind != Forward {
		s.counting--
	}
	if task.Kind == Backward && result.IsForOtherOutput && !isVoid {
		c.phase, c.kept[after].trace = forwarded, s.drawTrace()
		return
	}
	s.endTrip(c)
	input := c.input
	c.phase, c.input = idle, Trace{}
	if isVoid {
		s.giveUp(c, result.IsInputBad && task.Data != nil)
		return
	}
	s.keep(c, before, kept{exists: c.position > 0, trace: input, data: result.Data})
	if task.Counts {
		s.counted.Add(c.number)
		s.sum.Add(c.number)
		s.worker.hasNews = s.worker.hasNews || s.Owes.IsWithin(s.counted)
	}
}
