package conductor

import "github.com/commonweal/swarmweave/internal/controls"

// Beginning returns the change that brings the coming edition into force, once all stages stand still at a checkpoint.
// Code that fails takes all peers with it, and no plan can then halt the run.
func (c *Conductor) Beginning() (_ controls.Change, isDue bool) {
	if c.controls.GetComing() == nil || !c.registrar.IsAtCheckpoint() {
		return controls.Change{}, false
	}
	var firstStep uint64
	for _, s := range c.stages {
		isHalted := controls.Halts(s.plan) && !controls.Lacks(c.newestPlan(), c.controls)
		if firstStep = max(firstStep, s.step); s.decided || !isHalted && (s.started() || !c.registrar.IsDeserted(s.index)) {
			return controls.Change{}, false
		}
	}
	return controls.Beginning(c.controls.Coming, firstStep), true
}
