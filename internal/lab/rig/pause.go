package rig

import (
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wait"
)

// keepOwnPace is what a trainer does after a step when there is no barrier: it gets every average that it has
// missed, and only then computes its next gradient, which takes the pause. If the stage has moved on by then,
// it must do both again.
func (t *trainee) keepOwnPace(step uint64) {
	for !t.rig.Scenario.Work.HasBarrier() && t.awake() {
		step = t.collectFrom(step) + 1
		if t.rig.rounds.current().last {
			return
		}
		wait.For(t.ctx, scenario.Seconds(t.rig.Scenario.Work.PauseS))
		if t.rig.rounds.current().step <= step {
			return
		}
	}
}

// collectFrom gets the averages of a step and of all that have ended since. It returns the last of them.
func (t *trainee) collectFrom(step uint64) uint64 {
	if t.catchUp() {
		return max(step, t.model.at.Step)
	}
	for ; !t.hasModel(); step++ {
		if step > t.answered {
			t.awaitResult(step)
		}
		if step+1 >= t.rig.rounds.current().step {
			break
		}
	}
	return step
}
