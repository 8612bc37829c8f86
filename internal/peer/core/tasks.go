package core

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/trainer"
)

// A worker is a call's trainer at the station. With overlap, two calls may have one, for successive steps.
type worker struct {
	shift          *station.Shift // while it works
	unanswered     int
	tookS, besideS float64    // of the last few tasks
	shownIn        *pb.Course // where an idle trainer's sketch was shown
}

// An Answer is what a trainer has made of its oldest task.
type Answer struct {
	trainer.Answer
	// Output is coded, as it crosses the links.
	Output []byte
	// At is when the trainer began to give it.
	At time.Time
}

// MostTasks is how many a trainer may have at once. One that copies beside its computing is given tasks ahead, so that it never
// waits for an input or an output to be coded. It gets no more than that takes, since a task that it has cannot go to a quicker peer.
func (r Request) MostTasks() int { return 12 * max(1, r.Trainers) }

// Course is that of the microbatches on which the call's trainer works, or nil.
func (c *Call) Course() *pb.Course { return c.shift.Course() }

// awaitCourse lasts until the trainer is at the station. It ends the call if the microbatches are over by then.
func (c *Call) awaitCourse(now time.Time) Action {
	shift := c.core.Station.At(c.Step)
	if shift == nil || c.core.Member.IsPast(c.Step) {
		if err := c.checkPipelined(); err != nil || c.isPiped() {
			return c.finish(err)
		}
		return Wait{}
	}
	switch admission := shift.Admit(now, c.At); {
	case admission == station.NotYet:
		return Wait{}
	case admission == station.Behind:
		return c.finish(Failure(trainer.CodeStale, "step %d is computed on the state after step %d: catch up, and ask again", c.Step, c.Step-1))
	case admission == station.TooLate || c.isPiped():
		c.core.settleStation()
		return c.finish(nil)
	case admission == station.Moved:
		return c.finish(Failure(trainer.CodeStale, "this peer has been moved, and is now in stage %d: catch up, and ask again", shift.Course().Stage))
	case shift.Course().Sketched && c.Sketch == nil:
		return c.finish(Failure(trainer.CodeBadRequest, "this stage's trainers send sketches of their weights: send yours with `pipeline` too, as with `average`"))
	}
	if isSeated := shift.Sit(now, station.Sitter{HasState: c.At != nil, Repeats: c.Repeats}); !isSeated {
		return c.finish(Failure(trainer.CodeUnavailable, "another trainer works on this peer's microbatches: stop it, or give this one a peer of its own"))
	}
	c.shift, c.core.tasked[c.Step%2] = shift, &pb.Position{Stage: shift.Course().Stage, Step: c.Step}
	shift.Show(c.Sketch)
	c.core.host.Wake(ReportDue)
	c.core.settleStation()
	return nil
}

func (c *Call) checkPipelined() error {
	if !c.core.Member.Schedule().Pipelined {
		return Failure(trainer.CodeBadRequest, "this run has no microbatches: only average, or create a run with --microbatches")
	}
	if course := c.core.Station.Course(); course != nil && !course.Pipeline.Overlap && c.At != nil && c.At.Step+1 != c.Step {
		return Failure(trainer.CodeBadRequest, "without overlap, step %d cannot be computed on the state after step %d: catch up first", c.Step, c.At.Step)
	}
	return nil
}

// isPiped reports whether the microbatches of the call's step are over.
func (c *Call) isPiped() bool { return c.core.Station.IsPiped(c.Step, c.core.Member) }

// doTasks lasts until the trainer has answered its last.
func (c *Call) doTasks(now time.Time) Action {
	if c.shift.IsVoid() && c.unanswered == 0 {
		return c.finish(c.void())
	}
	if task := c.shift.Task(now); task != nil {
		c.unanswered++
		return Compute{task, c.core.Station.Course().GetPipeline().RoomBytes()}
	}
	if c.unanswered == 0 && c.isPiped() {
		return nil
	}
	return Wait{}
}

func (c *Call) void() error {
	return Failure(trainer.CodeStale, "the microbatches of step %d are done anew, after a new plan, an abort, or this peer's silence: "+
		"throw its gradient away, catch up, and ask again", c.Step)
}

// Answer takes the trainer's, unless the call has ended meanwhile.
func (c *Call) Answer(now time.Time, a Answer) {
	if c.isOver {
		return
	}
	assert.That(c.unanswered > 0, "a Compute comes before an Answer")
	c.unanswered--
	c.core.Station.MostTasks = c.tasksFor(now, a)
	c.shift.Measured(a.InputSize)
	c.shift.Added(a.Lost, a.Weightless)
	c.shift.Took(time.Duration(min(max(0, a.TookS), now.Sub(c.began).Seconds()) * float64(time.Second)))
	c.shift.Done(now, a.Output)
	if c.Course().GetStage() == 0 && c.shift.IsEmpty() {
		c.core.host.Wake(ReportDue) // the step may be waiting for just this
	}
	c.core.settleStation()
}

// tasksFor is how many tasks keep the trainer busy. An input is taken to need as long as this output has.
func (c *Call) tasksFor(now time.Time, a Answer) int {
	const memory, margin = 0.8, 1.5 // outputs leave in bursts, after each check of the weights
	if a.BesideS <= 0 || a.TookS <= 0 {
		return 1
	}
	c.tookS, c.besideS = memory*c.tookS+min(a.TookS, 1e6), memory*c.besideS+a.BesideS+2*now.Sub(a.At).Seconds()
	return int(min(float64(c.MostTasks()), 1+math.Ceil(margin*c.besideS/c.tookS)))
}

// rise takes the trainer from the station, if it is there. What it had begun is gone with it.
func (c *Call) rise() {
	if c.shift != nil {
		c.outcome.Tally, c.shift = c.shift.Rise(), nil
		c.core.settleStation()
	}
}

// awaitMicrobatches lasts until those of the step are over. A hand-in must: unless the peer was released, it would start the round's deadline.
func (c *Call) awaitMicrobatches(now time.Time) Action {
	m, worker := c.core.Member, c.core.Station
	if c.Weight > 0 && !m.IsPast(c.Step) && m.HandedIn(c.Step) == 0 && worker.Disowns(c.Step) {
		return c.finish(c.void())
	}
	if !m.Schedule().Pipelined || worker.MayHandIn(c.Step, m) {
		return nil
	}
	worker.Await(now, c.Step)
	c.core.settleStation()
	return Wait{}
}

// showLate is for a trainer that has found its state changed amid the microbatches. It lasts until the leader has the sketch,
// as the trainer's next request would replace it.
func (c *Call) showLate(time.Time) Action {
	shift := c.core.Station.At(c.Step)
	if c.Sketch == nil || c.core.Member.IsPast(c.Step) || c.core.Station.Open().Course().GetStep() > c.Step {
		return nil
	}
	if shift == nil {
		return Wait{}
	}
	if c.shownIn == nil {
		c.shownIn = shift.Course()
		shift.Show(c.Sketch)
		c.core.host.Wake(ReportDue)
	}
	if shift.IsCleared() || pipeline.KeyOf(shift.Course()) != pipeline.KeyOf(c.shownIn) {
		return nil
	}
	return Wait{}
}
