package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/throughput"
)

const (
	// A rehearsal waits for newcomers to stop arriving, and ends when the gauges have been steady for a while.
	rehearseAfter    = time.Second
	steadyFor        = 2500 * time.Millisecond
	longestRehearsal = 15 * time.Second
	// Filler that is still in the sockets needs this long to get out of the first round's way.
	drainFor = 1500 * time.Millisecond
	// Stages share sites and coordinators, and would measure each other.
	rehearsalsAtOnce = 2
	// But however many there are, they take no more turns than this.
	rehearsalTurns = 8

	// A benched peer's link is tried for this long, a few times in each step, against a few owners.
	auditionFor      = 4 * time.Second
	auditionPartners = 3
	// It is sent this many times what the deadline needs.
	auditionMargin = 1.6
)

// A rehearsal runs a stage's real pattern of traffic with filler while the stage is idle. It measures the
// links as the rounds will use them, and leaves the connections warm.
type rehearsal struct {
	rehearsalBeganAt time.Time // zero while there is none
	rehearsedPlan    uint64
	rehearsedAt      time.Time
}

func (s *stage) rehearsing() bool { return !s.rehearsalBeganAt.IsZero() }

func (s *stage) isRehearsed() bool {
	return !s.rehearsing() && (s.last != nil || s.started() || s.rehearsedPlan == s.plan.Version)
}

// rehearse begins and ends rehearsals. There is one for each plan until the first step, and later one
// whenever the stage has stood idle with a peer that was never measured.
func (s *stage) rehearse(now time.Time) {
	if s.started() || s.isPiping() {
		s.endRehearsal(now)
		return
	}
	if s.rehearsing() {
		for _, seat := range s.seats {
			// An owner's downlink fills only as its slice grows, and its slice only as its downlink is proven.
			// Few lines are slower down than up, so the uplink breaks the circle.
			seat.down.Expect(now, seat.up.Proven())
		}
		gauges, leaping := s.links().gauges, 0
		for _, gauge := range gauges {
			if gauge != nil && now.Sub(gauge.LeaptAt()) < steadyFor {
				leaping++
			}
		}
		steady := now.Sub(latest(s.rehearsalBeganAt, s.openedAt)) > steadyFor && leaping <= len(gauges)/50
		if steady || now.Sub(s.rehearsalBeganAt) > s.longestRehearsal() {
			s.log.Info("rehearsed", "stage", s.index, "plan", s.plan.Version, "took", now.Sub(s.rehearsalBeganAt))
			s.endRehearsal(now)
			s.finishRehearsal(now)
		}
		return
	}
	unmeasured := slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isActive() && seat.hello != nil && !seat.measured })
	if (unmeasured || !s.isRehearsed()) && now.Sub(s.openedAt) > rehearseAfter {
		s.share(func(all *shared) {
			if all.rehearsals < max(rehearsalsAtOnce, len(s.stages)/rehearsalTurns) {
				all.rehearsals, s.rehearsalBeganAt = all.rehearsals+1, now
			}
		})
	}
}

// longestRehearsal is shorter in a pipeline. There a plan made from measurements moves most peers, which would have
// every stage rehearse at length again, and the microbatches find out for themselves what a link has to spare.
func (s *stage) longestRehearsal() time.Duration {
	switch {
	case !s.isPipelined():
		return longestRehearsal
	case slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isActive() && !seat.measured }):
		return longestRehearsal * 2 / 3
	}
	return longestRehearsal / 3
}

func (s *stage) endRehearsal(now time.Time) {
	if !s.rehearsing() {
		return
	}
	// One that is cut short has shown next to nothing, which must not be taken for all that the links can carry.
	const leastToLearnFrom = 1500 * time.Millisecond
	took := now.Sub(s.rehearsalBeganAt)
	s.share(func(all *shared) { all.rehearsals-- })
	if s.rehearsalBeganAt = (time.Time{}); took < leastToLearnFrom {
		return
	}
	for _, gauge := range s.links().gauges {
		if gauge != nil {
			gauge.Settle()
		}
	}
}

// finishRehearsal takes the figures of a rehearsal that ran its course.
func (s *stage) finishRehearsal(now time.Time) {
	s.rehearsedPlan, s.rehearsedAt, s.changed = s.plan.Version, now, true
	for _, seat := range s.seats {
		if seat.isActive() && seat.hello != nil {
			seat.measured = true
			seat.benched = seat.up.Found() && seat.contributes() && doomMargin*seat.up.Rate() < s.neededRate()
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
		if seat.benched = seat.benched && !s.canMeetDeadline(seat); !seat.benched && seat.measured {
			rates = append(rates, seat.up.Sure())
		}
		s.tryLink(now, seat)
	}
	slices.Sort(rates)
	for _, seat := range s.seats {
		for _, gauge := range [2]*throughput.Gauge{seat.up, seat.down} {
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
	for _, gauge := range [2]*throughput.Gauge{seat.up, seat.down} {
		if seat.benched || (seat.measured && gauge.Rate() < s.neededRate()) {
			gauge.Try(now, auditionMargin*s.neededRate())
		}
	}
}

// neighbourly is filler among the peers behind a port. The round's own flows may all cross the port, and so
// never show what the peers could do for each other.
func (s *stage) neighbourly() (flows []*flow) {
	const partners = 4
	bySite := map[int][]*seat{}
	for _, seat := range s.seats {
		if s.ports[seat.site] != nil && seat.isActive() && seat.aggregates() {
			near := bySite[seat.site]
			for _, other := range near[max(0, len(near)-partners):] {
				for _, f := range [2]flow{{from: seat.index, to: other.index}, {from: other.index, to: seat.index}} {
					if s.flowBetween(f.from, f.to) == nil {
						f.parts, f.filler = 1+s.layout.Chunks()/partners, true
						flows = append(flows, &f)
					}
				}
			}
			bySite[seat.site] = append(near, seat)
		}
	}
	return flows
}

// isAuditioning reports whether a benched peer's link is being tried: while the stage works, and until it passes.
func (s *stage) isAuditioning(now time.Time, seat *seat) bool {
	due := (s.started() || now.Sub(s.openedAt) < auditionFor) && now.Sub(seat.triedAt) < auditionFor && !seat.isUnheard(now)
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
					&flow{from: seat.index, to: partner.index, parts: size, filler: true},
					&flow{from: partner.index, to: seat.index, results: size, filler: true})
			}
		}
	}
	return flows
}
