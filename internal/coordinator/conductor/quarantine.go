package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer whose link cannot meet the deadline is quarantined, so that it does not cost a deadline in every round.
// Its link is retested with filler while the others work, and is back as soon as it passes.

const (
	// A doomed peer is dropped at once, but the step is not decided before this, so that a short dip costs no peer its place.
	appealFor = 5500 * time.Millisecond
	// A quarantined peer's link is tried for this long, a few times in each step, against a few owners.
	retestFor      = 4 * time.Second
	retestPartners = 3
	// It is sent this many times what the deadline needs.
	retestMargin = 1.6
)

// noteSlow records that a member was dropped for its upload.
func (s *stage) noteSlow(now time.Time, seat *seat) {
	why := seat.dropped(pb.Drop_REASON_TOO_SLOW, "its upload did not finish within the deadline of %v", s.deadline)
	// A link that was never found full gets the benefit of the doubt, once.
	suspect := seat.up.Found() || seat.overdue
	if seat.quarantined, seat.overdue = suspect && !s.canMeetDeadline(seat), true; seat.quarantined {
		why = s.tooSlow(seat)
	}
	s.noteDrop(now, seat, why)
}

func (s *stage) tooSlow(seat *seat) *pb.Drop {
	const mbit = 1e6 / 8
	return seat.dropped(pb.Drop_REASON_TOO_SLOW,
		"its uplink (%.1f Mbit/s) is too slow for the deadline, which needs %.1f; it is let back in when it is faster",
		seat.up.Sure()/mbit, s.neededRate()/mbit)
}

// canMeetDeadline reports whether the uplink has shown that it could move the vector in time.
func (s *stage) canMeetDeadline(seat *seat) bool {
	const margin = 1.1
	return !seat.contributes() || seat.up.Sustained() > margin*s.neededRate()
}

// reviewQuarantine lets a peer out of quarantine if its link has shown enough.
func (s *stage) reviewQuarantine(seat *seat) {
	seat.quarantined = seat.quarantined && !s.canMeetDeadline(seat)
}

// liftQuarantines gives the quarantined another try when nobody else could aggregate, or be their retest's partner.
func (s *stage) liftQuarantines(now time.Time) {
	serves := func(seat *seat) bool {
		return !seat.quarantined && !seat.absent && seat.aggregates() && seat.absence(now) == nil
	}
	if s.started() || slices.ContainsFunc(s.seats, serves) {
		return
	}
	for _, seat := range s.seats {
		seat.quarantined = false
	}
}

// isAppealing reports whether a peer that was dropped early can still get back in by showing that its link has recovered.
func (s *stage) isAppealing(now time.Time, seat *seat) bool {
	return !seat.isMember() && now.Before(seat.appealUntil) && now.Before(s.round.Due(seat.index))
}

// hearAppeals takes back the peers whose links have recovered in time.
func (s *stage) hearAppeals(now time.Time) {
	for _, seat := range s.seats {
		if s.isYoung(now) && !seat.wasDroppedInRound() {
			s.reviewQuarantine(seat) // its retest may have ended just after the step opened
		}
		if s.isAppealing(now, seat) && s.canMeetDeadline(seat) && !seat.IsQuiet(now) && seat.cuts == 0 && s.admit(now, seat) {
			s.log.Info("admitted on appeal", "stage", s.index, "step", s.step, "peer", seat.name)
			s.allow(seat, s.round.Due(seat.index).Add(now.Sub(seat.droppedAt)))
			seat.quarantined, seat.overdue, seat.doomedAt, seat.appealUntil = false, false, time.Time{}, time.Time{}
			seat.up.Recover(now)
			seat.down.Recover(now)
		}
	}
}
