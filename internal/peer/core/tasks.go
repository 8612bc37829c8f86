package core

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/trainer"
)

// A bench is a call's trainer at the station. With overlap, several calls may have one, for successive steps.
type bench struct {
	sitting             *station.Sitting // while it works
	unanswered          int
	hasWorked, isLogged bool
	tookS, besideS      float64          // of the last few tasks
	disowned            *station.Sitting // in which an idle trainer's sketch was shown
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
func (r Request) MostTasks() int { return trainer.MostTasksAhead * max(1, r.Trainers) }

// IsSeated reports whether the call's trainer is at the station, which shows the leader its sketch.
func (c *Call) IsSeated() bool { return c.sitting != nil }

// sit puts the trainer at the station, unless the step is over. The step need not be open: it waits for trainers to ask.
func (c *Call) sit(now time.Time) Action {
	if err := c.checkPipelined(); err != nil || c.core.Member.IsPast(c.Step) {
		return c.finish(err)
	}
	c.sitting = c.core.Station.Sit(now, c.Step, station.Sitter{State: c.At, Sketch: c.Sketch, Repeats: c.Repeats, Contributes: c.Contributes})
	if c.sitting == nil {
		return c.finish(Failure(trainer.CodeUnavailable, "another trainer works on this peer's microbatches: stop it, or give this one a peer of its own"))
	}
	c.core.settleStation()
	return nil
}

func (c *Call) checkPipelined() error {
	if !c.core.Member.Schedule().Pipelined {
		return Failure(trainer.CodeBadRequest, "this run has no microbatches: only average, or create a run with --microbatches")
	}
	if settings := c.core.Station.Pipeline(); settings != nil && !settings.Overlap && c.At != nil && c.At.Step+1 != c.Step {
		return Failure(trainer.CodeBadRequest, "without overlap, step %d cannot be computed on the state after step %d: catch up first", c.Step, c.At.Step)
	}
	return nil
}

// checkState is the error of a trainer that must catch up before it can work on the step. With overlap, it has the step before
// to finish first. The step need not be open for that, as it may wait for this very trainer.
func (c *Call) checkState() error {
	m, a := c.core.Member, c.core.Station.At(c.Step)
	if a.GetSketched() && c.Sketch == nil {
		return Failure(trainer.CodeBadRequest, "this stage's trainers send sketches of their weights: send yours with `pipeline` too, as with `average`")
	}
	base := a.GetKey().GetBase()
	s := m.Schedule()
	if last := m.Outcome(s.Step - 1); last != nil && last.Receipt.Aborted != "" {
		base = max(base, s.Step-1)
	}
	switch {
	case c.At == nil || s.Step > c.Step || (s.Step < c.Step && c.At.Step >= base):
	case c.At.Stage != s.Stage:
		return Failure(trainer.CodeStale, "this peer has been moved, and is now in stage %d: catch up, and ask again", s.Stage)
	case c.At.Step < base:
		return Failure(trainer.CodeStale, "step %d is computed on the state after step %d: catch up, and ask again", c.Step, base)
	}
	return c.checkPipelined()
}

// doTasks lasts until the step is decided, or a trainer that hands in once is to do so. No request ends before its tasks are answered.
func (c *Call) doTasks(time.Time) Action {
	if a := c.core.Station.At(c.Step); a != nil && !c.hasWorked {
		c.core.tasked[c.Step%step.MostDepth] = &pb.Position{Stage: a.Stage, Step: c.Step}
	}
	if task := c.sitting.Task(); task != nil {
		c.unanswered, c.hasWorked = c.unanswered+1, true
		return Compute{task, task.Pipeline.RoomBytes()}
	}
	if c.Contributes || c.unanswered == 0 {
		if serial, sum := c.sitting.Due(); serial != 0 && c.Contributes {
			return Notify{Event: trainer.EventContribute, Serial: serial, Tally: sum}
		} else if serial != 0 {
			return nil
		}
	}
	fault := c.sitting.Fault()
	if fault == station.Outdated {
		return c.finish(Failure(trainer.CodeOutdated, "step %d is decided: apply it, and ask for step %d again", c.At.Step+1, c.Step))
	}
	if fault != "" && !c.isLogged { // a frozen trainer is told only when it is back
		c.isLogged = true
		c.core.log.Warn("the trainer's microbatches do not count, as "+string(fault), "step", c.Step)
	}
	switch {
	case c.unanswered > 0:
	case fault != "":
		return c.finish(c.void(fault))
	case c.sitting.IsOver():
		return nil
	default:
		if err := c.checkState(); err != nil {
			return c.finish(err)
		}
	}
	return Wait{}
}

func (c *Call) void(why station.Fault) error {
	return Failure(trainer.CodeStale, "this trainer's microbatches of step %d do not count, as %s: throw its gradient away, catch up, and ask again", c.Step, why)
}

// Answer takes the trainer's, unless the call has ended meanwhile.
func (c *Call) Answer(now time.Time, a Answer) {
	if c.isOver {
		return
	}
	assert.That(c.unanswered > 0, "a Compute comes before an Answer")
	c.unanswered--
	c.core.Station.MostTasks = c.tasksFor(now, a)
	c.sitting.Done(now, station.Answer{
		Result: worker.Result{
			Data: a.Output, IsRepeatable: a.Repeatable, IsRefused: a.Refused, IsLeftOut: a.Lost, IsInputBad: a.BadInput,
			IsForOtherOutput: a.OtherOutput,
		},
		InputSize: a.InputSize, IsWeightless: a.Weightless,
		Took: time.Duration(min(max(0, a.TookS), now.Sub(c.began).Seconds()) * float64(time.Second)),
	})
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
	if c.sitting != nil {
		c.outcome.Tally, c.sitting = c.sitting.Rise(c.now), nil
		c.core.settleStation()
	}
}

// showLate is for a trainer that has found its state changed amid the microbatches. It lasts until the leader has the sketch,
// as the trainer's next request would replace it.
func (c *Call) showLate(now time.Time) Action {
	if !c.core.Member.Schedule().Pipelined || c.core.Member.IsPast(c.Step) {
		return nil
	}
	if c.disowned == nil {
		c.disowned = c.core.Station.Await(now, c.Step, c.At, c.Sketch)
		c.core.settleStation()
	}
	if c.disowned.IsCleared() || c.disowned != c.core.Station.SittingAt(c.Step) {
		return nil
	}
	return Wait{}
}

// awaitMicrobatches lasts until all of the step's are counted.
func (c *Call) awaitMicrobatches(time.Time) Action {
	if c.disowned == nil || c.disowned.Fault() != "" || c.core.Member.IsPast(c.Step) || c.core.Station.At(c.Step).GetComplete() {
		return nil
	}
	return Wait{}
}
