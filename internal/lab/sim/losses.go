package sim

import (
	"bytes"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The organiser's part when a stage has lost steps, and what may become of those.

// tendLosses reads old receipts for the conductor, as package coordinator does, and gives it the organiser's word.
func (t *term) tendLosses() {
	w := t.w
	if w.now < w.ledger.downUntil {
		return
	}
	for _, at := range t.conductor.Unread() {
		t.conductor.Learn(w.ledger.receipt(int(at.Stage), at.Step))
	}
	if t.epoch == w.ledger.epoch {
		w.losses = t.conductor.Losses()
		w.revokeTheGone()
		w.waive(w.losses)
	}
	t.conductor.Control(w.controls)
}

// waive does what `swarmweave rollback --yes` does. In some storms the organiser does not wait for the peers to return.
// With no archive, it does so only if the faults have really destroyed a state.
func (w *world) waive(losses []*pb.ArchiveGlance_Loss) {
	if w.now < w.waivedAt+w.deadline() || (w.now < w.calmAt+w.deadline() && w.stateBytes%8 == 0) {
		return
	}
	if len(losses) == 0 || (w.archive == nil && (w.now < w.calmAt+w.deadline() || !w.judge.isRuined())) {
		return
	}
	var waivers []*pb.Waiver
	for _, loss := range losses {
		if word := loss.Waiver; word != nil {
			w.say("world", "the organiser gives up steps %d to %d of stage %d, and %v", word.ToStep+1, word.LastStep, word.Stage, loss.Awaited)
			waivers, w.stalledAt[word.Stage] = append(waivers, word), loss.At.Step
		}
	}
	if waivers != nil {
		w.controls = &pb.Controls{Version: w.controls.GetVersion() + 1, Waivers: waivers}
		w.waivers, w.waivedAt = append(w.waivers, waivers...), w.now
	}
}

// checkUnasked holds, in a storm too, that a stage which rolls back by itself gives up nothing that anybody has.
func (j *judge) checkUnasked(r *pb.Receipt, before checkpoint.Rollbacks) {
	to := r.Rollback().ToStep
	for _, m := range j.w.machines {
		if slices.Contains(j.w.revoked, m.id) {
			continue
		}
		for _, f := range m.files {
			isState := f.snapshot != nil && f.snapshot.Stage == r.Stage && f.step > to && !before.Undid(f.step) && j.isState(r.Stage, f.step, f.data)
			isNext := f.step == to+1 && bytes.Equal(f.data, j.averages[stepKey{r.Stage, f.step}])
			if !f.removed && f.synced != nil && (to == 0 || isState || isNext) {
				j.violate(stateKept, "stage %d rolls back to step %d unasked, though %s has step %d", r.Stage, to, m.name, f.step)
			}
		}
	}
}

// checkRollbacksAreKept holds that a receipt repeats every rollback that stands, as a sleeper may read no other.
func (j *judge) checkRollbacksAreKept(r *pb.Receipt) {
	for _, earlier := range j.w.ledger.receipt(int(r.Stage), r.Step-1).GetRollbacks() {
		isKept := slices.ContainsFunc(r.Rollbacks, func(b *pb.Rollback) bool { return b.ToStep <= earlier.ToStep && b.AtStep >= earlier.AtStep })
		if !isKept {
			j.violate(stateKept, "step %d of stage %d forgets the rollback to step %d", r.Step, r.Stage, earlier.ToStep)
		}
	}
}

func (j *judge) rollbacks(stage uint32) checkpoint.Rollbacks {
	return j.w.ledger.receipt(int(stage), j.w.ledger.openStep(int(stage))-1).GetRollbacks()
}

// setUndoneAside takes a file from its peer without removing it.
func (j *judge) setUndoneAside(f *file) {
	named := f.snapshot
	if named == nil {
		named = f.archived
	}
	isReplaced := f.snapshot != nil && slices.ContainsFunc(f.machine.files, func(o *file) bool {
		return o != f && !o.removed && o.synced != nil && o.snapshot != nil && o.snapshot.Stage == named.Stage && o.step == f.step
	})
	if !j.rollbacks(named.Stage).Undid(f.step) && !isReplaced {
		j.violate(stateKept, "%s sets a file of step %d aside, which was not given up", f.machine.name, f.step)
	}
	f.setAside = true
}

// hasNewerState reports whether any disk keeps a later state than one that was given up, from before a rollback too.
func (j *judge) hasNewerState(f *file) bool {
	isNewer := func(o *file) bool {
		isKept := (!o.removed || o.setAside) && o != f && o.snapshot != nil && o.snapshot.Stage == f.snapshot.Stage
		return isKept && o.step >= f.step && j.rollbacks(o.snapshot.Stage).Undid(o.step)
	}
	return slices.ContainsFunc(j.w.machines, func(m *machine) bool { return slices.ContainsFunc(m.files, isNewer) })
}

// checkFurtherBack holds that a pipeline goes back past a step only if the running peers together cannot make some stage's state of it,
// from their disks or their trainers.
func (j *judge) checkFurtherBack(to, last uint64, before checkpoint.Rollbacks) {
	files := j.inTrainers()
	for _, m := range j.w.machines {
		if m.peer != nil && !m.isForger() {
			files = append(files, m.files...)
		}
	}
	holds := func(f *file, data []byte) bool {
		return !f.removed && !f.setAside && f.synced != nil && f.snapshot.GetSketch() == nil && bytes.Equal(f.data, data)
	}
	isLoss := false // to give up only aborts is none
	for step := to + 1; step <= last; step++ {
		isLoss = isLoss || (!before.Undid(step) && j.averages[stepKey{0, step}] != nil)
		reached := isLoss && !before.Undid(step)
		for stage := range j.w.ledger.receipts {
			reached = reached && j.leadsTo(stage, step, files, holds)
		}
		if reached {
			j.violate(stateKept, "the pipeline rolls back to step %d, though every stage can reach step %d", to, step)
		}
	}
}
