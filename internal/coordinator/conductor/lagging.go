package conductor

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Without microbatches, a stage can fall far behind. Package plans lets newcomers come to it sooner. These are the ways out for other peers.

// callLaggards has the peers that a plan moves here from far behind come between two rounds, and leave their steps there
// to those who stay.
func (s *stage) callLaggards() {
	if !s.entangled || s.step < s.plans.Newest().GetFirstStep() {
		return
	}
	for _, mover := range s.seats {
		if !mover.isElsewhere() || mover.hasMovedOn() {
			continue
		}
		old := mover.seat.stage
		stays := func(seat *seat) bool {
			trains := seat.isHome() && seat.last.GetHasTrainer() && seat.absence(s.tickedAt) == nil
			return trains && s.plans.StageOf(seat.id) == old.index
		}
		if placement.IsFarBehind(old.step, s.step) && !old.started() && slices.ContainsFunc(old.seats, stays) {
			mover.seat = mover
		}
	}
}

// skipToPlan is the last resort of a stage that no newcomer comes to, and that has nobody at work with any weight, or its
// state with one peer only. It aborts its steps up to the plan that moves others there, while they can still get that state.
func (s *stage) skipToPlan(now time.Time) {
	next := s.plans.Newest()
	s.skipsTo = min(s.skipsTo, next.FirstStepIn(s.index))
	if s.plan == nil || s.step >= next.FirstStepIn(s.index) || controls.Halts(next) {
		return
	}
	if !s.isOpen() || s.started() {
		return
	}
	if s.skipsTo <= s.step && s.needsSkip(now) {
		s.skipsTo = next.FirstStepIn(s.index)
	}
	if s.step < s.skipsTo {
		s.abort(now, fmt.Sprintf("the stage lags and has at most one peer at work, so it skips to step %d, from which it has more", s.skipsTo))
	}
}

func (s *stage) needsSkip(now time.Time) bool {
	if s.isPipelined() || s.isSilent(now) {
		return false
	}
	var coming []uint64
	staying := 0
	for _, id := range plans.PeersIn(s.plans.Newest(), s.index) {
		if v := s.volunteers[id]; s.isSeated(id) {
			staying++
		} else if v != nil && v.silence(now) == nil {
			coming = append(coming, id)
		}
	}
	present := those(s.seats, func(seat *seat) bool { return seat.absence(now) == nil })
	switch {
	case len(coming) == 0:
		return false
	case !slices.ContainsFunc(present, func(seat *seat) bool { return !seat.sitsOut.offWork }):
		return true
	case s.count(func(seat *seat) bool { return seat.last.GetStanding() != nil }) == 0, slices.ContainsFunc(present, (*seat).mayHaveTheOnlyWeights):
		return false // trainers without a state have nothing to pass on, and would have to go through the skipped steps one by one
	case slices.ContainsFunc(coming, func(id uint64) bool { return s.plans.SeatsSoon(s.front(), id) }):
		return false
	}
	isExposed := staying == 0 || (staying == 1 && !s.archives.AreCountedOn())
	return isExposed || !slices.ContainsFunc(present, func(seat *seat) bool { return !seat.sitsOut.offWork && !seat.weightless })
}
