package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Whatever machines a step, a halt or an export waits for are in one list. The planner meets it if the run has any to spare, `status` shows it,
// and a step that has begun without them gives way to the plan that brings them.

// A need is one of a stage's. It stands while it is met too, or the planner would take from one stage what it gives to another.
type need struct {
	placement.Need
	// why is empty unless the open step waits for it.
	why string
	// isMetBy reports whether so many more peers would end that wait.
	isMetBy func(more int) bool
}

func (s *stage) needs(now time.Time) []need {
	disks := need{why: s.whyTooFewDisks(now, 0), isMetBy: func(more int) bool { return s.whyTooFewDisks(now, more) == "" }}
	second := need{why: cmp.Or(s.whyUnconfirmed(now), s.whyUnseconded()), isMetBy: func(int) bool { return !s.maySecondItself(now) }}
	if controls.IsProduction(s.settings, s.controls) {
		second.Trainers = 2
		if !s.archives.CountFor(now, s.archived(), nil) {
			disks.Disks = warrant.LeastDisks
		}
	}
	return []need{disks, second, s.tieBreaker()}
}

// tieBreaker is one more vote, for a stage whose replicas still differ after a replay. Its steps abort meanwhile, so none waits.
func (s *stage) tieBreaker() (n need) {
	if s.isTied() {
		n.Trainers = len(s.parties()) + 1
	}
	return n
}

func (s *stage) isTied() bool { return len(s.last.GetTie()) > 0 && s.last.Aborts() > 1 }

// maySecondItself gives two trainers that the stage has a deadline. One may only be slow to apply a result, or be catching up.
func (s *stage) maySecondItself(now time.Time) bool {
	mayVote := func(seat *seat) bool {
		hasFailed := seat.sitsOut.offWork && seat.sitsOut.hasFailed
		return !seat.isMissed(now) && !seat.onlyAggregates() && !seat.rests() && !hasFailed
	}
	return len(s.computersOf(mayVote)) > 1 && now.Sub(s.waitingSince) < s.deadline
}

// unmet lists those for which the open step waits.
func (s *stage) unmet(now time.Time) []need {
	return those(s.needs(now), func(n need) bool { return n.why != "" })
}

// whyNeedy is empty if the step waits for none.
func (s *stage) whyNeedy(now time.Time) string {
	return cmp.Or(each(s.needs(now), func(n need) string { return n.why })...)
}

// plannersNeed has all the stage's, and that of a coming edition: two computations of the last state, unless one peer's will do.
// One that all have left with a checked state asks for nobody, so that a latecomer goes where an export waits for it.
func (s *stage) plannersNeed(now time.Time) (all placement.Need) {
	if s.registrar.IsDeserted(s.index) && s.registrar.IsChecked(s.index) {
		return all
	}
	for _, n := range s.needs(now) {
		all = all.Max(n.Need)
	}
	if slices.ContainsFunc(s.stages, (*stage).isTied) { // no pair is parted for that
		all.Trainers = max(all.Trainers, 2)
	}
	if !controls.IsChanging(s.controls) {
		return all
	}
	trainers := those(s.seats, func(seat *seat) bool { return !seat.isMissed(now) && !seat.sitsOut.offWork && !seat.onlyAggregates() })
	if len(trainers) != 1 || !s.registrar.SufficesAtHalt(s.index, trainers[0].id) {
		all.Trainers = max(all.Trainers, 2)
	}
	return all
}

// isMissed reports whether a plan is made without the volunteer, though it may keep its seat.
func (v *volunteer) isMissed(now time.Time) bool {
	return v.last.GetLeaving() || now.Sub(latest(v.ReportedAt, v.ExcusedAt)) >= survey.MissedAfter
}

// isNeedy reports whether the stage has waited for machines for as long as those that it lacks may need to be back.
func (s *stage) isNeedy(now time.Time) bool {
	return !s.waitingSince.IsZero() && now.Sub(s.waitingSince) >= keepers.SilentAfter
}

// hasWaitedForHelp is the same, but a stage that would skip many steps to get any waits longer.
func (s *stage) hasWaitedForHelp(now time.Time) bool {
	return s.isNeedy(now) && (!s.isFarFromPlan() || now.Sub(s.waitingSince) >= max(s.deadline, survey.SeatKeptFor))
}

// isFarFromPlan reports whether the stage would skip many steps to reach the newest plan.
func (s *stage) isFarFromPlan() bool {
	return placement.IsFarBehind(s.step, s.plans.Newest().FirstStepIn(s.index))
}

// isHelpComing reports whether the stage waits for machines, and the newest plan brings it enough.
func (s *stage) isHelpComing(now time.Time) bool {
	coming := len(those(s.planned(), func(v *volunteer) bool {
		seat := s.ownSeat(v.id)
		return (seat == nil || seat.rests()) && v.isPresent(now) && !v.restsUnder(s.plans.Newest())
	}))
	unmet := s.unmet(now)
	return coming > 0 && len(unmet) > 0 && !slices.ContainsFunc(unmet, func(n need) bool { return !n.isMetBy(coming) })
}

// givesWayToHelp reports whether a result that has so long lacked only machines should abort, for a plan that brings more.
// It waits for as long as a step takes, which its abort wastes.
func (s *stage) givesWayToHelp(now time.Time, waited time.Duration) bool {
	isNear := !controls.Halts(s.plans.Newest()) && !s.isFarFromPlan()
	return isNear && waited > keepers.SilentAfter+max(keepers.SilentAfter, s.period()) && s.isHelpComing(now)
}
