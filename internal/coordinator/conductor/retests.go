package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

const (
	// A link is tried for this long, a few times in each step, against a few owners.
	retestFor      = 4 * time.Second
	retestPartners = 3
	// It is sent this many times what the deadline needs.
	retestMargin = 1.6
)

// tryLinks readies the gauges for a new step. No link starts one on an estimate that would miss the deadline.
// A newcomer is taken to be as fast as the slowest member, and whatever it claims, no faster than most.
func (s *stage) tryLinks(now time.Time) {
	var rates []float64
	for _, seat := range s.seats {
		seat.up.Relax()
		seat.down.Relax()
		if !seat.quarantined && seat.measured {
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
		if seat.isAsked(now) || (seat.measured && gauge.Rate() < s.neededRate()) {
			gauge.Try(now, retestMargin*s.neededRate())
		}
	}
}

// isRetesting reports whether a quarantined peer's link is being tried: while the stage works, and until it passes.
func (s *stage) isRetesting(now time.Time, seat *seat) bool {
	due := (s.started() || now.Sub(s.openedAt) < retestFor) && now.Sub(seat.triedAt) < retestFor && !seat.IsUnheard(now)
	return (due || s.isAppealing(now, seat)) && !s.canMeetDeadline(seat)
}

// retests are the flows of filler on which quarantined peers show what their links can do now.
func (s *stage) retests(now time.Time) (flows []*flow) {
	if s.rehearsing() {
		return s.neighbourly()
	}
	for _, seat := range s.seats {
		if seat.isAsked(now) && now.Sub(seat.triedAt) > max(retestFor, seconds(s.seconds/3)) {
			s.tryLink(now, seat)
		}
	}
	if !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isAsked(now) }) {
		return nil
	}
	partners := slices.DeleteFunc(slices.Clone(s.seats), func(seat *seat) bool { return !seat.isActive() || !seat.aggregates() })
	slices.SortStableFunc(partners, func(a, b *seat) int { return cmp.Compare(b.up.Sure(), a.up.Sure()) })
	partners = partners[:min(len(partners), retestPartners)]
	for _, seat := range s.seats {
		for _, partner := range partners {
			if size := 1 + s.layout.Chunks()/len(partners); seat.isAsked(now) && !seat.isMember() && s.isRetesting(now, seat) {
				flows = append(flows,
					&flow{ends: ends{seat.index, partner.index}, parts: size, filler: true},
					&flow{ends: ends{partner.index, seat.index}, results: size, filler: true})
			}
		}
	}
	return flows
}
