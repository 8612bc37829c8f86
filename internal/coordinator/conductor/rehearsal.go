package conductor

import (
	"math"
	"time"
)

const (
	// A rehearsal waits for newcomers to stop arriving, and ends when the estimates have been steady for a while.
	rehearseAfter    = time.Second
	steadyFor        = 2500 * time.Millisecond
	longestRehearsal = 15 * time.Second
	// Filler that is still in the sockets needs this long to get out of the first round's way.
	drainFor = 1500 * time.Millisecond
	// Filler at full speed keeps the coordinators busy too, so stages take turns, of about this many peers each.
	rehearsersAtOnce = 128
	// But however many there are, they take no more turns than this.
	rehearsalTurns = 8
	// So many peers in a stage can fill the fastest link among them. With fewer, it takes other partners to show that.
	enoughPartners = 10
)

// A rehearsal runs a stage's real pattern of traffic with filler while the stage is idle. It measures the
// links as the rounds will use them, and leaves the connections warm.
type rehearsal struct {
	rehearsalBeganAt time.Time // zero while there is none
	steadySince      time.Time // since when a round has looked as long as it does
	steadySeconds    float64
	rehearsedSeats   int
	rehearsedPlan    uint64
	rehearsedAt      time.Time
	lastIdle         time.Duration // how long the stage waited for its last round to begin
}

func (s *stage) rehearsing() bool { return !s.rehearsalBeganAt.IsZero() }

func (s *stage) isRehearsed() bool {
	return !s.rehearsing() && (s.last != nil || s.started() || s.rehearsedPlan == s.plan.Version || (s.rehearsesOnce() && s.isMeasured()))
}

// rehearsesOnce is true of a pipeline with large stages. What it needs to know of a link holds under any plan.
func (c *commons) rehearsesOnce() bool {
	return c.isPipelined() && len(c.volunteers) >= enoughPartners*len(c.stages)
}

// isMeasured reports whether all the stage's peers have been, here or in another.
func (s *stage) isMeasured() bool {
	return !s.has(func(seat *seat) bool { return !seat.measured && (seat.hello == nil || seat.isActive()) })
}

// rehearse begins and ends rehearsals. There is one for each plan until the first step, unless one is enough, and later one
// whenever the stage has stood idle with a peer that was never measured.
func (s *stage) rehearse(now time.Time) {
	if s.started() || s.isPiping() {
		s.endRehearsal()
		return
	}
	if s.rehearsing() {
		s.noteForecast(now)
		if s.isSteady(now) || now.Sub(s.rehearsalBeganAt) > s.longestRehearsal() {
			s.log.Info("rehearsed", "stage", s.index, "plan", s.plan.Version, "took", now.Sub(s.rehearsalBeganAt))
			s.endRehearsal()
			s.finishRehearsal(now)
		}
		return
	}
	unmeasured := s.has(func(seat *seat) bool {
		return seat.isActive() && seat.hello != nil && !seat.measured && seat.usesLink()
	})
	idle := now.Sub(s.openedAt)
	hasTime := s.last == nil || max(idle, s.lastIdle) > rehearseAfter+steadyFor+drainFor // one that is cut short only delays the round
	if (unmeasured || !s.isRehearsed()) && idle > rehearseAfter && hasTime {
		s.share(func(all *shared) {
			turns := min(max(1, (len(s.volunteers)+rehearsersAtOnce/2)/rehearsersAtOnce), rehearsalTurns)
			if all.rehearsals*turns < len(s.volunteers) {
				all.rehearsals, s.rehearsedSeats, s.rehearsalBeganAt = all.rehearsals+len(s.seats), len(s.seats), now
			}
		})
	}
}

// usesLink reports whether a step sends anything over a seat's link. One that is alone shows nothing of it, and must
// not be held to the guess once it has company.
func (s *seat) usesLink() bool { return len(s.flows) > 0 || s.stage.isPipelined() }

// noteForecast notes when the time that a round would take has last changed by much.
func (s *stage) noteForecast(now time.Time) {
	const much = 0.1
	if math.Abs(s.pacer.Takes.Seconds-s.steadySeconds) > much*s.pacer.Takes.Seconds {
		s.steadySeconds, s.steadySince = s.pacer.Takes.Seconds, now
	}
}

// isSteady reports whether the rehearsal has stopped teaching what a plan needs: how long a round takes, and what each
// peer could carry for others. The rounds find out the rest.
func (s *stage) isSteady(now time.Time) bool {
	learning := s.count(func(seat *seat) bool {
		return (seat.aggregates() || s.isPipelined()) && now.Sub(s.estimator.LearntAt(seat.id)) < steadyFor
	})
	return now.Sub(latest(s.rehearsalBeganAt, s.openedAt, s.steadySince)) > steadyFor && learning <= len(s.seats)/20
}

// longestRehearsal is shorter in a pipeline. There a plan made from measurements moves most peers, which would have
// every stage rehearse at length again, and the microbatches find out for themselves what a link has to spare.
func (s *stage) longestRehearsal() time.Duration {
	switch {
	case !s.isPipelined():
		return longestRehearsal
	case s.has(func(seat *seat) bool { return seat.isActive() && !seat.measured }):
		return longestRehearsal * 2 / 3
	}
	return longestRehearsal / 3
}

func (s *stage) endRehearsal() {
	if !s.rehearsing() {
		return
	}
	s.share(func(all *shared) { all.rehearsals -= s.rehearsedSeats })
	s.rehearsalBeganAt = time.Time{}
}

// finishRehearsal takes the figures of a rehearsal that ran its course.
func (s *stage) finishRehearsal(now time.Time) {
	s.rehearsedPlan, s.rehearsedAt, s.changed = s.plan.Version, now, true
	for _, seat := range s.seats {
		if seat.isActive() && seat.hello != nil {
			seat.measured = seat.measured || seat.usesLink()
			seat.quarantined = seat.contributes() && s.isHopeless(seat, outbound)
		}
	}
}
