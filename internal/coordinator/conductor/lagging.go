package conductor

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A plan begins beyond the foremost stage, and no peer goes back to an earlier step. So a stage that lags does its steps with
// the peers that it has, and with the newcomers that package plans seats sooner. This file is for a stage that has nobody left, or one disk.

// Nothing tells a hung trainer from one that computes, so its stage keeps its steps for this long at least.
const longestComputing = 5 * time.Minute

// skip aborts the open step if the stage has to reach a coming plan.
func (s *stage) skip(now time.Time) {
	next := s.plans.Newest()
	first := next.FirstStepIn(s.index)
	s.skipsTo = min(s.skipsTo, first)
	if s.plan == nil || s.step >= first {
		return
	}
	mayHurry := !controls.Halts(next) && !s.started()
	isBoundForHalt := controls.IsChanging(s.controls) && !s.started() // which an edition waits for, unlike a pause
	if mayHurry && s.skipsTo <= s.step && s.isExposed(now) {          // that disk's death would cost more than the steps do
		s.skipsTo = first
	}
	switch {
	case s.isAbandoned(now) && s.isAwaitedByHeirs(now):
		s.abort(now, "the stage had no peers that could train")
	case mayHurry && s.step < s.skipsTo:
		s.abort(now, fmt.Sprintf("the stage lags, and only one peer has its weights, so it skips to step %d, from which it has more", s.skipsTo))
	case (mayHurry || isBoundForHalt) && s.hasWaitedForHelp(now) && s.isHelpComing(now):
		s.abort(now, fmt.Sprintf("the stage had too few machines, so it skips to step %d, from which it has more", first))
	}
}

// isAwaitedByHeirs reports whether the newest plan has somebody who waits to take the stage over. In a pipeline the other stages wait.
func (s *stage) isAwaitedByHeirs(now time.Time) bool {
	takesOver := func(v *volunteer) bool { return v.isPresent(now) && !v.sitsOut.offWork && !v.onlyAggregates() }
	return s.isPipelined() || slices.ContainsFunc(s.planned(), takesOver)
}

// planned lists the volunteers that the newest plan places in the stage, but for those that are forgotten.
func (s *stage) planned() []*volunteer {
	all := each(plans.PeersIn(s.plans.Newest(), s.index), func(id uint64) *volunteer { return s.volunteers[id] })
	return those(all, func(v *volunteer) bool { return v != nil })
}

// isExposed reports whether one peer at most stays with the stage's state, and those who could join it would not soon.
func (s *stage) isExposed(now time.Time) bool {
	present := those(s.seats, func(seat *seat) bool { return seat.isThere(now) })
	if s.isPipelined() || s.archives.AreCountedOn() || len(those(present, (*seat).hasStanding)) != 1 || slices.ContainsFunc(present, (*seat).mayHaveTheOnlyWeights) {
		return false
	}
	staying, coming := 0, 0
	for _, id := range plans.PeersIn(s.plans.Newest(), s.index) {
		switch v := s.volunteers[id]; {
		case s.ownSeat(id) != nil:
			staying++
		case v == nil || v.silence(now) != nil:
		case s.plans.SeatsSoon(s.front(), id):
			return false
		default:
			coming++
		}
	}
	return staying <= 1 && coming > 0
}

func (s *stage) isAbandoned(now time.Time) bool {
	return !s.has(func(seat *seat) bool { return s.mayBegin(now, seat) })
}

// mayBegin reports whether a seat may yet hand in for the open step. Where no other stage is held up, one that has said
// no goodbye has a deadline to come back, and where many steps are at stake no less than it keeps its place in the plan.
func (s *stage) mayBegin(now time.Time, seat *seat) bool {
	switch {
	case s.isPipelined(), seat.last.GetLeaving():
		return s.mayTrain(now, seat)
	case seat.isThere(now):
		mayCompute := seat.last.GetHasTrainer() && seat.sitsOut.lasted < longestComputing
		return (mayCompute || !seat.sitsOut.idles) && !seat.onlyAggregates() && s.mayTrain(now, seat)
	}
	patience := s.deadline
	isUnheard := seat.last == nil // it may still follow the last leader
	if isUnheard || placement.IsFarBehind(s.step, s.plans.Newest().GetFirstStep()) {
		patience = max(patience, survey.SeatKeptFor)
	}
	return seat.mayComeBack() && now.Sub(seat.lastThereAt()) < patience
}

// callLaggards has the peers that a plan moves to an empty stage from far behind come between two rounds, while its last
// holders may still be there to give them its state. Other movers finish their steps first.
func (s *stage) callLaggards() {
	if !s.entangled || s.step < s.plans.Newest().GetFirstStep() || s.has((*seat).staysAtWork) {
		return
	}
	for _, mover := range s.seats {
		if !mover.isElsewhere() || mover.hasMovedOn() {
			continue
		}
		switch old := mover.seat.stage; {
		case !placement.IsFarBehind(old.step, s.step):
		case old.dependsOn(mover.volunteer):
			s.surveyor.NoteWorkers()
		case !old.started() && old.has((*seat).staysAtWork):
			mover.seat = mover
		}
	}
}

func (s *seat) staysAtWork() bool {
	trains := s.isHome() && s.last.GetHasTrainer() && !s.sitsOut.offWork && s.isThere(s.stage.tickedAt)
	return trains && s.stage.plans.StageOf(s.id) == s.stage.index
}

// dependsOn reports whether the stage would have no owner without one of its peers. None that leaves its seat behind can be a guest.
func (s *stage) dependsOn(owner *volunteer) bool {
	for _, v := range s.volunteers {
		seat := s.seatOf[v.id]
		isAtHand := seat == nil || seat.follows()
		if v != owner && isAtHand && v.aggregates() && v.isPresent(s.tickedAt) {
			return false
		}
	}
	return owner.aggregates()
}
