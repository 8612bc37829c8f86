package controls

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// An edition begins at its halt, on a settled checkpoint. So no replay needs two of them, and a rewind can give up just the
// steps of a bad one. It is first only coming, which halts the run until the leader has it begin, or the organiser calls it off.

// Every plan lists them all.
const mostEditions = 1000

// Each costs an archive a whole model beside its budget.
const mostBoundaries = 3

// An Edition is published code, or else the last one's code with the recipe that one peer's trainer is about to give.
type Edition struct {
	Code []byte `json:"code,omitempty"`
	// OwnScripts, with Code, lets volunteers train with others.
	OwnScripts bool `json:"own_scripts,omitempty"`
	// RecipeFrom is a peer's ID or name. A coordinator looks the Author up by it.
	RecipeFrom string `json:"recipe_from,omitempty"`
	Author     uint64 `json:"-"`
	// ID is drawn by a coordinator.
	ID uint64 `json:"-"`
}

// EditionOf returns the one of a number, or nil if the controls have none such.
func EditionOf(controls *pb.Controls, number uint64) *pb.Edition {
	if all := slices.Concat([]*pb.Edition{{}}, controls.GetEditions()); number < uint64(len(all)) {
		return all[number]
	}
	return nil
}

func (c Change) fitEdition(old *pb.Controls) error {
	switch count := len(old.GetEditions()); {
	case c.Edition != nil && count >= mostEditions:
		return fmt.Errorf("a run can have %d editions: export its model, and begin another run with that", mostEditions)
	case c.BackTo != nil && EditionOf(old, *c.BackTo) == nil:
		return fmt.Errorf("the run has had no edition %d: its newest is %d", *c.BackTo, count)
	case c.BackTo != nil && EditionOf(old, *c.BackTo).Code == nil && old.GetEdition().GetCode() != nil && old.Edition.PublishedFrom == 1:
		return fmt.Errorf("edition %d has no code and never ran, so volunteers would have nothing to run: the run is at edition %d, and the first `publish` made 1",
			*c.BackTo, old.Edition.Number)
	}
	return nil
}

func (c Change) changeEdition(next *pb.Controls) {
	switch {
	case c.Edition != nil:
		code, only := c.Edition.Code, !c.Edition.OwnScripts
		if last := cmp.Or(next.Coming, next.Edition); code == nil {
			code, only = last.GetCode(), last.GetOnlyPublished()
		}
		next.Coming = &pb.Edition{Number: uint64(len(next.Editions)) + 1, Code: code, OnlyPublished: only, Author: c.Edition.Author, Id: c.Edition.ID}
		next.Editions = append(slices.Clone(next.Editions), next.Coming)
	case c.BackTo != nil && *c.BackTo == next.Edition.GetNumber():
		next.Coming = nil
	case c.BackTo != nil:
		next.Coming = EditionOf(next, *c.BackTo)
	}
	// The organiser may have named another since the leader looked.
	if coming := next.Coming; c.Begins != nil && coming != nil && coming.Number == c.Begins.Number {
		next.Edition, next.Coming = c.Begins, nil
		all := slices.Compact(append(slices.Clone(next.Boundaries), c.Begins.FirstStep-1))
		next.Boundaries = all[max(0, len(all)-mostBoundaries):]
	}
}

// IsChanging reports whether the run halts for an edition. The controls may be nil.
func IsChanging(controls *pb.Controls) bool { return controls.GetComing() != nil }

// Beginning is the change by which the edition that is coming holds from a step.
func Beginning(controls *pb.Controls, firstStep uint64) Change {
	edition := pb.ShallowCopy(controls.Coming)
	edition.FirstStep, edition.PublishedFrom = firstStep, firstStep
	if len(controls.Edition.GetCode()) > 0 {
		edition.PublishedFrom = controls.Edition.PublishedFrom
	}
	return Change{Begins: edition}
}

// AtOnce is After for a run that has had no plan, and so has no step to wait for.
func (c Change) AtOnce(old *pb.Controls) *pb.Controls {
	next := c.After(old)
	if next.Coming != nil {
		next.Edition, next.Coming = next.Coming, nil
	}
	return next
}
