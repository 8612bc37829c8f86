package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

const withEditions = "+editions"

// WithEditions is the same training story, in whose storm the organiser publishes new code, takes it back, and rewinds across that.
func (s Story) WithEditions() Story { return s + withEditions }

func (w *world) brewEditions() {
	w.hasEditions = true
	for range 1 + w.IntN(3) {
		at := w.upTo(w.calmAt)
		if w.after(at, w.changeEdition); w.chance(0.3) {
			w.rewindsAt = append(w.rewindsAt, at+w.upTo(10*time.Second))
		}
	}
	slices.Sort(w.rewindsAt)
}

func (w *world) changeEdition() {
	change := controls.Change{Edition: &controls.Edition{Code: []byte{byte(w.Uint32())}}}
	if count := len(w.controls.GetEditions()); count > 0 && w.chance(0.4) {
		change = controls.Change{BackTo: new(uint64(w.IntN(count)))}
	}
	w.controls = change.After(w.controls)
	w.say("world", "the organiser has this edition come: %v", w.controls.Coming)
}

// beginEdition does what package coordinator does.
func (w *world) beginEdition(t *term) {
	change, isDue := t.conductor.EditionChange(t.clock())
	if !isDue {
		return
	}
	if change.Later != nil {
		w.say(t.name, "has the edition wait for another step: %v", *change.Later)
		w.controls = change.After(w.controls)
		return
	}
	w.say(t.name, "has edition %d begin with step %d", change.Begins.Number, change.Begins.FirstStep)
	for stage := range w.settings.Stages {
		last := w.ledger.receipt(int(stage), w.ledger.lastStep(stage))
		if w.judge.rollbacks(stage).Results(newestStep(w.judge.present(stage)), last.GetStep()-last.Aborts()) > 0 {
			w.judge.violate(lastStepKept, "edition %d begins, and step %d of stage %d has no checkpoint", change.Begins.Number, last.Step, stage)
		}
	}
	change.Begins.PublishedFrom = 0 // here a trainer of edition 0 can be launched too
	w.controls = change.After(w.controls)
	w.tally.Editions++
	w.strikeAt(writingCheckpoint)
}

// launch replaces a trainer that is not of the edition which its peer wants, and reports whether it is of that one already.
func (t *trainer) launch() bool {
	p, w := t.peer, t.peer.w
	if !w.hasEditions {
		return true
	}
	if p.reachesLedger() {
		t.replica.NoteEdition(w.controls.GetEdition())
	}
	switch wanted := t.replica.Edition(p.clock()); {
	case wanted == nil:
		return false
	case t.edition == nil:
		t.edition = wanted
		t.replica.Admit(wanted, true)
	case t.edition.Number != wanted.Number:
		w.say(p.name, "replaces its trainer of edition %d with one of %d", t.edition.Number, wanted.Number)
		w.tally.Relaunches++
		t.restart()
		t.think(w.upTo(300*time.Millisecond), p.ring)
		return false
	}
	return true
}

// checkEdition holds that only a trainer of a step's edition counts in it, or applies its result.
func (j *judge) checkEdition(name string, trainers *pb.Edition, r *pb.Receipt) {
	if r.Aborted == "" && trainers.GetNumber() != r.Edition.GetNumber() {
		j.violate(onlyResults, "%s takes step %d of edition %d with the code of edition %d", name, r.Step, r.Edition.GetNumber(), trainers.GetNumber())
	}
}
