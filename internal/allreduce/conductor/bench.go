package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer whose link cannot meet the deadline is benched, so that it does not cost a deadline in every round.
// It auditions with filler while the others work, and is back as soon as it passes.

const (
	// A doomed peer is dropped at once, but the step is not decided before this, so that a short dip costs no peer its place.
	appealFor = 5500 * time.Millisecond
	// A benched peer's link is tried for this long, a few times in each step, against a few owners.
	auditionFor      = 4 * time.Second
	auditionPartners = 3
	// It is sent this many times what the deadline needs.
	auditionMargin = 1.6
)

// noteSlow records that a member was dropped for its upload.
func (s *stage) noteSlow(now time.Time, seat *seat) {
	why := seat.dropped(pb.Drop_REASON_TOO_SLOW, "its upload did not finish within the deadline of %v", s.deadline)
	// A link that was never found full gets the benefit of the doubt, once.
	suspect := seat.up.Found() || seat.overdue
	if seat.benched, seat.overdue = suspect && !s.canMeetDeadline(seat), true; seat.benched {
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

// reviewBench lets a peer off the bench if its link has shown enough.
func (s *stage) reviewBench(seat *seat) { seat.benched = seat.benched && !s.canMeetDeadline(seat) }

// emptyBench gives the benched another try when nobody else could aggregate, or be their audition's partner.
func (s *stage) emptyBench(now time.Time) {
	serves := func(seat *seat) bool {
		return !seat.benched && !seat.absent && seat.aggregates() && seat.absence(now) == nil
	}
	if s.started() || slices.ContainsFunc(s.seats, serves) {
		return
	}
	for _, seat := range s.seats {
		seat.benched = false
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
			s.reviewBench(seat) // its audition may have ended just after the step opened
		}
		if s.isAppealing(now, seat) && s.canMeetDeadline(seat) && !seat.IsQuiet(now) && seat.cuts == 0 && s.admit(now, seat) {
			s.log.Info("admitted on appeal", "stage", s.index, "step", s.step, "peer", seat.name)
			s.round.Extend(seat.index, now.Sub(seat.droppedAt))
			seat.benched, seat.overdue, seat.doomedAt, seat.appealUntil = false, false, time.Time{}, time.Time{}
			seat.up.Recover(now)
			seat.down.Recover(now)
		}
	}
}

// tryLinks readies the gauges for a new step. No link starts one on an estimate that would miss the deadline.
// A newcomer is taken to be as fast as the slowest member, and whatever it claims, no faster than most.
func (s *stage) tryLinks(now time.Time) {
	var rates []float64
	for _, seat := range s.seats {
		seat.up.Relax()
		seat.down.Relax()
		if s.reviewBench(seat); !seat.benched && seat.measured {
			rates = append(rates, seat.up.Sure())
		}
		s.tryLink(now, seat)
	}
	slices.Sort(rates)
	for _, seat := range s.seats {
		for _, gauge := range [2]*bandwidth.Gauge{seat.up, seat.down} {
			if !seat.measured && len(rates) > 0 {
				gauge.Doubt(rates[len(rates)/2])
				gauge.Try(now, rates[0])
			}
		}
	}
}

// tryLink has traffic test whether a link is fast enough for the deadline.
func (s *stage) tryLink(now time.Time, seat *seat) {
	seat.triedAt = now
	for _, gauge := range [2]*bandwidth.Gauge{seat.up, seat.down} {
		if seat.benched || (seat.measured && gauge.Rate() < s.neededRate()) {
			gauge.Try(now, auditionMargin*s.neededRate())
		}
	}
}

// isAuditioning reports whether a benched peer's link is being tried: while the stage works, and until it passes.
func (s *stage) isAuditioning(now time.Time, seat *seat) bool {
	due := (s.started() || now.Sub(s.openedAt) < auditionFor) && now.Sub(seat.triedAt) < auditionFor && !seat.IsUnheard(now)
	return (due || s.isAppealing(now, seat)) && !s.canMeetDeadline(seat)
}

// auditions are the flows of filler on which benched peers show what their links can do now.
func (s *stage) auditions(now time.Time) (flows []*flow) {
	if s.rehearsing() {
		return s.neighbourly()
	}
	for _, seat := range s.seats {
		if seat.benched && now.Sub(seat.triedAt) > max(auditionFor, seconds(s.seconds/3)) {
			s.tryLink(now, seat)
		}
	}
	if !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.benched }) {
		return nil
	}
	partners := slices.DeleteFunc(slices.Clone(s.seats), func(seat *seat) bool { return !seat.isActive() || !seat.aggregates() })
	slices.SortStableFunc(partners, func(a, b *seat) int { return cmp.Compare(b.up.Sure(), a.up.Sure()) })
	partners = partners[:min(len(partners), auditionPartners)]
	for _, seat := range s.seats {
		for _, partner := range partners {
			if size := 1 + s.layout.Chunks()/len(partners); seat.benched && !seat.isMember() && s.isAuditioning(now, seat) {
				flows = append(flows,
					&flow{ends: ends{seat.index, partner.index}, parts: size, filler: true},
					&flow{ends: ends{partner.index, seat.index}, results: size, filler: true})
			}
		}
	}
	return flows
}
