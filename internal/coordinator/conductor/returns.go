package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A member that was dropped for silence gets its place back if it was away for less than this.
const longestHiccup = 4500 * time.Millisecond

// readmit lets a peer that is able again into the step, if it may return.
func (s *stage) readmit(now time.Time, seat *seat) {
	assert.That(!seat.isMember(), "only a seat that is out returns")
	if seat.hello == nil {
		return // after a takeover everybody's silence starts anew, which is no sign of life
	}
	if s.mayReturn(now, seat) && s.admit(now, seat) {
		s.log.Info("admitted", "stage", s.index, "step", s.step, "peer", seat.name)
		s.noteHandIn(now, seat)
		seat.doomedAt, seat.appealUntil = time.Time{}, time.Time{}
	}
	seat.presumedAt = time.Time{}
}

// mayReturn is true before the round. In it, a return costs a retry, so that must be cheap, or the drop a mere hiccup.
func (s *stage) mayReturn(now time.Time, seat *seat) bool {
	reason := seat.drop.Reason
	switch {
	case seat.staysOut(), reason == pb.Drop_REASON_CUT_OFF && (seat.cutFromWorker || seat.IsQuiet(now)):
		return false
	case !s.round.IsTimed():
		return true
	case len(seat.contributions) > 0 && !seat.isOutFor(pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_CUT_OFF):
		return true // or its microbatches must be done again
	case s.hasMissedDeadline(now, seat), reason == pb.Drop_REASON_CATCHING_UP && s.keepsListening(seat):
		return false
	case seat.hadHiccup():
		return !s.isPastDeadline(now) || !seat.trailedAt.After(s.round.StartedAt()) // a straggler's time is up
	case s.isAppealing(now, seat):
		reachesAll := seat.cuts == 0 || s.isCutOnlyFromOutsiders(seat)
		return reachesAll && s.canMeetDeadline(seat) && !seat.IsQuiet(now)
	case reason == pb.Drop_REASON_CUT_OFF && s.isCutOnlyFromOutsiders(seat):
		return true
	case reason == pb.Drop_REASON_CUT_OFF, seat.isOutFor(pb.Drop_REASON_TOO_SLOW) && seat.wasDroppedInRound():
		return false // nothing has shown that the cause is gone
	}
	if !seat.Known() || now.Sub(seat.declinedAt) < reviseEvery {
		return false
	}
	seat.declinedAt = now
	owning := planner.Cannot
	if seat.isFitToOwn() {
		owning = planner.Takes
	}
	if s.isLarge() && s.admittingAt.Equal(now) {
		seat.declinedAt = time.Time{} // it has time to think about one in a tick
		return false
	}
	s.admittingAt = now
	return s.situation(now).Admits(seat.index, seat.contributes(), owning, s.round.Due(seat.index).Sub(now).Seconds(), s.lacksQuorum || seat.isNewcomer || s.isWeightless())
}

// isCutOnlyFromOutsiders reports whether all from whom a peer is cut are out as well, so that its own drop gains nothing.
// Cuts are found one by one, and the first to go may be on the side that stays.
func (s *stage) isCutOnlyFromOutsiders(peer *seat) bool {
	return peer.cuts > 0 && !s.isCutFromAnyAtWork(peer)
}

// hadHiccup reports whether a peer that was dropped for silence was only presumed gone, or soon came back.
func (s *seat) hadHiccup() bool {
	soonBack := s.wasDroppedInRound() && s.backAt.After(s.droppedAt) && s.wasAwayFor < longestHiccup
	return s.drop.Reason == pb.Drop_REASON_SILENT && (s.isPresumed() || soonBack)
}

// isAppealing reports whether a peer that was dropped early can still get back in by showing that its link has recovered.
func (s *stage) isAppealing(now time.Time, seat *seat) bool {
	return !seat.isMember() && now.Before(seat.appealUntil) && s.isInTime(now, seat)
}

func (s *stage) isInTime(now time.Time, seat *seat) bool { return now.Before(s.round.Due(seat.index)) }

func (s *seat) wasDroppedInRound() bool {
	return s.stage.started() && s.droppedAt.After(s.stage.round.StartedAt())
}

// awaitsVerdict reports whether a peer is out of the step that may still turn out to be alive, or fast enough, or in time.
func (s *stage) awaitsVerdict(now time.Time) bool {
	return s.awaitsWeight(now) || s.has(func(seat *seat) bool {
		presumed := !seat.isMember() && now.Sub(seat.presumedAt) < longestHiccup
		alive := seat.silence(now) == nil
		// Nobody hears one whose connections were flushed until it has dialled again.
		appeals := s.isAppealing(now, seat) && (alive || seat.flush)
		mayBeAlive := presumed && alive
		awaited := mayBeAlive || appeals
		return awaited && (!s.started() || s.isInTime(now, seat))
	})
}

// awaitsWeight keeps a step without weight open until its deadline, for the trainers that have missed an earlier one. Such steps
// would otherwise abort as fast as they open, and no trainer would ever be in time for one again.
func (s *stage) awaitsWeight(now time.Time) bool {
	mayCome := func(seat *seat) bool {
		return seat.isOutAsAbsent() && seat.contributes() && seat.isThere(now)
	}
	return !s.isPipelined() && !s.isPastDeadline(now) && s.isWeightless() && s.has(mayCome)
}

// noteMiss expects an absent peer again if it has missed a step only because nobody waited for it.
// Otherwise a trainer that is slower than a round, though well within the deadline, could never come back.
func (s *stage) noteMiss(now time.Time, seat *seat) {
	miss := seat.last.Miss
	if miss.GetStep() <= seat.missedStep || miss.Step >= s.step {
		return
	}
	if !miss.Weightless { // a weight of 0 renews no vote, late or not
		seat.lateIn = s.step
	}
	expected := seat.contributes()
	seat.missedStep, seat.weightless = miss.Step, miss.Weightless
	if seat.contributes() != expected {
		s.reroute(now)
	}
	if !s.isPipelined() {
		seat.sitsOut.noteHandIn()
	}
	if miss.Step+s.last.Aborts() >= s.step {
		s.haste.CameLate(seat.id)
	}
	if now.Sub(s.recentStarts[miss.Step])-time.Duration(miss.AgeMs)*time.Millisecond < s.deadline {
		seat.absent = false
	}
}
