package conductor

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Bits are chosen for independent vectors of normal values. Before a commit, this file holds that reckoning against the
// errors that the members have measured, and the next choice makes up for the difference, however large.

// A hardness is how many times its reckoned noise a coding has added to the average. Narrow rows of unlike sizes
// add more, and so do vectors that cancel each other out.
type hardness struct {
	factor float64
	step   uint64 // in which it was last measured
}

// note takes a measurement. Within a step the factor only rises, so that the attempts come to an end.
func (h *hardness) note(step uint64, noise, reckoned float64) {
	const fading = 0.96 // as a power, so that one freak step is soon forgotten
	if h.step != step {
		*h = hardness{math.Pow(h.factor, fading), step}
	}
	if factor := noise / reckoned; reckoned > 0 && factor > h.factor { // and so no NaN
		h.factor = min(factor, 1e100)
	}
}

// excess is what a choice must make up for. The first few percent come out of the margin that is left for chance,
// or ordinary values would cost second attempts.
func (h *hardness) excess() float64 { return max(0, h.factor-1/precision.ToleratedNoise) }

func (s *stage) excess() precision.Excess {
	e := precision.Excess{Parts: make([]float64, len(s.peers)), Result: s.hardness.excess()}
	for i, seat := range s.seats {
		e.Parts[i] = seat.hardness.excess()
	}
	return e
}

// measureHardness hears those who hold the result. Each speaks for its own part alone, so a false word costs bits mainly to its speaker.
func (s *stage) measureHardness() {
	var allSquares, allErrors []float64
	var weight, ofParts, independent float64
	pulls, errors := s.pulls(), make([]float64, len(s.seats)) // as they go into the weighted sum
	for i, seat := range s.seats {
		norms := seat.progress.GetNorms()
		holds, _ := seat.Confirms()
		if holds && norms.GetResultSquares() > 0 {
			allSquares, allErrors = append(allSquares, norms.ResultSquares), append(allErrors, norms.ResultError)
		}
		if !s.sends(i) {
			continue
		}
		own := seat.Contribution().Under(seat.Ceiling()).Weight
		if holds && norms.GetOwnError() > 0 {
			errors[i] = own * own * norms.OwnError
		}
		weight, ofParts, independent = weight+own, ofParts+errors[i], independent+pulls[i]*pulls[i]
	}
	squares, ofResult := upperMedian(allSquares), upperMedian(allErrors)
	// Errors add to the squares. Where they are most of them, the rest is mere chance, and all that counts is that they are over the bound.
	without := func(errors float64) float64 { return max(squares-errors, squares/4) }

	bits := s.round.ResultBits()
	noise := ofResult / without(ofResult)
	if s.groups > 1 { // nobody reports on the groups' means, which are much like the result
		noise *= 1 + quantize.MaxRate.Noise()/bits.Noise()
	}
	s.hardness.note(s.step, noise, bits.Noise())

	sum := weight * weight * without(ofResult+ofParts/(weight*weight))
	s.measureParts(errors, sum, max(1, s.hardness.factor)*independent/sum)
}

// measureParts holds the parts' errors against the squares of their sum. A part that nobody speaks for is taken to be
// as hard as most, and at least as hard as some guess.
func (s *stage) measureParts(errors []float64, squares, guess float64) {
	var heard []float64
	shares := precision.Shares(s.pulls(), s.sends)
	for i, seat := range s.seats {
		if seat.hardness.note(s.step, errors[i]/squares, shares[i]*seat.Coding().Noise()); errors[i] > 0 {
			heard = append(heard, seat.hardness.factor)
		}
	}
	guess = max(guess, upperMedian(heard))
	for i, seat := range s.seats {
		if errors[i] == 0 && squares > 0 && s.sends(i) && seat.Coding().Noise() > 0 {
			seat.hardness.note(s.step, guess, 1)
		}
	}
}

// upperMedian is 0 for no values.
func upperMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
