package rig

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// showSpeed lets the peer time its trainer, before any plan depends on it.
func (t *trainee) showSpeed() {
	if t.rig.Scenario.Work.Microbatches > 0 {
		// If this fails, the first microbatches are timed instead.
		_ = t.client.Trial(t.ctx, t.unlessIdle(func(string, trainer.Task, []byte) []byte {
			t.labour(t.ctx, time.Now(), t.rig.Scenario.Work.ComputeS)
			return nil
		}))
	}
}

// unlessIdle gives a peer of weight 0 no passes to make.
func (t *trainee) unlessIdle(pass trainer.Pass) trainer.Pass {
	if t.peer.Weight == 0 {
		return nil
	}
	return pass
}

// compute does the round's microbatches, if it has any, and weighs the hand-in by them. It returns when the
// gradient was ready, and the code that ended the work.
func (t *trainee) compute(round round, handIn *history.Event) (time.Time, string) {
	if t.rig.Scenario.Work.Microbatches == 0 {
		return round.opened, ""
	}
	for {
		worked := t.awaitWork(round.step)
		handIn.Microbatches, handIn.Weight, handIn.Early = worked.Microbatches, float64(worked.Microbatches), worked.Early
		if worked.Code == "" || (worked.Code == trainer.CodeStale && t.hasModel()) || !t.awake() || round.isOver() {
			return time.Now(), worked.Code
		}
		round.sleep(t.ctx, retryInterval)
	}
}

// A shift is one pipeline request.
type shift struct {
	cancel context.CancelFunc
	worked chan history.Event
	// sums has the record of each that the peer asks for.
	sums chan history.Event
	// newer has the trainee's latest state, for a request that ends as outdated.
	newer chan footing
}

// A footing is the state on which a request is made.
type footing struct {
	client     trainer.Client
	isDiverged bool
}

func (t *trainee) footing() footing {
	client := t.client
	client.State, client.History, client.Sketch, client.Repeats = t.model.at, t.model.history(), t.sketch(), true
	client.Contributes = t.contributes()
	return footing{client, t.model.diverged}
}

// awaitWork takes up the step's request if that was made ahead, and has the next steps' run beside it.
func (t *trainee) awaitWork(step uint64) history.Event {
	t.beginWork(step)
	t.workAhead(step + 1)
	defer delete(t.shifts, step)
	return <-t.shifts[step].worked
}

// workAhead asks for the steps from the second that is undecided on, as far as the scenario's depth goes.
func (t *trainee) workAhead(second uint64) {
	work := t.rig.Scenario.Work
	if t.model.at != nil && t.model.at.Step+2 != second {
		return
	}
	for step := second; step < second-1+work.OpenSteps() && step <= uint64(work.Rounds); step++ {
		t.beginWork(step)
	}
}

// beginWork makes a step's request, unless that is open, and records it when it ends.
func (t *trainee) beginWork(step uint64) {
	if s := t.shifts[step]; s != nil {
		select {
		case <-s.newer:
		default:
		}
		s.newer <- t.footing()
		return
	}
	t.dropWork(func(other uint64) bool { return other+t.rig.Scenario.Work.OpenSteps() <= step })
	ctx, cancel := context.WithCancel(t.ctx)
	s := &shift{cancel: cancel, worked: make(chan history.Event, 1), sums: make(chan history.Event, 1), newer: make(chan footing, 1)}
	t.shifts[step] = s
	on := t.footing()
	t.errands.Go(func() {
		defer cancel()
		event := t.work(ctx, step, on, s.sums)
		for event.Code == trainer.CodeOutdated && ctx.Err() == nil {
			select {
			case on = <-s.newer:
				event = t.work(ctx, step, on, s.sums)
			case <-ctx.Done():
			}
		}
		if event.Code != trainer.CodeOutdated {
			t.rig.tell(event)
		}
		s.worked <- event
	})
}

// work does one request's tasks, and returns its record.
func (t *trainee) work(ctx context.Context, step uint64, on footing, sums chan<- history.Event) history.Event {
	client := on.client
	stage := &stageModel{trainee: t, request: ctx, step: step, kept: map[uint64]bool{}, lost: map[uint64]bool{}, draws: map[uint64]draws{}}
	if client.State != nil {
		stage.Base = &client.State.Step
	}
	record := func(tally trainer.Tally) history.Event {
		passes := stage.Passes
		stage.Passes = history.Passes{Base: passes.Base}
		return history.Event{
			Kind: history.Worked, Name: t.peer.Name, ID: t.status.Load().ID, Step: step, Passes: &passes,
			Microbatches: tally.Finished, Early: tally.Early || client.Contributes, Diverged: on.isDiverged,
		}
	}
	client.OnEvent = func(reply trainer.Reply) {
		if reply.Event == trainer.EventContribute {
			sum := record(*reply.Tally)
			sum.Serial = reply.Serial
			t.rig.tell(sum)
			select {
			case sums <- sum:
			case <-ctx.Done():
			}
		}
	}
	tally, err := client.Pipeline(ctx, step, t.unlessIdle(stage.pass))
	t.device.dropGraphs(step)
	stage.Lost, stage.InputBytes, stage.OutputBytes = tally.Lost, tally.InputBytes, tally.OutputBytes
	event := record(tally)
	event.Code, event.Message = codeOf(err)
	return event
}

// dropWork gives some steps' requests up, with their gradients.
func (t *trainee) dropWork(isVoid func(step uint64) bool) {
	for step, s := range t.shifts {
		if isVoid(step) {
			s.cancel()
			<-s.worked
			delete(t.shifts, step)
		}
	}
}

func anyStep(uint64) bool { return true }
