package observe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// deadlineS is that of the newest plan.
func (r *Record) deadlineS() float64 { return controls.Deadline(r.settings, r.lastPlan).Seconds() }

// halt is the health of a run whose stages have all reached the step at which the organiser holds it, or nil.
func (r *Record) halt(now time.Time, hindmostStep uint64) *Health {
	switch {
	case !controls.Halts(r.lastPlan) || hindmostStep < r.lastPlan.FirstStep:
		return nil
	case r.lastPlan.Controls.State == pb.Controls_STATE_RUNNING:
		return r.haltForEdition(now, hindmostStep)
	case r.lastPlan.Controls.State == pb.Controls_STATE_PAUSED:
		return &Health{Paused, []string{fmt.Sprintf("Trainers wait before step %d until `swarmweave resume`.", hindmostStep)}}
	}
	return stoppedBefore(hindmostStep)
}

func stoppedBefore(step uint64) *Health {
	return &Health{Stopped, []string{fmt.Sprintf("The organiser ended the run after step %d.", max(1, step)-1)}}
}

// haltForEdition is a stall once somebody is in the way of its checkpoint, or that has taken long.
func (r *Record) haltForEdition(now time.Time, step uint64) *Health {
	const patience = 2 * time.Minute
	coming, present := r.lastPlan.Controls.Coming.Number, r.lastPlan.Controls.Edition.GetNumber()
	health := &Health{Paused, []string{fmt.Sprintf("Edition %d begins with step %d, once the last step has a checkpoint. In each stage, that takes a member of that step, "+
		"two other trainers or the archive's script. If none can be made, `swarmweave rewind` to an earlier one, or call it off with `swarmweave set --edition %d`, "+
		"and ask again after a step with `swarmweave set --edition %[1]d`.", coming, step, present)}}
	for index, g := range r.glance.GetArchive().GetStages() {
		if names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.InDoubt, g.Disagreeing, g.Failing)))); len(names) > 0 {
			health.Concerns = append(health.Concerns, fmt.Sprintf("In stage %d it waits for %s. If one is at fault, `swarmweave revoke` it.", index, Printable(strings.Join(names, " and "))))
		}
	}
	if len(health.Concerns) > 1 || len(r.losses()) > 0 || now.Sub(r.haltedAt) > patience {
		health.Verdict = Stalled
	}
	return health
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
	if was.GetEdition().GetNumber() != is.GetEdition().GetNumber() {
		changes = append(changes, fmt.Sprint("edition ", is.GetEdition().GetNumber()))
	}
	if was.GetMicrobatches() != is.GetMicrobatches() {
		changes = append(changes, fmt.Sprint(is.GetMicrobatches(), " microbatches"))
	}
	if noise := is.GetNoise(); noise != was.GetNoise() && noise > 0 {
		changes = append(changes, fmt.Sprint("noise ", noise))
	}
	if targetMs := is.GetTargetMs(); targetMs != was.GetTargetMs() && targetMs > 0 {
		changes = append(changes, "target "+Duration(inSeconds(targetMs)))
	}
	if controls.IsProduction(r.settings, is) && !controls.IsProduction(r.settings, was) {
		changes = append(changes, "production")
	}
	if was.GetLeastVersion() != is.GetLeastVersion() {
		changes = append(changes, "least version "+is.GetLeastVersion())
	}
	if controls.Level(was) != controls.Level(is) {
		changes = append(changes, fmt.Sprint("protocol ", controls.Level(is)))
	}
	if was.GetUnguarded() != is.GetUnguarded() {
		changes = append(changes, map[bool]string{true: "guard off", false: "guard on"}[is.GetUnguarded()])
	}
	return changes
}
