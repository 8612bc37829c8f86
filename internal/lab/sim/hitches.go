package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Hitches is a training story whose storm also pauses the run and hangs disks. In every other seed the run has a bound on norms.
const Hitches Story = "hitches"

var hitchFaults = []fault{
	{"the organiser pauses the run", pauseRun},
	{"@ has a disk that hangs", func(_ *world, m *machine, until time.Duration) { m.unsyncedUntil = max(m.unsyncedUntil, until) }},
}

// Honest gradients are far below this, and absurd ones far above.
const hitchesNorm = 1e10

func pauseRun(w *world, _ *machine, until time.Duration) {
	set := func(state pb.Controls_State) { w.controls = controls.Change{State: &state}.After(w.controls) }
	set(pb.Controls_STATE_PAUSED)
	w.after(until-w.now, func() { set(pb.Controls_STATE_RUNNING) })
}

// notePlan stops the clocks of the steps that a plan pauses, which are begun anew when another resumes them.
func (j *judge) notePlan(plan *pb.Plan) {
	for stage := range j.w.settings.Stages {
		if controls.Halts(plan) {
			delete(j.clocks, stepKey{stage, plan.FirstStep})
		}
	}
}
