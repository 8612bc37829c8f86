package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/precision"
)

// In a run with a bound on its noise, the precisions follow the members and their weights, up to the commit.

func (c *Conductor) boundsNoise() bool { return c.settings.Noise > 0 }

// recodeWithinNoise is recode for such a run.
func (s *stage) recodeWithinNoise(now time.Time, due bool) {
	due = due && now.Sub(s.recodedAt) >= replanBitsEvery
	switch {
	case s.round.ResultBits() == 0 || (!s.hasBytesMoving() && (s.isStale() || (due && s.rehearsing()))):
		s.refine(now, s.precisions(now).PlanWithin(s.noiseBound(), s.choice()))
	case !s.started() || !s.hasReported():
	case s.isTooNoisy() || (due && len(s.slices) > 0 && !s.round.IsFixed()):
		s.reviseWithinNoise(now)
	}
}

func (s *stage) reviseWithinNoise(now time.Time) {
	s.refine(now, s.withoutDips(now).ReviseWithin(s.noiseBound(), s.uploads(now)))
}

func (s *stage) isTooNoisy() bool {
	sends := func(i int) bool { return s.peers[i].isMember() && s.peers[i].contributes() }
	return s.choice().Exceeds(s.noiseBound(), s.pulls(), sends)
}

// isWithinNoise reports whether a result may be committed. If not, it has seen to a finer one.
func (s *stage) isWithinNoise(now time.Time) bool {
	if !s.boundsNoise() {
		return true
	}
	if s.measureHardness(); !s.isTooNoisy() {
		return true
	}
	s.reviseWithinNoise(now)
	return false
}

func (s *stage) refine(now time.Time, next precision.Choice) {
	was, seats := s.choice(), len(s.seats)
	if s.recodedAt = now; was.Result == next.Result && slices.EqualFunc(was.Codings[:seats], next.Codings[:seats], slices.Equal) {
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

// A hardness is how many times as much error a stage's values get as normal ones would. Narrow rows of unlike sizes get more.
type hardness struct {
	factor float64
	step   uint64 // in which it was last measured
}

// So a false report costs one bit a value at most. Only made-up values are known to be harder.
const mostHardness = 4

// noiseBound is the run's, for noise that is reckoned as that of normal values. The first few percent come out of the
// margin that is left for chance, or ordinary values would cost second attempts.
func (s *stage) noiseBound() float64 {
	return s.settings.Noise / max(1, precision.ToleratedNoise*s.hardness.factor)
}

// measureHardness hears those who hold the result. Within a step it only rises, so that the attempts come to an end.
func (s *stage) measureHardness() {
	var noises []float64
	for _, seat := range s.seats {
		norms := seat.progress.GetNorms()
		if holds, _ := seat.Confirms(); holds && norms.GetResultError() > 0 && norms.ResultSquares > norms.ResultError {
			noises = append(noises, norms.ResultError/(norms.ResultSquares-norms.ResultError))
		}
	}
	if s.hardness.step != s.step {
		s.hardness = hardness{0.98 * s.hardness.factor, s.step}
	}
	if slices.Sort(noises); len(noises) > 0 {
		s.hardness.factor = max(s.hardness.factor, min(noises[len(noises)/2]/s.round.ResultBits().Noise(), mostHardness))
	}
}
