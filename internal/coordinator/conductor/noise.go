package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In a run with a bound on its noise, the precisions follow the members and their weights, up to the commit.

func (s *stage) noiseBound() float64 { return controls.Noise(s.settings, s.plan) }

func (s *stage) boundsNoise() bool { return s.noiseBound() > 0 }

// recodeWithinNoise is recode for such a run.
func (s *stage) recodeWithinNoise(now time.Time, due bool) {
	due = due && now.Sub(s.recodedAt) >= replanBitsEvery
	switch {
	case due && s.isPiping() && !s.hasBytesMoving(): // the shares are dealt
		s.refine(now, s.precisions(now).PlanWithin(s.noiseBound(), precision.Choice{}))
	case s.round.ResultBits() == 0 || (!s.hasBytesMoving() && (s.isStale() || (due && s.rehearsing()))):
		s.refine(now, s.precisions(now).PlanWithin(s.noiseBound(), s.choice()))
	case !s.started() || !s.hasReported():
	case s.isTooNoisy() || (due && len(s.slices) > 0 && !s.round.IsFixed() && !s.codesExtras()): // then coarser bits would gain no time
		s.reviseWithinNoise(now)
	}
}

func (s *stage) reviseWithinNoise(now time.Time) {
	s.refine(now, s.withoutDips(now).ReviseWithin(s.noiseBound(), s.uploads(now)))
}

func (s *stage) sends(i int) bool { return s.peers[i].sends() }

func (s *stage) isTooNoisy() bool {
	return s.choice().Exceeds(s.noiseBound(), s.pulls(), s.excess(), s.sends)
}

// enforceNoise reports whether a result may be committed. If not, it waits for measurements, or has seen to another.
func (s *stage) enforceNoise(now time.Time) bool {
	if !s.hasTarget() {
		return true
	}
	if s.refineInherited(now) {
		return false
	}
	ofMeans, areMeansKnown := s.meansError()
	if !s.boundsNoise() {
		s.measureHardness(ofMeans) // which the guard allows for
		return true
	}
	if untold := those(s.seats, (*seat).owesPartError); len(untold) > 0 || !areMeansKnown {
		s.doWithout(now, untold)
		return false
	}
	s.measureHardness(ofMeans)
	if !s.isTooNoisy() {
		return true
	}
	s.reviseWithinNoise(now)
	return false
}

func (s *seat) owesPartError() bool {
	return s.sends() && s.Coding().At(0).IsRate() && s.partError == nil
}

// doWithout has a result made again if some of its noise is not told in time, and without the members whose parts that is of.
// No guess will do: a coarse part's error may be thousands of times the usual.
func (s *stage) doWithout(now time.Time, untold []*seat) {
	mayYetTell := func(seat *seat) bool { return !seat.isLost(now) && seat.IsQuiet(now) }
	if now.Sub(latest(s.ripeAt, s.announcedAt)) < commit.RoundTrips || slices.ContainsFunc(untold, mayYetTell) {
		return
	}
	s.round.Dispute(slices.IndexFunc(s.peers, (*seat).holds))
	for _, seat := range untold {
		s.refuse(now, seat, seat.dropped(pb.Drop_REASON_SILENT, "it never told the error of its coded parts, without which the bound on the noise cannot be kept"))
	}
}

func isSameChoice(a, b precision.Choice, seats int) bool {
	return a.Result == b.Result && slices.EqualFunc(a.Codings[:seats], b.Codings[:seats], slices.Equal)
}

func (s *stage) refine(now time.Time, next precision.Choice) {
	was := s.choice()
	next = s.fineEnough(next)
	s.recodedAt = now
	if isSameChoice(was, next, len(s.seats)) {
		return
	}
	s.round.Refine(next.Result, next.Codings)
	s.noteResultBits(was.Result)
	for i, seat := range s.seats {
		if !slices.Equal(was.Codings[i], next.Codings[i]) {
			s.noteCoding(now, seat, was.Codings[i])
			seat.wasHeld = seat.wasHeld || s.started() // so it has time to send again
		}
	}
}
