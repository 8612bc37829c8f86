package conductor

import (
	"slices"
	"time"
)

const (
	// Pacing a stage takes time in proportion to its flows, and the commits of all stages wait meanwhile. So a tick
	// paces only so many flows, and other stages wait their turn. Up to 1,000 peers none ever does.
	flowsPerTick = 64_000
	// Beyond this, or 2,000 peers, four reports and paces a second would take three cores. So there are two.
	crowdedFlows = 2 * flowsPerTick
	// A crowded conductor paces a busy stage, and an idle one, this seldom.
	crowdedPaceEvery, idlePaceEvery = 400 * time.Millisecond, 1500 * time.Millisecond
)

// turns is how a conductor spreads its work over its ticks.
type turns struct {
	flowsPaced int // since the last tick began
	crowded    bool
}

// beginTick gives the conductor its time anew.
func (c *Conductor) beginTick(now time.Time) {
	flows := 0
	for _, s := range c.stages {
		flows += s.mostFlows()
	}
	c.turns = turns{crowded: flows > crowdedFlows}
	c.takeTurns(now, c.stages)
}

// takeTurns postpones the stages that this tick has no time left for, those that have waited least.
func (c *Conductor) takeTurns(now time.Time, stages []*stage) {
	for _, s := range slices.SortedStableFunc(slices.Values(stages), func(a, b *stage) int { return a.pacedAt.Compare(b.pacedAt) }) {
		s.postponed = c.flowsPaced >= flowsPerTick
		if s.isDue(now) {
			c.flowsPaced += s.flowsToPace()
			if s.crowded && s.schedule == nil {
				c.flowsPaced += 2 * s.flowsToPace() // it is sliced and announced too
			}
		}
	}
}

func (s *stage) mostFlows() int { return len(s.seats) * min(len(s.seats), int(s.settings.GroupMax)) }

// flowsToPace is far below the most in a large stage, if it has few owners.
func (s *stage) flowsToPace() int {
	const usual = 12 // for each seat, before there are slices
	if s.isLarge() {
		return max(len(s.pacer.Flows), usual*len(s.seats))
	}
	return s.mostFlows()
}

func (s *stage) isDue(now time.Time) bool {
	every, isIdle := s.beat().pace, !s.started() && !s.rehearsing()
	if s.crowded && isIdle && !s.has(func(seat *seat) bool { return seat.quarantined }) {
		every = idlePaceEvery
	}
	return !s.postponed && !s.isDecided() && now.Sub(s.pacedAt) >= every-TickEvery/2
}

// canWait reports whether the stage may sit this tick out altogether.
func (s *stage) canWait(now time.Time) bool {
	if s.schedule == nil {
		return s.mayWait && s.postponed
	}
	troubled := func(seat *seat) bool { return seat.isPresumed() || seat.isMember() == seat.IsQuiet(now) } // it may be going, or coming back
	overdue := s.started() && s.elapsed(now) >= s.deadline
	return s.crowded && !overdue && !s.isDue(now) && !s.isStale() && !s.has(troubled)
}

// A beat is how often things are done.
type beat struct {
	pace   time.Duration // a busy stage is paced
	report time.Duration // a busy peer reports
	remind time.Duration // any peer gets an order; a crowd's paces should come sooner
	look   time.Duration // the peers' states are looked at
}

func (t turns) beat() beat {
	if t.crowded {
		return beat{pace: crowdedPaceEvery, report: heartbeatEvery, remind: heartbeatEvery * 3 / 2, look: heartbeatEvery}
	}
	return beat{pace: paceEvery, report: paceEvery, remind: heartbeatEvery, look: viewEvery}
}
