package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A cut member is dropped, rather than worked around, if those that it cannot reach would own this much of the vector
	// without it, or if keeping it would take this many times as long.
	mostDisplaced = 1.0 / 3
	keepCutUpTo   = 1.5
	// Peers report a cut after seconds already. This lets all of them do so before anyone is blamed.
	cutPatience = 500 * time.Millisecond
)

// settleCuts deals with peers that the conductor hears but that do not hear each other. Two such peers can
// both stay if neither owns anything that the other needs. If that is too dear, the fewest count as gone,
// which drops only those whose parts are still needed.
func (s *stage) settleCuts(now time.Time) {
	cuts, ripe := s.findCuts(now)
	if len(cuts) == 0 || !ripe || s.round.IsSettled() {
		return
	}
	if s.isCut() {
		s.log.Info("cut", "stage", s.index, "step", s.step, "pairs", s.describe(cuts))
	} else if s.started() && s.ownerlessAt.IsZero() {
		return // the round has its owners and no flow crosses a cut, so a drop would cost everybody a second download
	}
	var suspects []*seat
	for _, index := range s.cover(cuts) {
		suspects = append(suspects, s.seats[index])
	}
	_, unsolved := s.shares(now)
	for _, suspect := range suspects {
		own := slices.DeleteFunc(slices.Clone(cuts), func(cut ends) bool { return !cut.has(suspect.index) })
		// One that is safe needs nothing but the result, which it can fetch. Slices need not move for that.
		needless := suspect.State() == commit.Safe && s.count((*seat).isActive) > 2*commit.Copies
		if unsolved == nil && !needless && (len(own) == 1 || s.isWorthKeeping(now, suspect, suspects, own)) {
			continue
		}
		suspect.cutOff = suspect.dropped(pb.Drop_REASON_CUT_OFF, "it cannot reach %d peers of its stage: check its firewall and route", len(own))
		suspect.gone = suspect.cutOff
		suspect.appealUntil = now.Add(commit.SilentAfter) // a link that has just slowed leaves pings unanswered too
		_, unsolved = s.shares(now)
	}
}

// isWorthKeeping weighs the slices that must change hands to work around a member's cuts against a round without it.
// The other suspects are left out of both, or two that share a cut would each make the other look harmless.
func (s *stage) isWorthKeeping(now time.Time, suspect *seat, suspects []*seat, cuts []ends) bool {
	dropping, err := s.shares(now, suspects...)
	if err != nil {
		return true
	}
	keeping, err := s.shares(now, slices.DeleteFunc(slices.Clone(suspects), func(seat *seat) bool { return seat == suspect })...)
	if err != nil {
		return false
	}
	displaced, allowed := 0.0, keepCutUpTo*dropping.Seconds+1
	if shares := dropping.Shares[suspect.group]; shares != nil {
		for _, cut := range cuts {
			displaced += shares[cut.from] + shares[cut.to] // the suspect's own is 0
		}
	}
	if s.started() {
		allowed += s.repairTakes.Seconds() // a drop now costs everybody a second download
	}
	return displaced < mostDisplaced && s.mayMove(now) && keeping.Seconds < allowed
}

// unheardPairs finds the pairs of which one has not heard the other for seconds, and nothing else explains it.
func (s *stage) unheardPairs(now time.Time) map[pair]bool {
	unheard := map[pair]bool{}
	for _, seat := range s.seats {
		if !seat.isSeated() || seat.IsQuiet(now) || s.trickles(now, seat) {
			continue
		}
		for _, n := range seat.traffic.GetNeighbours() {
			if !n.GetUnheard() || int(n.Seat) >= len(s.seats) {
				continue
			}
			other := s.seats[n.Seat]
			if other == seat || other.hello == nil || other.IsQuiet(now) || s.trickles(now, other) {
				continue
			}
			// A cut makes flows stick, and so can shake a gauge. Where one is known, the rest of it is believed.
			if known := seat.cuts > 0 || other.cuts > 0; known || (!seat.isShaken(now) && !other.isShaken(now)) {
				ids := pair{min(seat.id, other.id), max(seat.id, other.id)}
				unheard[ids] = true
				p := s.path(now, ids)
				p.cutAt = cmp.Or(p.cutAt, now)
			}
		}
	}
	return unheard
}

// findCuts lists the unheard pairs of active members, and reports whether the list has stopped growing,
// or has had long enough to.
func (s *stage) findCuts(now time.Time) (cuts []ends, ripe bool) {
	unheard := s.unheardPairs(now)
	seatOf := make(map[uint64]*seat, len(s.seats))
	for _, seat := range s.seats {
		seatOf[seat.id], seat.cutAt, seat.cuts = seat, time.Time{}, 0
	}
	ripe, overripe := true, false
	for _, ids := range s.pathOrder() {
		p, a, b := s.troubledPaths[ids], seatOf[ids.from], seatOf[ids.to]
		if !unheard[ids] {
			p.cutAt = time.Time{}
			continue
		}
		a.cuts, b.cuts = a.cuts+1, b.cuts+1
		if a.isActive() {
			b.cutAt = p.cutAt
		}
		if b.isActive() {
			a.cutAt = p.cutAt
		}
		if a.isActive() && b.isActive() {
			alive := a.ReportedAt.After(p.cutAt) && b.ReportedAt.After(p.cutAt) // or it is a death
			cuts, ripe = append(cuts, ends{a.index, b.index}), ripe && alive && now.Sub(p.cutAt) >= cutPatience
			overripe = overripe || (alive && now.Sub(p.cutAt) >= 3*cutPatience)
		}
	}
	for _, seat := range s.seats {
		if seat.cutAt.IsZero() && !seat.IsQuiet(now) {
			seat.cutOff = nil
		}
	}
	ripe = ripe || overripe
	s.cutsAreRipe = ripe && len(cuts) > 0
	return cuts, ripe
}

// trickles reports whether a link is so full that its pings go unanswered. That is for the deadline to judge.
func (s *stage) trickles(now time.Time, seat *seat) bool {
	return now.Sub(latest(seat.jammedAt[:]...)) < commit.SilentAfter ||
		(seat.up.WasFull(now) && seat.up.Proven() < s.neededRate()) || (seat.down.WasFull(now) && seat.down.Proven() < s.neededRate())
}

// isCut reports whether some flow has a cut in its way.
func (s *stage) isCut() bool {
	return s.cutsAreRipe && slices.ContainsFunc(s.flows, func(f *flow) bool {
		from, to := s.seats[f.from], s.seats[f.to]
		p := s.troubledPaths[pair{min(from.id, to.id), max(from.id, to.id)}]
		return p != nil && !p.cutAt.IsZero() && from.isActive() && to.isActive()
	})
}
