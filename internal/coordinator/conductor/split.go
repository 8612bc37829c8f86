package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

// refuseSplit looks at a step's verdicts once all are in, before the last leaves for the barrier.
// It takes back those of the stages that are to abort instead.
func (c *Conductor) refuseSplit(now time.Time) {
	if !c.isPipelined() || len(c.shared.out.Receipts) == 0 || slices.ContainsFunc(c.stages, func(s *stage) bool { return !s.isDecided() || s.verdict.Aborted != "" }) {
		return
	}
	workers, weights := make([][]crew.Worker, len(c.stages)), make([]float64, len(c.stages))
	for i, s := range c.stages {
		weights[i] = s.verdict.ClaimedWeight()
		for _, seat := range s.seats {
			workers[i] = append(workers[i], crew.Worker{
				Stint: seat.stint(), ID: seat.id, PresentLife: seat.last.GetLife(), Name: seat.name, Stage: i, Shift: seat.shift(), Weight: seat.Weight(),
				IsMember: seat.isMember(), IsBarred: seat.isBarred(), DidMicrobatches: seat.didMicrobatches(),
			})
		}
	}
	suspects, why := crew.Split(workers, weights, c.settings.Pipeline.Overlap)
	for _, suspect := range suspects {
		suspect.HasSplit = why
		if s := c.stages[suspect.Stage]; s.isDecided() {
			s.withdraw(now)
		}
	}
}

// lostMicrobatches counts those that the stage's average lacks. Each visits a ring's first stage twice, and halves round up.
func (s *stage) lostMicrobatches() uint32 {
	visits := uint32(1)
	if s.index == 0 && s.settings.Pipeline.GetRing() {
		visits = 2
	}
	lost := visits * controls.Pipeline(s.settings, s.plan).GetMicrobatches()
	for _, seat := range s.seats {
		if seat.isMember() && seat.Weight() > 0 {
			// A member that died before this conductor's time has only its weight to go by.
			lost -= min(lost, cmp.Or(seat.stint().Finished, uint32(min(float64(visits)*seat.Weight(), float64(lost)))))
		}
	}
	return (lost + visits - 1) / visits
}
