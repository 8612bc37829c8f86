package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
)

// EditionChange returns what the leader is to do about an edition that is coming, if anything is due.
func (c *Conductor) EditionChange(now time.Time) (_ controls.Change, isDue bool) {
	if c.controls.GetComing() == nil {
		return controls.Change{}, false
	}
	if later := c.registrar.NeedsAnotherStep(now); later != c.controls.ComingLater {
		return controls.Change{Later: &later}, true
	}
	return c.beginning()
}

// beginning returns the change that brings the coming edition into force, once all stages stand still at a checkpoint.
// Code that fails takes all peers with it, and no plan can then halt the run.
func (c *Conductor) beginning() (_ controls.Change, isDue bool) {
	if !c.registrar.IsAtCheckpoint() {
		return controls.Change{}, false
	}
	var firstStep uint64
	for _, s := range c.stages {
		isHalted := controls.Halts(s.plan) && !controls.Lacks(c.plans.Newest(), c.controls)
		if firstStep = max(firstStep, s.step); s.isDecided() || !isHalted && (s.started() || s.holdsEditionUp() || !c.registrar.IsDeserted(s.index)) {
			return controls.Change{}, false
		}
	}
	return controls.Beginning(c.controls, firstStep), true
}

// AwaitSettings takes the stages for which an edition has no settings yet, by its number. Honest trainers wait for those,
// so a key that hands in meanwhile would commit alone.
func (c *Conductor) AwaitSettings(unsettled map[uint64][]uint32) { c.unsettled = unsettled }

func (s *stage) awaitsSettings() bool {
	return slices.Contains(s.unsettled[s.plan.GetControls().GetEdition().GetNumber()], uint32(s.index))
}

// holdsEditionUp reports whether a pipeline's open step must end before the organiser's change can hold. Its own code may never hand in.
func (s *stage) holdsEditionUp() bool {
	isOutgoing := controls.IsChanging(s.controls) || s.controls.GetEdition().GetNumber() != s.plan.GetControls().GetEdition().GetNumber()
	return s.isPipelined() && isOutgoing && !controls.Halts(s.plan) && (s.isPiping() || s.step < s.plans.Newest().GetFirstStep())
}
