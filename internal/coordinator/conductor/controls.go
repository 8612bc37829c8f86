package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/controls"
)

// Beginning returns the change that brings the coming edition into force, once all stages stand still at a checkpoint.
func (c *Conductor) Beginning() (_ controls.Change, isDue bool) {
	if !c.isAtBoundary() || !c.registrar.IsAtCheckpoint() {
		return controls.Change{}, false
	}
	return controls.Beginning(c.controls, slices.Max(each(c.stages, func(s *stage) uint64 { return s.step }))), true
}

// isAtBoundary reports whether an edition is coming, and no stage has another step to make before it.
// Code that fails takes all peers with it, and no plan can then halt the run.
func (c *Conductor) isAtBoundary() bool {
	return controls.IsChanging(c.controls) && !slices.ContainsFunc(c.stages, func(s *stage) bool {
		isHalted := controls.Halts(s.plan) && !controls.Lacks(c.plans.Newest(), c.controls)
		return s.isDecided() || !isHalted && (s.started() || s.holdsEditionUp() || !c.registrar.IsDeserted(s.index))
	})
}

// isOvertaken reports whether an edition has begun by this step, without a halt, and peers came back before its plan was stored.
func (s *stage) isOvertaken() bool {
	present := s.controls.GetEdition()
	return present != nil && s.step >= present.FirstStep && present.Number != s.plan.GetControls().GetEdition().GetNumber()
}

// holdsEditionUp reports whether a pipeline's open step must end before the organiser's change can hold. Its own code may never hand in.
func (s *stage) holdsEditionUp() bool {
	isOutgoing := controls.IsChanging(s.controls) || s.controls.GetEdition().GetNumber() != s.plan.GetControls().GetEdition().GetNumber()
	return s.isPipelined() && isOutgoing && !controls.Halts(s.plan) && (s.isPiping() || s.step < s.plans.Newest().GetFirstStep())
}
