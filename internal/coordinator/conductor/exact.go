package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A recipe's extra values are marks, counts and statistics, which a coding's noise would turn into wrong ones. From level 11 on
// the schedule names them, and they travel as they are. Before, they are coded with the rest, and so nothing may be coded coarsely.

// TakeExtras gives recipe.Extras of the run's latest recipe. If the organiser chose the vectors' length, that may come
// amid a step. It reports false if a round may already have coded them: discard the conductor then.
func (c *Conductor) TakeExtras(extras []quantize.Span) bool {
	for _, s := range c.stages {
		if s.extra() == extras[s.index] {
			continue
		}
		if s.hasBytesMoving() || s.isDecided() {
			return false
		}
		s.changed, s.frameSizes = true, frameSizes{}
	}
	c.extras = extras
	return true
}

func (s *stage) extra() quantize.Span {
	if s.index >= len(s.extras) {
		return quantize.Span{}
	}
	return s.extras[s.index]
}

// exact is what the open step's schedules and receipt name.
func (s *stage) exact() quantize.Span {
	if controls.Level(s.plan.GetControls()) < wire.Level11 {
		return quantize.Span{}
	}
	return s.extra()
}

// vector is the layout of the open step's.
func (s *stage) vector() vector.Layout {
	layout := s.layout
	layout.Exact = s.exact()
	return layout
}

// leastWithExtras leaves a chunk twice the segments that the marks of the PyTorch wrappers take, so their zeros stay zeros.
// To lose nothing would stop a run on slow lines: journal/1030-what-must-be-exact.md.
const leastWithExtras = quantize.FourBits

// codesExtras is true of a coded run's step in which the extra values cannot be told from the rest.
func (s *stage) codesExtras() bool { return s.hasTarget() && s.exact() != s.extra() }

// fineEnough returns a choice as such a step may have it. In any other it is the same.
func (s *stage) fineEnough(c precision.Choice) precision.Choice {
	if !s.codesExtras() {
		return c
	}
	if leastWithExtras.IsFiner(c.Result) {
		c.Result = leastWithExtras
	}
	c.Codings = each(c.Codings, func(coding allreduce.Coding) allreduce.Coding { return coding.AtLeast(leastWithExtras) })
	return c
}

// refineInherited reports whether the round was too coarse, as one may be that a conductor of the release before began.
func (s *stage) refineInherited(now time.Time) bool {
	if !s.codesExtras() || s.round.ResultBits() == 0 || isSameChoice(s.choice(), s.fineEnough(s.choice()), len(s.seats)) {
		return false
	}
	s.refine(now, s.choice())
	return true
}
