package conductor

import (
	"slices"
	"time"
)

// Pacing a stage takes time in proportion to its flows, and the commits of all stages wait meanwhile. So a tick
// paces only so many flows, and other stages wait their turn. Up to 1,000 peers none ever does, and up to 5,000
// each is still paced four times a second.
const flowsPerTick = 64_000

// takeTurns postpones the stages that this tick has no time left for, those that have waited least.
func (c *Conductor) takeTurns(now time.Time, stages []*stage) {
	for _, s := range slices.SortedStableFunc(slices.Values(stages), func(a, b *stage) int { return a.pacedAt.Compare(b.pacedAt) }) {
		if s.postponed = c.flowsPaced >= flowsPerTick; !s.postponed && s.isDue(now) {
			c.flowsPaced += len(s.seats) * min(len(s.seats), int(c.settings.GroupMax))
		}
	}
}

func (s *stage) isDue(now time.Time) bool {
	return !s.postponed && !s.decided && now.Sub(s.pacedAt) >= paceEvery-TickEvery/2
}
