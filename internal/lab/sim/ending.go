package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
)

// The end of a run: nobody announces it, and yet its last step must be there to export.

const partingPatience = core.PartingPatience

// end opens no more rounds. Each volunteer leaves soon after its trainer has finished. Some runs whose archive computes
// lose all their volunteers instead, as soon as it has the last result.
func (w *world) end() {
	w.isEnding = true
	w.say("world", "round %d is the last", w.round)
	var trained []uint32 // a stage that has no peers stands still
	for stage := range w.settings.Stages {
		if len(w.crew(stage)) > 0 {
			trained = append(trained, stage)
		}
	}
	hopelessAt := w.now + w.patience()
	isBehind := func(stage uint32) bool { return w.ledger.lastStep(stage) < w.round && len(w.crew(stage)) > 0 }
	w.await(func() bool {
		return !slices.ContainsFunc(trained, isBehind) || (w.now > hopelessAt && w.judge.isRuined())
	})
	if slices.ContainsFunc(trained, isBehind) {
		w.judge.stalled()
		return
	}
	w.finished = slices.Clone(trained)
	trained = slices.DeleteFunc(trained, func(stage uint32) bool { return len(w.crew(stage)) == 0 || w.isBlocked(stage) })
	w.countLastComputers()
	if w.archiveComputes() && w.chance(0.3) {
		w.killAllVolunteers(trained)
	}
	// A trainer need not say that it has finished. Then nobody can replay, so no disagreement could be settled.
	saysSo := w.chance(0.7)
	for _, m := range w.volunteers() {
		if p := m.peer; p != nil && !m.isForger() && m.habits.hungUntil == never {
			p.leave()
		} else if p != nil && !m.isForger() {
			p.finish(saysSo)
		}
	}
	w.await(func() bool {
		return !slices.ContainsFunc(w.volunteers(), func(m *machine) bool { return m.peer != nil && !m.isForger() })
	})
	within := recoverWithin / 3
	if w.isProduction() { // an archive first waits as long for a member to second it
		within *= 2
	}
	for until := w.now + within; w.now < until && w.judge.wantsLastStep(trained) != nil; {
		w.advance()
	}
	if wanting := w.judge.wantsLastStep(trained); wanting != nil {
		w.judge.violate(wanting.promise, "the run has ended with step %d, and %s", w.round, wanting.detail)
	}
	w.tally.Endings++
}

func (w *world) await(isOver func() bool) {
	for began := w.now; !isOver(); w.advance() {
		if w.now > began+w.patience()+partingPatience {
			w.judge.violate(lastStepKept, "%v after its last round opened, the run has not ended", w.now-began)
		}
	}
}

func (w *world) killAllVolunteers(trained []uint32) {
	w.await(func() bool {
		files := w.archive.onDisk()
		return !slices.ContainsFunc(trained, func(stage uint32) bool { return !w.judge.leadsTo(stage, w.ledger.lastStep(stage), files) })
	})
	w.say("FAULT", "all the volunteers are killed")
	w.wereAllKilled = true
	for _, m := range w.volunteers() {
		m.gone = true
		m.stop()
	}
}

// finish has the trainer end once it has applied the last step: at once, or when it has said so and is told that it is current.
func (p *peer) finish(saysSo bool) {
	t := &p.trainer
	switch {
	case t.isDone:
		p.soon(max(restsAfter+saveTakes, t.savedAt-p.w.now)+p.w.upTo(pick(p.w.dice, 0, 3*time.Second)), p.leave)
		return
	case t.call == nil && t.model.at.GetStep() >= p.w.round && !t.isLast:
		t.hangUp(t.catchingUp)
		t.isLast, t.isDone, t.catchingUp, t.askAgainAt = saysSo, !saysSo, nil, 0
	case t.call == nil && t.isToldOfEnd && !t.isLast:
		t.isDone = true
	}
	p.soon(10*time.Millisecond, func() { p.finish(saysSo) })
}

// leave has the peer part for as long as its core says, and then say goodbye.
func (p *peer) leave() {
	if !p.leaving {
		p.leaving = true
		p.soon(0, func() {
			p.core.Leave(p.clock())
			p.part()
		})
	}
}

func (p *peer) part() {
	presence := p.core.Part(p.clock())
	if !presence.IsOver() {
		p.soon(core.PartEvery, p.part)
		return
	}
	if p.w.say(p.name, "leaves"); presence == core.Released {
		p.w.judge.checkGoodbye(p)
	}
	p.saidGoodbye = true
	p.core.SayGoodbye()
	p.soon(core.GoodbyeTakes, p.stop)
}

// wantsLastStep has the ledger name the last state of each line that trained, and an archive that runs offer it as an export.
func (j *judge) wantsLastStep(trained []uint32) *want {
	w := j.w
	for _, stage := range trained {
		if slices.ContainsFunc(w.lineOf(stage), func(other uint32) bool { return !slices.Contains(trained, other) }) {
			continue
		}
		last, present := j.lastChange(stage), j.present(stage)
		if last == 0 {
			continue
		}
		if newestStep(present) < last {
			return &want{lastStepKept, fmt.Sprintf("the last checkpoint of stage %d is of step %d, not %d", stage, newestStep(present), last)}
		}
		newest := present[len(present)-1]
		isIt := func(f *file) bool {
			return f.snapshot != nil && f.step == newest.step && bytes.Equal(f.data, newest.data)
		}
		keepers := w.machines
		if w.archive != nil && w.archive.peer != nil {
			keepers = []*machine{w.archive}
		}
		if !slices.ContainsFunc(keepers, func(m *machine) bool { return slices.ContainsFunc(m.onDisk(), isIt) }) {
			return &want{lastStepKept, fmt.Sprintf("the file of stage %d is not on the archive's disk, or without one on any", stage)}
		}
	}
	if !j.mayBeExported() {
		return nil
	}
	if a := w.archive; a != nil && a.peer != nil && len(trained) == int(w.settings.Stages) && len(w.lines()) == 1 {
		if step := a.peer.archivist.Report(a.peer.clock()).GetExportStep(); step < j.lastChange(0) {
			return &want{lastStepKept, fmt.Sprintf("the archive offers an export of step %d", step)}
		}
	}
	return nil
}

// lastChange is the last step of a stage's present history that committed, or 0.
func (j *judge) lastChange(stage uint32) uint64 {
	step := j.w.ledger.lastStep(stage)
	for step > 0 && j.averages[stepKey{stage, step}] == nil {
		step = j.stepBefore(stage, step)
	}
	return step
}
