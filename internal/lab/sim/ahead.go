package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const lookingAhead, goingDeep = "+ahead", "+deep"

// LookingAhead is the same training story with a pipeline whose trainers take repeats. In three seeds of four it has overlap.
// They throw nothing away unless their peer says so, which is the least that the local API allows.
func (s Story) LookingAhead() Story { return s + lookingAhead }

// chooseAhead gives every other seed's steps enough microbatches to be dealing still when a death is noticed.
func (w *world) chooseAhead(seed uint64) {
	w.settings.Pipeline.Overlap, w.dealsLong = seed%4 != 1, seed%2 == 1
	if w.dealsLong {
		w.settings.Pipeline.Microbatches = 80
	}
}

// GoingDeep is the same story, but any pipeline has overlap, and its trainers ask for three steps at once. In one seed of three only most do.
func (s Story) GoingDeep() Story { return s + goingDeep }

// chooseDepths has dice of its own, so that a seed's swarm and faults do not depend on it.
func (w *world) chooseDepths(seed uint64) {
	if !w.goesDeep || !w.isPipelined() {
		return
	}
	d := dice{rand.New(rand.NewPCG(seed, 1140))}
	w.settings.Pipeline.Overlap = true
	for i := range w.scripts {
		w.scripts[i].asksThird = seed%3 > 0 || d.chance(0.7)
	}
}

// sittingFor takes the one that was begun ahead for that step, if any.
func (t *trainer) sittingFor(step uint64, isIdle bool) *sitting {
	own := &sitting{step: step, base: t.model, isIdle: isIdle}
	for len(t.ahead) > 0 && t.ahead[0].step <= step {
		if s := t.ahead[0]; s.step == step && !isIdle {
			own = s
		} else {
			t.giveUp(s)
		}
		t.ahead = t.ahead[1:]
	}
	return own
}

// askAhead asks for each later step once in a call.
func (t *trainer) askAhead(c *call) {
	if !t.peer.w.settings.Pipeline.Overlap || c.idle {
		return
	}
	for i := range c.hasAskedAhead {
		step := c.step + 1 + uint64(i)
		at, isOpen := slices.BinarySearchFunc(t.ahead, step, func(s *sitting, step uint64) int { return cmp.Compare(s.step, step) })
		if !isOpen && !c.hasAskedAhead[i] && (i == 0 || t.peer.script().asksThird) {
			t.ahead, c.hasAskedAhead[i] = slices.Insert(t.ahead, at, &sitting{step: step, base: c.model}), true
		}
	}
}

// workAhead fills the time in which the trainer waits for anything else.
func (t *trainer) workAhead() {
	p := t.peer
	for _, s := range slices.Clone(t.ahead) {
		if !s.over && !t.busy && p.w.now >= p.habits.hungUntil && t.serve(s) {
			t.ahead = slices.DeleteFunc(t.ahead, func(other *sitting) bool { return other == s })
		}
	}
}

// earliestBase is the step after which a state may be, for that of a receipt. No abort lies between, nor an edition's beginning.
func (j *judge) earliestBase(r *pb.Receipt) uint64 {
	base, mostBetween := r.Step-1, uint64(0)
	if j.w.settings.Pipeline.GetOverlap() {
		if mostBetween = 1; j.w.ledger.planFor(r.Step).GetControls().GetLevel() >= 11 {
			mostBetween = 2
		}
	}
	for base > 0 && r.Step-1-base < mostBetween && base >= r.Edition.GetFirstStep() && j.w.ledger.receipt(int(r.Stage), base).GetAborted() == "" {
		base--
	}
	return base
}

// checkBase holds that a counted gradient is of a state which the ledger allows, and that no receipt has shown that to be wrong.
func (j *judge) checkBase(name string, s *sitting, r *pb.Receipt) {
	base, at := j.earliestBase(r), s.base.at
	if base+1 < r.Step {
		j.w.tally.Ahead += len(s.finished)
	}
	if slices.ContainsFunc(s.finished, func(done pass) bool { return done.base != base }) || (at != nil && (at.Step < base || at.Step >= r.Step)) {
		j.violate(rightState, "%s is counted in step %d, with a gradient that is not of the state after step %d", name, r.Step, base)
	}
	if at == nil || base+1 == r.Step {
		return
	}
	shown := r.Sketch
	if at.Step+1 < r.Step {
		shown = j.w.ledger.receipt(int(r.Stage), at.Step+1).GetSketch()
	}
	if at.Step+2 < r.Step {
		j.w.tally.Deep += len(s.finished)
	}
	if !j.w.isOpaque && shown != nil && isUnlike(shown, s.base.sketch()) && !j.looksTrue(s.base) {
		j.violate(onlyAnAlarm, "step %d counts what %s computed on weights that a receipt has shown to be wrong", r.Step, name)
	}
}
