package step

import (
	"fmt"
	"math"
	"slices"
)

// lossesOf returns the microbatches whose last position a seat holds. Their weights are found there, and passed back.
func (t *table) lossesOf(s *seat) Set {
	stage, first := t.Cell(t.Positions()-1, 0)
	if s.stage != stage {
		return nil
	}
	return t.microbatchesOf(s.holds.Intersect(span(first, first+t.Microbatches)))
}

// reweighed goes by the seats' own word, and suspects all the losses of one that has given none.
func (s *Step) reweighed() int {
	count := s.orphaned.CountWithout()
	for _, seat := range s.seats {
		losses := s.lossesOf(seat).CountWithout()
		if seat.isHeard {
			losses = min(losses, seat.reweighed)
		}
		count += losses
	}
	return count
}

// Check says what keeps a receipt from being one batch. It goes by the receipt alone, so anybody can repeat it.
func (r *Receipt) Check(shape Shape) error {
	if missing := r.Missing.CountWithout(); 2*missing > shape.Microbatches {
		return fmt.Errorf("%d of %d microbatches are missing, and a step needs half", missing, shape.Microbatches)
	}
	weights, isWhole, isListed := make([]float64, shape.Stages), true, map[ID]bool{}
	for stage := range shape.Stages {
		var covered Set
		covered.AddAll(r.Forgone[stage])
		for _, member := range r.Members[stage] {
			if overlap(member.Cells, covered) || isListed[member.ID] {
				return fmt.Errorf("stage %d has counted a microbatch twice", stage)
			}
			covered.AddAll(member.Cells)
			isListed[member.ID] = true
			weights[stage] += member.Weight
		}
		if !areEqual(covered, without(span(0, shape.Width(stage)), shape.cellsOf(stage, r.Missing))) {
			return fmt.Errorf("stage %d has counted other microbatches than the step's", stage)
		}
		isWhole = isWhole && isEmpty(r.Forgone[stage])
	}
	// A trainer may have left samples out without saying so. But a model may also draw which tokens count, and the stages may have
	// counted different draws of a microbatch whose loss was computed twice. Each may then differ by so many times the mean.
	const rounding, mostRedrawn = 1e-6, 3
	leeway := rounding + mostRedrawn*float64(r.Reweighed)/float64(shape.Microbatches)
	for stage, weight := range weights {
		if isWhole && math.Abs(weight-weights[0]) > leeway*slices.Min(weights) {
			return fmt.Errorf("stage %d weighs the batch as %g, and stage 0 as %g", stage, weight, weights[0])
		}
	}
	return nil
}
