package conductor

import (
	"time"
)

// tick moves the step on. Each part goes by what those before it have found.
func (s *stage) tick(now time.Time) {
	if s.isPipelined() && !s.isConcluding() {
		s.followStep(now, s.oldest().work)
	}
	if !s.isOpen() || s.canWait(now) {
		return
	}
	s.skip(now)
	if s.isOpen() {
		s.rollBack(now)
	}
	if s.isDecided() || len(s.seats) == 0 {
		return
	}
	due := s.isDue(now) // for what takes the planner's time
	s.findWhoIsThere(now, due)
	s.keepTime(now, due)
	s.fixMembers(now)
	s.layOut(now, due)
	wasRetrying := s.round.IsRetrying()
	s.decide(now)
	if s.isDecided() || s.round.IsRetrying() != wasRetrying {
		return // if deciding dropped somebody, the slices are stale until the next tick
	}
	if s.isStale() {
		s.announce(now)
		due = true
	}
	if due {
		s.setPace(now)
	}
}

// findWhoIsThere says who is gone, back, held or cut off, and whether they are enough to begin.
func (s *stage) findWhoIsThere(now time.Time, due bool) {
	if due {
		s.rehearse(now)
	}
	s.callRoll(now)
	s.callGuests(now)
	s.callAttendants(now)
	s.hasRevoked = false
	s.seekSecond(now)
	wasWaiting := s.awaits != ""
	s.awaitMachines(now)
	if wasWaiting && s.awaits == "" && s.isPipelined() {
		s.followStep(now, s.followed) // or the contributions that were held would pass for lost
	}
	s.startForOutsiders(now)
	s.liftHolds(now)
	if due {
		s.settleCuts(now)
	}
	for _, seat := range s.peers {
		seat.falter.note(now, seat.IsQuiet(now))
		seat.hasFaltered = seat.hasFaltered || seat.falter.outlastsHiccup()
	}
}

// keepTime finds who holds a round up: a late sender is dropped, a stuck owner loses its slices, and a slow download is not waited for.
func (s *stage) keepTime(now time.Time, due bool) {
	if !s.started() {
		return
	}
	if due || s.outlook.Members == nil {
		situation := s.situation(now)
		s.outlook = situation.Forecast(situation.Layout)
		s.dropTheDoomed(now)
	}
	s.countUploads(now)
	s.dropTheAbsent(now)
	s.blameIntakes(now)
	s.blameUploads(now)
	s.blameDownloads(now)
	s.blameDisputes(now)
	s.blameDisks(now)
	s.blameLastKeeper(now)
}

// fixMembers has the round act on those findings.
func (s *stage) fixMembers(now time.Time) {
	s.review(now)
	s.callAttendants(now) // an owner that has just been dropped may keep its slices
	s.reviewContributions()
}

// layOut chooses the bits and the slices for those members.
func (s *stage) layOut(now time.Time, due bool) {
	s.recode(now, due)
	s.reslice(now, due)
	s.foretell(now)
}
