package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/archive"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The end of a run that has an archive: nobody announces it, and yet its last step must be there to export.

// end opens no more rounds. Each volunteer leaves soon after its trainer has the last step.
func (w *world) end() {
	w.isEnding = true
	w.say("world", "round %d is the last", w.round)
	var trained []uint32 // a stage that has no peers stands still
	for stage := range w.ledger.receipts {
		if w.ledger.openStep(stage) > w.round {
			trained = append(trained, uint32(stage))
		}
	}
	for _, m := range w.machines {
		if m.peer != nil && m.habits.hungUntil == never {
			m.peer.leave()
		} else if m != w.archive && m.peer != nil {
			m.peer.leaveWhenDone()
		}
	}
	remains := func(m *machine) bool { return m != w.archive && m.peer != nil }
	for began := w.now; slices.ContainsFunc(w.machines, remains); w.advance() {
		if w.now > began+w.patience()+partingPatience {
			w.judge.stalled()
		}
	}
	w.judge.checkLastStep(trained)
}

func (p *peer) leaveWhenDone() {
	const saveTakes = 300 * time.Millisecond
	if p.trainer.model.at.GetStep() < p.w.round {
		p.soon(10*time.Millisecond, p.leaveWhenDone)
		return
	}
	if m := p.trainer.model; !m.astray {
		p.w.judge.leftWith[stepKey{m.at.GetStage(), m.at.GetStep()}]++
	}
	p.trainer = trainer{peer: p, life: p.trainer.life + 1, model: p.trainer.model, busy: true}
	p.soon(saveTakes+p.w.upTo(pick(p.w.dice, 0, 3*time.Second)), p.leave)
}

// leave has the peer part for as long as it is told to, and then say goodbye.
func (p *peer) leave() {
	began := p.w.now
	p.leaving = true
	p.holder.Part(true)
	p.ring()
	var wait func()
	wait = func() {
		if p.holder.IsParting() && p.w.now < began+partingPatience {
			p.w.after(20*time.Millisecond, wait)
			return
		}
		p.holder.Part(false)
		p.ring()
		p.w.after(400*time.Millisecond, p.stop)
	}
	wait()
}

// checkLastStep holds that the archive has the undamaged state of every stage that took the last step.
// If the faults had destroyed that, and the stage has rolled back since, it must have the state that took its place.
func (j *judge) checkLastStep(stages []uint32) {
	j.w.tally.Endings++
	lasts := map[uint64]int{} // how many stages end with each step
	for _, stage := range stages {
		last := j.w.round
		for _, rollback := range j.w.ledger.receipt(int(stage), j.w.ledger.openStep(int(stage))-1).GetRollbacks() {
			if rollback.ToStep < j.w.round {
				last = max(last, rollback.AtStep)
			}
		}
		if !slices.ContainsFunc(j.w.archive.files, func(f *file) bool {
			return !f.removed && f.synced != nil && f.snapshot != nil && f.snapshot.Stage == stage && f.step == last && !f.isDamaged()
		}) {
			if j.awaitsTrust(stage, last) {
				continue
			}
			j.violate(stateKept, "the run has ended with step %d, and the archive lacks that state of stage %d", last, stage)
		}
		j.checkLastBytes(stage, last)
		if lasts[last]++; lasts[last] == int(j.w.settings.Stages) {
			j.checkExport(last)
		}
	}
}

// awaitsTrust reports whether the archive keeps a stage's true state under its saver's name, and could do no better:
// no other trainer had come to that state, and that one did not have the stage to itself.
func (j *judge) awaitsTrust(stage uint32, step uint64) bool {
	isTrue := func(f *file, named *pb.Snapshot) bool {
		return !f.removed && f.synced != nil && named != nil && named.Stage == stage && f.step == step && j.isState(stage, step, f.data)
	}
	var savers []uint64
	for _, m := range j.w.machines {
		if m != j.w.archive && slices.ContainsFunc(m.files, func(f *file) bool { return !f.fetched && isTrue(f, f.snapshot) }) {
			savers = append(savers, m.id)
		}
	}
	if len(savers) != 1 || j.leftWith[stepKey{stage, step}] > 1 || j.w.ledger.receipt(int(stage), step).OnlySeat() != 0 {
		return false
	}
	return slices.ContainsFunc(j.w.archive.files, func(f *file) bool {
		return f.kind == archive.Unvouched && isTrue(f, f.archived) && f.archived.GivenBy == savers[0]
	})
}

// checkExport holds that the archive offers as one model the step with which all stages have ended.
func (j *judge) checkExport(last uint64) {
	if step := j.w.archive.peer.archivist.copies.Report().GetExportStep(); step < last {
		j.violate(stateKept, "every stage has ended with step %d, and the archive offers an export of step %d", last, step)
	}
}
