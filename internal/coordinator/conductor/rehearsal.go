package conductor

import (
	"slices"
	"time"
)

const (
	// A rehearsal waits for newcomers to stop arriving, and ends when the gauges have been steady for a while.
	rehearseAfter    = time.Second
	steadyFor        = 2500 * time.Millisecond
	longestRehearsal = 15 * time.Second
	// Filler that is still in the sockets needs this long to get out of the first round's way.
	drainFor = 1500 * time.Millisecond
	// Stages share sites and coordinators, and would measure each other.
	rehearsalsAtOnce = 2
	// But however many there are, they take no more turns than this.
	rehearsalTurns = 8
)

// A rehearsal runs a stage's real pattern of traffic with filler while the stage is idle. It measures the
// links as the rounds will use them, and leaves the connections warm.
type rehearsal struct {
	rehearsalBeganAt time.Time // zero while there is none
	rehearsedPlan    uint64
	rehearsedAt      time.Time
	lastIdle         time.Duration // how long the stage waited for its last round to begin
}

func (s *stage) rehearsing() bool { return !s.rehearsalBeganAt.IsZero() }

// isExploring reports whether the slices are cut to learn about the links. Between steps, a round may begin on them at any moment.
func (s *stage) isExploring() bool { return s.rehearsing() && s.last == nil }

func (s *stage) isRehearsed() bool {
	return !s.rehearsing() && (s.last != nil || s.started() || s.rehearsedPlan == s.plan.Version)
}

// rehearse begins and ends rehearsals. There is one for each plan until the first step, and later one
// whenever the stage has stood idle with a peer that was never measured.
func (s *stage) rehearse(now time.Time) {
	if s.started() || s.isPiping() {
		s.endRehearsal(now)
		return
	}
	if s.rehearsing() {
		for _, seat := range s.seats {
			// An owner's downlink fills only as its slice grows, and its slice only as its downlink is proven.
			// Few lines are slower down than up, so the uplink breaks the circle.
			seat.down.Expect(now, seat.up.Proven())
		}
		gauges, leaping := s.links().gauges, 0
		for _, gauge := range gauges {
			if gauge != nil && now.Sub(gauge.LeaptAt()) < steadyFor {
				leaping++
			}
		}
		steady := now.Sub(latest(s.rehearsalBeganAt, s.openedAt)) > steadyFor && leaping <= len(gauges)/50
		if steady || now.Sub(s.rehearsalBeganAt) > s.longestRehearsal() {
			s.log.Info("rehearsed", "stage", s.index, "plan", s.plan.Version, "took", now.Sub(s.rehearsalBeganAt))
			s.endRehearsal(now)
			s.finishRehearsal(now)
		}
		return
	}
	unmeasured := slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isActive() && seat.hello != nil && !seat.measured })
	idle := now.Sub(s.openedAt)
	hasTime := s.last == nil || max(idle, s.lastIdle) > rehearseAfter+steadyFor+drainFor // one that is cut short only delays the round
	if (unmeasured || !s.isRehearsed()) && idle > rehearseAfter && hasTime {
		s.share(func(all *shared) {
			if all.rehearsals < max(rehearsalsAtOnce, len(s.stages)/rehearsalTurns) {
				all.rehearsals, s.rehearsalBeganAt = all.rehearsals+1, now
			}
		})
	}
}

// longestRehearsal is shorter in a pipeline. There a plan made from measurements moves most peers, which would have
// every stage rehearse at length again, and the microbatches find out for themselves what a link has to spare.
func (s *stage) longestRehearsal() time.Duration {
	switch {
	case !s.isPipelined():
		return longestRehearsal
	case slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isActive() && !seat.measured }):
		return longestRehearsal * 2 / 3
	}
	return longestRehearsal / 3
}

func (s *stage) endRehearsal(now time.Time) {
	if !s.rehearsing() {
		return
	}
	// One that is cut short has shown next to nothing, which must not be taken for all that the links can carry.
	const leastToLearnFrom = 1500 * time.Millisecond
	took := now.Sub(s.rehearsalBeganAt)
	s.share(func(all *shared) { all.rehearsals-- })
	if s.rehearsalBeganAt = (time.Time{}); took < leastToLearnFrom {
		return
	}
	for _, gauge := range s.links().gauges {
		if gauge != nil {
			gauge.Settle()
		}
	}
}

// finishRehearsal takes the figures of a rehearsal that ran its course.
func (s *stage) finishRehearsal(now time.Time) {
	s.rehearsedPlan, s.rehearsedAt, s.changed = s.plan.Version, now, true
	for _, seat := range s.seats {
		if seat.isActive() && seat.hello != nil {
			seat.measured = true
			seat.quarantined = seat.contributes() && s.isTrickle(seat.up)
		}
	}
}
