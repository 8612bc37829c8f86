package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A recipe's extra values are marks, counts and statistics, which a coding's noise would turn into wrong ones. From level 11 on
// the schedule names them, and they travel as they are. Before, only a round that loses nothing at all can keep them right.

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
		s.changed = true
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

// mustLoseNothing is true of a coded run's step in which the extra values cannot be told from the rest.
func (s *stage) mustLoseNothing() bool { return s.hasTarget() && s.exact() != s.extra() }

func (s *stage) lossless() precision.Choice {
	codings := slices.Repeat([]allreduce.Coding{allreduce.Uniform(quantize.Lossless)}, len(s.peers))
	return precision.Choice{Result: quantize.Lossless, Codings: codings}
}
