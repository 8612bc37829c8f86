package sim

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// When steps may be given up, and what becomes of their files: invariant 10.

// checkRollback holds that a stage gives up steps only on the organiser's word, and once for each word.
func (j *judge) checkRollback(r *pb.Receipt) {
	w, rollback := j.w, r.Rollback()
	if rollback == nil {
		return
	}
	w.tally.Rollbacks++
	before := checkpoint.Rollbacks(w.ledger.receipt(int(r.Stage), r.Step-1).GetRollbacks())
	if r.Aborted == "" || before.Undid(rollback.ToStep) {
		j.violate(organiserOnly, "stage %d rolls back to step %d with no abort, or to a step that was given up", r.Stage, rollback.ToStep)
	}
	i := slices.IndexFunc(w.words, func(given *word) bool {
		return given.toStep == rollback.ToStep && slices.Contains(given.stages, r.Stage)
	})
	if i < 0 {
		j.violate(organiserOnly, "stage %d rolls back to step %d unasked", r.Stage, rollback.ToStep)
	}
	w.words[i].stages = slices.DeleteFunc(w.words[i].stages, func(stage uint32) bool { return stage == r.Stage })
}

// checkOffer holds that, once the faults are over, `rollback` would give up no step that every stage of the line can reach.
func (j *judge) checkOffer(stage uint32, toStep uint64) {
	w := j.w
	if w.now < w.calmAt+2*w.deadline() {
		return // anybody may be out of reach
	}
	files, isLoss := w.filesAtHand(), false
	for step := toStep + 1; step <= w.ledger.lastStep(stage); step++ {
		if j.rollbacks(stage).Undid(step) {
			continue
		}
		isLoss = isLoss || j.averages[stepKey{stage, step}] != nil // to give up only aborts is none
		if isLoss && !slices.ContainsFunc(w.lineOf(stage), func(other uint32) bool { return !j.leadsTo(other, step, files) }) {
			j.violate(organiserOnly, "the organiser is told to take stage %d back to step %d, though its line can reach step %d", stage, toStep, step)
		}
	}
}

// checkRollbacksAreKept holds that a receipt repeats every rollback that stands, as a sleeper may read no other.
func (j *judge) checkRollbacksAreKept(r *pb.Receipt) {
	for _, earlier := range j.w.ledger.receipt(int(r.Stage), r.Step-1).GetRollbacks() {
		isKept := slices.ContainsFunc(r.Rollbacks, func(b *pb.Rollback) bool { return b.ToStep <= earlier.ToStep && b.AtStep >= earlier.AtStep })
		if !isKept {
			j.violate(organiserOnly, "step %d of stage %d forgets the rollback to step %d", r.Step, r.Stage, earlier.ToStep)
		}
	}
}

// checkUndone holds that the newest checkpoint of steps that were given up is set aside, and not deleted.
func (j *judge) checkUndone(removed *file) {
	s := removed.snapshot
	if s == nil || !j.rollbacks(s.Stage).Undid(s.Step) || !slices.ContainsFunc(j.namesOf(s), func(n *named) bool { return !n.replaced }) {
		return
	}
	isNewer := func(o *file) bool {
		isKept := (!o.removed || o.setAside) && o != removed && o.snapshot != nil && o.snapshot.Stage == s.Stage
		return isKept && o.step >= s.Step && j.rollbacks(s.Stage).Undid(o.step)
	}
	p := removed.machine.peer
	knows := p.knownRollbacks == j.w.tally.Rollbacks && (p.archivist != nil || p.advice.GetGoal().GetStage() == s.Stage)
	if knows && !slices.ContainsFunc(removed.machine.files, isNewer) {
		j.violate(organiserOnly, "%s deletes the checkpoint of step %d, which was given up", removed.machine.name, s.Step)
	}
}

// setUndoneAside takes a file from its peer without removing it.
func (j *judge) setUndoneAside(of *pb.Snapshot, f *file) {
	if f.step > 0 && !j.rollbacks(of.Stage).Undid(f.step) { // first weights may give way
		j.violate(stateKept, "%s sets a file of step %d aside, which was not given up", f.machine.name, f.step)
	}
	f.setAside = true
}
