package observe

import (
	"cmp"
	"fmt"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// deadlineS is that of the newest plan.
func (r *Record) deadlineS() float64 { return controls.Deadline(r.settings, r.lastPlan).Seconds() }

// halt is the health of a run whose stages have all reached the step at which the organiser holds it, or nil.
func (r *Record) halt(hindmostStep uint64) *Health {
	switch {
	case !controls.Halts(r.lastPlan) || hindmostStep < r.lastPlan.FirstStep:
		return nil
	case r.lastPlan.Controls.State == pb.Controls_STATE_PAUSED:
		return &Health{Paused, []string{fmt.Sprintf("Trainers wait before step %d until `swarmweave resume`.", hindmostStep)}}
	}
	return &Health{Stopped, []string{fmt.Sprintf("The organiser ended the run after step %d.", hindmostStep-1)}}
}

// describeControls says how the organiser's controls differ between two plans.
func (r *Record) describeControls(before, after *pb.Plan) (changes []string) {
	was, is := before.GetControls(), after.GetControls()
	if was.GetState() != is.GetState() {
		changes = append(changes, map[pb.Controls_State]string{
			pb.Controls_STATE_RUNNING: "resumed", pb.Controls_STATE_PAUSED: "paused", pb.Controls_STATE_STOPPED: "stopped",
		}[is.GetState()])
	}
	if deadline := controls.Deadline(r.settings, after); deadline != controls.Deadline(r.settings, before) {
		changes = append(changes, "deadline "+Duration(deadline.Seconds()))
	}
	if was.GetLearningRateFactor() != is.GetLearningRateFactor() {
		changes = append(changes, fmt.Sprint("learning rate × ", cmp.Or(is.GetLearningRateFactor(), 1)))
	}
	if was.GetUnguarded() != is.GetUnguarded() {
		changes = append(changes, map[bool]string{true: "guard off", false: "guard on"}[is.GetUnguarded()])
	}
	return changes
}
