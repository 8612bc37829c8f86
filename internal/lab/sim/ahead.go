package sim

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const lookingAhead = "+ahead"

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

// sittingFor takes the one that was begun ahead, if it is of that step.
func (t *trainer) sittingFor(step uint64, isIdle bool) *sitting {
	s := t.ahead
	if s != nil && s.step > step {
		return &sitting{step: step, base: t.model, isIdle: isIdle}
	}
	if t.ahead = nil; s != nil && s.step == step && !isIdle {
		return s
	}
	t.giveUp(s)
	return &sitting{step: step, base: t.model, isIdle: isIdle}
}

func (t *trainer) askAhead(c *call) {
	if t.peer.w.settings.Pipeline.Overlap && !c.idle && !c.hasAskedAhead && t.ahead == nil {
		t.ahead, c.hasAskedAhead = &sitting{step: c.step + 1, base: c.model}, true
	}
}

// workAhead fills the time in which the trainer waits for anything else.
func (t *trainer) workAhead() {
	p := t.peer
	if t.ahead == nil || t.ahead.over || t.busy || p.w.now < p.habits.hungUntil {
		return
	}
	if isVoid := t.serve(t.ahead); isVoid {
		t.ahead = nil
	}
}

// checkBase holds that a counted gradient is of the state which the ledger calls for, or with overlap of the one after.
func (j *judge) checkBase(name string, s *sitting, r *pb.Receipt) {
	last := j.w.ledger.receipt(int(r.Stage), r.Step-1)
	ahead, base := j.w.settings.Pipeline.GetOverlap() && last != nil && last.Aborted == "" && r.Step != r.Edition.GetFirstStep(), r.Step-1
	if ahead {
		j.w.tally.Ahead += len(s.finished)
		base--
	}
	isTrue := s.base.at != nil && s.base.at.Step == r.Step-1 // which is as good as a guess
	if slices.ContainsFunc(s.finished, func(at pass) bool { return at.ahead != ahead }) || (s.base.at != nil && s.base.at.Step != base && !isTrue) {
		j.violate(rightState, "%s is counted in step %d, with a gradient that is not of the state after step %d", name, r.Step, base)
	}
	shown := last.GetSketch()
	if isTrue {
		shown = r.Sketch
	}
	if ahead && s.base.at != nil && !j.w.isOpaque && shown != nil && isUnlike(shown, s.base.sketch()) && !j.looksTrue(s.base) {
		j.violate(onlyAnAlarm, "step %d counts what %s computed on weights that a receipt has shown to be wrong", r.Step, name)
	}
}
