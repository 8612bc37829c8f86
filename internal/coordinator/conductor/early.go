package conductor

import "time"

// In a pipeline, peers on slow uplinks are released early, and upload while the others compute. Their hand-ins start the
// round, so that bytes move and deaths are repaired, but not its clock: that runs from the last planned hand-in.

// lead is how long before its stage the plan has a peer hand in.
func (s *seat) lead() time.Duration { return seconds(s.stage.leadsS[s.id]) }

// wasReleased reports whether the peer finished the open step's microbatches before its stage did.
func (s *seat) wasReleased() bool {
	return s.shift().GetEarly()
}

// isEarly reports whether the others still compute, as the dealer knows or for all that such a peer knows.
func (s *seat) isEarly() bool {
	return s.stage.awaitsDealer() || (s.wasReleased() && !s.shift().Closed)
}

// awaitsDealer reports whether no dealer can have ended the stage's microbatches, whatever a peer says.
func (s *stage) awaitsDealer() bool {
	d := s.dealer()
	return s.isPipelined() && s.step > s.inheritedStep && (d == nil || !d.IsClosed(s.index))
}

// isDraining reports whether the members' shares of the microbatches are all but known, while none can have begun to upload.
func (s *stage) isDraining() bool {
	return s.awaitsDealer() && s.dealer() != nil && s.dealer().HasDealtAll() && !s.hasBytesMoving()
}

// isEarly reports whether only such peers have handed in.
func (s *stage) isEarly() bool { return s.started() && !s.round.IsTimed() }

// startFor takes a member's hand-in as the start of the round, or of its clock.
func (s *stage) startFor(now time.Time, seat *seat) {
	switch {
	case s.round.IsTimed():
	case seat.isEarly():
		s.start(now, time.Time{})
	case seat.wasReleased():
		s.start(now, now)
	default:
		// Neither a trainer that runs ahead nor a time without a conductor counts, nor news that was long in coming.
		s.start(now, latest(seat.handedInAt, s.openedAt, s.awaitedAt, now.Add(-s.deadline/2)))
	}
}

// plannedElapsed is the time on the round's clock. Until that runs, it is less than nothing by what is left of the longest lead.
func (s *stage) plannedElapsed(now time.Time) time.Duration {
	if s.round.IsTimed() {
		return s.elapsed(now)
	}
	var longest time.Duration
	for _, seat := range s.seats {
		longest = max(longest, seat.lead())
	}
	if s.started() {
		longest -= now.Sub(s.firstHandInAt)
	}
	return -max(0, longest)
}
