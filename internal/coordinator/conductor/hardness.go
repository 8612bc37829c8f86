package conductor

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/internal/voice"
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
func (s *stage) measureHardness(ofMeans float64) {
	var allSquares, allErrors voice.Words
	var weight, ofParts float64
	errors := make([]float64, len(s.seats)) // as they go into the weighted sum
	for i, seat := range s.seats {
		norms := seat.progress.GetNorms()
		holds, _ := seat.Confirms()
		if holds && norms.GetResultSquares() > 0 {
			allSquares.Add(seat.person, norms.ResultSquares)
			allErrors.Add(seat.person, norms.ResultError)
		}
		if !s.sends(i) {
			continue
		}
		own := seat.Weight()
		errors[i] = own * own * seat.toldError()
		weight, ofParts = weight+own, ofParts+errors[i]
	}
	squares, ofResult := allSquares.Upper(), allErrors.Upper()
	// Errors add to the squares. Where they are most of them, the rest is mere chance, and all that counts is that they are over the bound.
	without := func(errors float64) float64 { return max(squares-errors, squares/4) }

	bits := s.round.ResultBits()
	s.hardness.note(s.step, (ofResult+ofMeans)/without(ofResult+ofMeans), bits.Noise())
	if noise := ofMeans / without(ofResult+ofMeans); s.boundsNoise() && noise > s.noiseBound()/4 { // the means get finer only with a lossless result
		s.hardness.note(s.step, noise, quantize.MaxRate.Noise())
	}

	sum := weight * weight * without(ofResult+ofMeans+ofParts/(weight*weight))
	shares := precision.Shares(s.pulls(), s.sends)
	for i, seat := range s.seats {
		seat.hardness.note(s.step, errors[i]/sum, shares[i]*seat.Coding().Noise())
	}
}

// meansError bounds what the coding of the groups' means has added to the result, and reports whether the owners have told it all.
func (s *stage) meansError() (bound float64, isKnown bool) {
	groups := slices.Compact(each(those(s.seats, (*seat).isMember), func(seat *seat) int { return seat.group }))
	if len(groups) < 2 || !s.round.ResultBits().IsRate() {
		return 0, true
	}
	var untold vector.Set
	untold.AddRange(0, s.layout.Chunks())
	for _, owner := range s.peers {
		if chunks, _, _ := vector.ParseSet(owner.progress.GetMeansChunks()); untold.CountWithout(chunks) < untold.CountWithout() {
			bound += max(0, owner.progress.MeansError)
			untold.RemoveAll(chunks)
		}
	}
	return bound, untold.CountWithout() == 0
}
