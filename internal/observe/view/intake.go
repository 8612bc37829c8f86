package view

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// Trained is an intake as trainers see it. It may be nil.
func Trained(t *pb.Intake) *trainer.Trained {
	if t == nil {
		return nil
	}
	trained := &trainer.Trained{Steps: t.Steps, Weight: t.Weight, Editions: t.Editions, EditionBefore: t.EditionBefore, LastEdition: t.LastEdition}
	for _, gap := range t.Gaps {
		if !slices.Contains(trained.GapEditions, gap.Edition) {
			trained.GapEditions = append(trained.GapEditions, gap.Edition)
		}
	}
	return trained
}

// Place is one as trainers see it. It may be nil.
func Place(p *pb.Place) *trainer.Place {
	if p == nil {
		return nil
	}
	place := &trainer.Place{First: p.First}
	for _, gap := range p.Gaps {
		place.Gaps = append(place.Gaps, [4]uint64{gap.From, gap.Microbatches, gap.Edition, gap.Repeats})
	}
	return place
}

// placeOf is nil unless the receipt is a pipeline's commit, and has an intake.
func placeOf(r *pb.Receipt) *trainer.Place {
	if r.Intake == nil || r.Aborted != "" || r.Microbatches == 0 {
		return nil
	}
	return Place(&pb.Place{First: r.Intake.Microbatches + r.Intake.Skipped - uint64(r.Microbatches), Gaps: r.Intake.Gaps})
}
