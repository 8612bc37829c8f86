package sim

import (
	"cmp"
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
	w.controls, w.haltStep = change.After(w.controls), 0
	w.say("world", "the organiser has this edition come: %v", w.controls.Coming)
}

// watchHalt notes what the organiser is told of a call for an edition, and what it vouches for.
func (w *world) watchHalt() {
	if w.controls.GetComing() == nil || len(w.ledger.plans) == 0 {
		return
	}
	if plan := w.ledger.plans[len(w.ledger.plans)-1]; w.haltStep == 0 && !controls.Lacks(plan, w.controls) {
		w.haltStep = plan.FirstStep
	}
	for stage := range w.settings.Stages {
		last := w.ledger.receipt(int(stage), w.ledger.lastStep(stage))
		if w.haltStep != 0 && last.GetStep() >= w.haltStep && last.Aborted == "" {
			w.judge.violate(plansInOrder, "step %d of stage %d commits, though an edition was to begin with step %d", last.Step, stage, w.haltStep)
		}
		for _, step := range []uint64{newestStep(w.judge.present(stage)), last.GetStep() - last.Aborts()} { // its record may come before the next look
			if w.haltStep != 0 && last.GetStep()+1 >= w.haltStep && w.judge.isCurrent(stage, step) && !slices.Contains(w.boundaries, step) {
				w.boundaries = append(w.boundaries, step)
			}
		}
	}
}

// isHaltHopeless reports whether a stage lacks all that `status` says its checkpoint takes: a member of the last step,
// two other trainers, or the archive's script. So it does if its only trainer is disputed by a key that has gone,
// or may have been under an earlier leader, and `status` names that key. But a stage of three can spare it a second.
func (w *world) isHaltHopeless(t *term) bool {
	if w.controls.GetComing() == nil || w.archiveComputes() || w.soundMachines() >= 2*int(w.settings.Stages) {
		return false
	}
	for stage := range w.settings.Stages {
		if len(w.crew(stage)) > 2 {
			return false
		}
	}
	for index, shown := range t.conductor.Glance(t.clock()).GetArchive().GetStages() {
		stage := uint32(index)
		last := w.ledger.receipt(int(stage), w.judge.lastChange(stage))
		crew, members, opponents := w.crew(stage), last.GetMembers(), slices.Clone(shown.Disagreeing)
		for _, m := range members {
			if last.Epoch < t.epoch && slices.Contains(shown.Failing, m.Name) {
				opponents = append(opponents, m.Name)
			}
		}
		isIt, isAnother := func(m *pb.Receipt_Member) bool { return m.Id == crew[0].id }, func(name string) bool { return name != crew[0].name }
		if len(crew) == 1 && (len(members) > 0 && !slices.ContainsFunc(members, isIt) || slices.ContainsFunc(opponents, isAnother)) {
			return true
		}
	}
	return false
}

// beginEdition does what package coordinator does.
func (w *world) beginEdition(t *term) {
	w.watchHalt()
	change, isDue := t.conductor.Beginning()
	if !isDue {
		return
	}
	w.say(t.name, "has edition %d begin with step %d", change.Begins.Number, change.Begins.FirstStep)
	for stage := range w.settings.Stages {
		w.judge.checkBoundary(change.Begins, stage)
	}
	change.Begins.PublishedFrom = 0 // here a trainer of edition 0 can be launched too
	w.controls = change.After(w.controls)
	w.tally.Editions++
	w.strikeAt(writingCheckpoint)
}

var noControls = &pb.Controls{}

// hearControls passes the organiser's on, if they are news.
func (p *peer) hearControls() {
	if latest := cmp.Or(p.w.controls, noControls); p.w.hasEditions && latest != p.controls && p.reachesLedger() {
		p.controls = latest
		p.core.HeedControls(latest)
	}
}

// launch replaces a trainer that is not of the edition which its peer wants, and reports whether it is of that one already.
func (t *trainer) launch() bool {
	p, w := t.peer, t.peer.w
	if !w.hasEditions {
		return true
	}
	p.hearControls()
	switch wanted := t.held.WantedEdition(p.clock()); {
	case wanted == nil:
		return false
	case t.edition == nil:
		t.edition = wanted
		t.held.Accept(wanted, true)
	case t.edition.Number != wanted.Number:
		w.say(p.name, "replaces its trainer of edition %d with one of %d", t.edition.Number, wanted.Number)
		w.tally.Relaunches++
		t.restart()
		t.think(w.upTo(300*time.Millisecond), p.ring)
		return false
	}
	return true
}

// isCurrent reports whether a stage's state is still that after a step.
func (j *judge) isCurrent(stage uint32, step uint64) bool {
	last := j.w.ledger.receipt(int(stage), j.w.ledger.lastStep(stage))
	return j.rollbacks(stage).Results(step, last.GetStep()-last.Aborts()) == 0
}

// checkBoundary holds that an edition begins on a checkpoint that anybody may load, unless that could be computed only once.
func (j *judge) checkBoundary(edition *pb.Edition, stage uint32) {
	hasOneComputation := func(stage uint32) bool {
		return slices.ContainsFunc(j.present(stage), func(n *named) bool { return n.Basis == pb.Checkpoint_BASIS_ONCE && j.isCurrent(stage, n.step) })
	}
	if !j.isCurrent(stage, newestStep(j.settled(stage))) && !slices.ContainsFunc(j.w.lineOf(stage), hasOneComputation) {
		j.violate(lastStepKept, "edition %d begins with step %d, and stage %d has no settled checkpoint of its state", edition.Number, edition.FirstStep, stage)
	}
}

// checkEdition holds that only a trainer of a step's edition counts in it, or applies its result.
func (j *judge) checkEdition(name string, trainers *pb.Edition, r *pb.Receipt) {
	if present := j.w.controls.GetEdition(); r.Aborted == "" && r.Step >= present.GetFirstStep() && r.Edition.GetNumber() != present.GetNumber() {
		j.violate(plansInOrder, "step %d is of edition %d, though edition %d has begun with step %d", r.Step, r.Edition.GetNumber(), present.GetNumber(), present.GetFirstStep())
	}
	if r.Aborted == "" && trainers.GetNumber() != r.Edition.GetNumber() {
		j.violate(onlyResults, "%s takes step %d of edition %d with the code of edition %d", name, r.Step, r.Edition.GetNumber(), trainers.GetNumber())
	}
}
