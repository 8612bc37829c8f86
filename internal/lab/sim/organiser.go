package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An organiser does what `status` says when steps are lost, replicas are tied, or an archive objects.
type organiser struct {
	controls    *pb.Controls
	revoked     []uint64
	words       []*word
	accepted    map[uint64]bool // by step
	spokeAt     time.Duration
	objectedAt  time.Duration // or 0 if no objection has paused the run
	rewindsAt   []time.Duration
	hasEditions bool
	haltStep    uint64   // that which the last call for an edition has printed, or 0
	boundaries  []uint64 // the steps whose states such calls have vouched for
}

// A word lets some stages go back to a step, each once.
type word struct {
	toStep uint64
	stages []uint32
}

// attend shows the organiser the conductor in office.
func (w *world) attend(t *term) {
	if w.confirmRewind(t) || w.now < w.spokeAt+w.deadline() {
		return
	}
	isFinished := func(loss *pb.ArchiveGlance_Loss) bool {
		return slices.ContainsFunc(w.lineOf(loss.At.Stage), func(stage uint32) bool { return slices.Contains(w.finished, stage) })
	}
	switch losses := slices.DeleteFunc(t.conductor.Losses(), isFinished); {
	case w.objectedAt != 0:
		w.answerObjection(t)
	case len(losses) > 0:
		w.giveUp(losses)
	case w.isEnding:
	case w.now > w.calmAt+2*w.deadline() && w.isHaltHopeless(t):
		w.say("world", "the organiser calls the edition off")
		w.controls, w.haltStep = controls.Change{BackTo: new(w.controls.GetEdition().GetNumber())}.After(w.controls), 0
	case len(w.rewindsAt) > 0 && w.rewindsAt[0] < w.now && w.now < w.calmAt:
		w.rewindsAt = w.rewindsAt[1:]
		stage := uint32(w.IntN(int(w.settings.Stages)))
		if held := t.heldSteps(stage); len(held) > 0 {
			w.rewind(stage, pick(w.dice, held...))
		}
	}
}

// heldSteps are the settled checkpoints that somebody has in every stage of a line.
func (t *term) heldSteps(stage uint32) []uint64 {
	stages := t.conductor.Glance(t.clock()).GetArchive().GetStages()
	if len(stages) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(stages[stage].HeldSteps), func(step uint64) bool {
		isSettled := step == 0 || slices.ContainsFunc(t.w.judge.settled(stage), func(n *named) bool { return n.step == step })
		return !isSettled || slices.ContainsFunc(t.w.lineOf(stage), func(other uint32) bool { return !slices.Contains(stages[other].HeldSteps, step) })
	})
}

// giveUp does what `swarmweave rollback --yes` does, with `--accept` if that is offered.
// In some storms with an archive the organiser does not wait for the peers to return.
func (w *world) giveUp(losses []*pb.ArchiveGlance_Loss) {
	if isHasty := w.archive != nil && w.stateBytes%8 != 0 && w.now < w.calmAt; !isHasty && w.now < w.calmAt+2*w.deadline() {
		return
	}
	var waivers []*pb.Waiver
	for _, loss := range losses {
		if step := loss.AcceptableStep; step != 0 && !w.accepted[step] {
			w.say("world", "the organiser accepts step %d of stage %d", step, loss.At.Stage)
			waivers, w.accepted[step] = append(waivers, &pb.Waiver{Stage: loss.At.Stage, ToStep: step, Accepts: true}), true
		} else if offer := loss.Waiver; offer != nil {
			w.say("world", "the organiser gives up steps %d to %d of stage %d, and %v", offer.ToStep+1, offer.LastStep, offer.Stage, loss.Awaited)
			w.judge.checkOffer(offer.Stage, offer.ToStep)
			waivers = append(waivers, offer)
		}
	}
	w.waive(waivers...)
}

// rewind does what `swarmweave rewind --yes` does.
func (w *world) rewind(stage uint32, toStep uint64) {
	if last := w.ledger.lastStep(stage); toStep < last {
		w.say("world", "the organiser rewinds stage %d from step %d to step %d", stage, last, toStep)
		w.tally.Rewinds++
		w.waive(&pb.Waiver{Id: uint64(w.tally.Rewinds), Stage: stage, ToStep: toStep, LastStep: last, Rewinds: true})
	}
}

// confirmRewind takes the offer of one that has been asked for, and reports whether it waits for that.
func (w *world) confirmRewind(t *term) bool {
	asked := w.controls.GetWaivers()
	if len(asked) == 0 || !asked[0].Rewinds || asked[0].StalledAtMs != 0 {
		return false
	}
	var answer *pb.ArchiveGlance_Rewind
	if stages := t.conductor.Glance(t.clock()).GetArchive().GetStages(); len(stages) > 0 && stages[asked[0].Stage].Rewind.GetId() == asked[0].Id {
		answer = stages[asked[0].Stage].Rewind
	}
	switch word := pb.ShallowCopy(asked[0]); {
	case answer.GetRefusal() != "", w.isEnding:
		w.say("world", "the organiser withdraws the rewind: %v", answer)
		w.controls = controls.Change{}.After(w.controls)
	case answer.GetOfferedAtMs() != 0:
		w.say("world", "the organiser takes the offer of the rewind")
		w.judge.disturbances, word.StalledAtMs = append(w.judge.disturbances, span{w.now, w.now + w.deadline()}), answer.OfferedAtMs
		w.waive(word)
	}
	return true
}

func (w *world) waive(waivers ...*pb.Waiver) {
	if len(waivers) == 0 {
		return
	}
	for _, waiver := range waivers {
		if !waiver.Accepts && (!waiver.Rewinds || waiver.StalledAtMs != 0) {
			w.words = append(w.words, &word{waiver.ToStep, w.lineOf(waiver.Stage)})
		}
	}
	w.controls, w.spokeAt = controls.Change{}.After(w.controls), w.now
	w.controls.Waivers = waivers
}

// object pauses the run for an archive, as package coordinator does.
func (w *world) object(objection *pb.Verdict) {
	w.say("world", "the run is paused, as the archive objects to step %d: %s", objection.Compared.GetStep(), objection.Detail)
	w.judge.objected(objection)
	w.controls, w.objectedAt = controls.Change{Objection: objection}.After(w.controls), w.now
}

// answerObjection takes each stage back to before its first wrong checkpoint, and resumes the run.
func (w *world) answerObjection(t *term) {
	if w.now < w.objectedAt+w.deadline() {
		return
	}
	w.controls, w.objectedAt = controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}.After(w.controls), 0
	for stage := range w.settings.Stages {
		isWrong := func(n *named) bool {
			return n.data == nil || !w.judge.modelAfter(stage, n.step).is(n.model())
		}
		present := w.judge.present(stage)
		if i := slices.IndexFunc(present, isWrong); i >= 0 {
			if held := slices.DeleteFunc(t.heldSteps(stage), func(step uint64) bool { return step >= present[i].step }); len(held) > 0 {
				w.rewind(stage, slices.Max(held))
				return
			}
		}
	}
}

// endTie does, sooner or later, what `status` says of a tie that recurs. It revokes the parties that are faulty or gone.
// It finds another volunteer if one has been moved to a stage that cannot spare it.
func (w *world) endTie(r *pb.Receipt) {
	if len(r.Tie) == 0 || len(w.ledger.receipt(int(r.Stage), r.Step-1).GetTie()) == 0 || (w.now < w.calmAt && w.chance(0.7)) {
		return
	}
	if w.isScarce && w.spareMachines() > 0 { // a third can be had
		return
	}
	for _, party := range r.Tie {
		switch m := w.byID[party.Id]; {
		case slices.Contains(w.revoked, party.Id) || m == w.archive:
		case m.gone || m.id != party.Id || w.now < m.habits.faultyUntil:
			w.revoke(party.Id)
		case w.ledger.stageOf(party.Id, r.Step, int(r.Stage)) != int(r.Stage):
			w.recruit()
		}
	}
}

func (w *world) revoke(id uint64) {
	w.say("world", "the organiser revokes %s", w.nameOf(id))
	w.tally.Revoked++
	w.revoked = append(w.revoked, id)
	for _, t := range w.terms {
		t.conductor.Revoke(id)
	}
	if m := w.byID[id]; m.id == id && !m.gone {
		m.gone = true
		m.stop()
		w.after(max(0, w.calmAt-w.now), w.replaceRevoked)
	}
}

// replaceRevoked finds volunteers until every stage can have one. Nobody may be left to abort a step.
func (w *world) replaceRevoked() {
	w.findOwner()
	left := slices.DeleteFunc(w.volunteers(), func(m *machine) bool { return m.gone || m.isForger() })
	if len(left) < int(w.settings.Stages) {
		w.recruit()
		w.after(time.Second, w.replaceRevoked)
	}
}
