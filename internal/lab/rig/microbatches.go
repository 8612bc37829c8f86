package rig

import (
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/trainer"
)

// A backward pass takes twice as long as a forward one.
const forwardShare = 1.0 / 3

// showSpeed lets the peer time its trainer, before any plan depends on it.
func (t *trainee) showSpeed() {
	if t.rig.Scenario.Work.Microbatches > 0 {
		// If this fails, the first microbatches are timed instead.
		_ = t.client.Trial(t.ctx, t.unlessIdle(func(string, trainer.Task, []byte) []byte {
			t.labour(time.Now(), 1)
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

// labour takes as long as a share of one microbatch does, at whatever speeds the trainee has meanwhile.
func (t *trainee) labour(since time.Time, share float64) {
	const glanceS = 0.1
	for left := share * t.rig.Scenario.Work.ComputeS; left > 0 && t.ctx.Err() == nil; {
		if t.rig.inForce().Paused(t.host) && t.awake() {
			since = time.Now()
		}
		speed := t.rig.inForce().Compute(t.rig.Cast, t.host)
		work := min(left, glanceS*speed)
		left, since = left-work, since.Add(scenario.Seconds(work/speed))
		wait.For(t.ctx, time.Until(since))
	}
}

// compute does the round's microbatches, if it has any, and weighs the hand-in by them. It returns when the
// gradient was ready, and the code that ended the work.
func (t *trainee) compute(round round, handIn *history.Event) (time.Time, string) {
	if t.rig.Scenario.Work.Microbatches == 0 {
		return round.opened, ""
	}
	for {
		worked := t.work(round.step)
		handIn.Microbatches, handIn.Weight, handIn.Early = worked.Microbatches, float64(worked.Microbatches), worked.Early
		if worked.Code == "" || (worked.Code == trainer.CodeStale && t.hasModel()) || !t.awake() || round.isOver() {
			return time.Now(), worked.Code
		}
		round.sleep(t.ctx, retryInterval)
	}
}

// work makes one pipeline request, and records it.
func (t *trainee) work(step uint64) history.Event {
	stage := &stageModel{trainee: t, step: step, kept: map[uint64]bool{}, lost: map[uint64]bool{}}
	client := t.client
	client.State, client.Sketch = t.model.at, t.sketch()
	tally, err := client.Pipeline(t.ctx, step, t.unlessIdle(stage.pass))
	stage.Lost, stage.InputBytes, stage.OutputBytes = tally.Lost, tally.InputBytes, tally.OutputBytes
	event := history.Event{
		Kind: history.Worked, Name: t.peer.Name, ID: t.status.Load().ID, Step: step, Passes: &stage.Passes,
		Microbatches: max(0, tally.Finished-stage.givenUp), Early: tally.Early,
	}
	event.Code, event.Message = codeOf(err)
	t.rig.tell(event)
	return event
}
