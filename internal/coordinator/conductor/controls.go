package conductor

import "github.com/commonweal/swarmweave/internal/controls"

// Beginning returns the change that brings the coming edition into force, once all stages have halted at a checkpoint.
func (c *Conductor) Beginning() (_ controls.Change, isDue bool) {
	if c.controls.GetComing() == nil || controls.Lacks(c.newestPlan(), c.controls) || !c.registrar.IsAtCheckpoint() {
		return controls.Change{}, false
	}
	var firstStep uint64
	for _, s := range c.stages {
		if firstStep = max(firstStep, s.step); s.decided || !controls.Halts(s.plan) {
			return controls.Change{}, false
		}
	}
	return controls.Beginning(c.controls.Coming, firstStep), true
}
