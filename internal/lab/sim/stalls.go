package sim

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A vigil is the organiser's watch over the stages that wait for the archive.
type vigil struct {
	lookedAt      time.Duration
	isArchiveLost bool // for good
	respiteStep   uint64
	respiteAt     time.Duration
	joinerAt      time.Duration // when one was last seen in it
}

// endStalls revokes an archive that is gone for good, once a stage waits for it, or a step has aborted for want of it.
func (w *world) endStalls(t *term) {
	const every = 500 * time.Millisecond
	if w.now < w.lookedAt+every {
		return
	}
	w.lookedAt = w.now
	glance := t.conductor.Glance(t.clock())
	w.answerHalt(glance)
	for stage, shown := range glance.Stages {
		if shown.Awaits == "" {
			aborted := w.ledger.receipt(stage, w.ledger.lastStep(uint32(stage))).GetAborted()
			w.revokeLostArchives(aborted)
			w.answerCall(aborted)
			continue
		}
		w.say(t.name, "has stage %d wait, as %s", stage, shown.Awaits)
		if strings.Contains(shown.Awaits, "only between steps") {
			w.judge.noteRespite(uint32(stage), every)
			continue
		}
		w.judge.noteStall(uint32(stage), every)
		w.revokeLostArchives(shown.Awaits)
		w.answerCall(shown.Awaits)
	}
}

func (w *world) revokeLostArchives(advice string) {
	for id, m := range w.byID {
		isGone := m.id != id || w.isArchiveLost
		if isGone && strings.Contains(advice, "revoke "+identity.FormatID(id)) && !slices.Contains(w.revoked, id) {
			w.revoke(id)
		}
	}
}

// noteRespite takes a time in which `status` says that a pipeline pauses for a joiner. It may do so for ten deadlines before a step,
// if the last step had under three members, and some other peer of the stage has lately lacked its state.
func (j *judge) noteRespite(stage uint32, lasts time.Duration) {
	w := j.w
	step := w.ledger.openStep(int(stage))
	if last := w.ledger.receipt(int(stage), step-1); !w.isPipelined() || len(last.GetMembers()) >= copiesOnDisk || len(last.GetDropped()) == 0 {
		j.violate(deadlines, "stage %d pauses before step %d for a joiner that it does not need", stage, step)
	}
	for other := range w.settings.Stages {
		key := stepKey{other, step}
		j.stalls[key] = span{cmp.Or(j.stalls[key].from, w.now-lasts), w.now + lasts}
	}
	if w.respiteStep != step {
		w.respiteStep, w.respiteAt, w.joinerAt = step, w.now, w.now
	}
	if j.hasJoiner(stage, step) || !j.isQuiet(deafAfter) { // amid faults, the conductor may not have heard that it is done
		w.joinerAt = w.now
	}
	if w.now-w.joinerAt > deafAfter {
		j.violate(deadlines, "stage %d pauses before step %d, though nobody has lacked its state for %v", stage, step, w.now-w.joinerAt)
	}
	if w.now-w.respiteAt > 10*w.deadline() {
		j.violate(deadlines, "stage %d has paused for %v before step %d", stage, w.now-w.respiteAt, step)
	}
}

// hasJoiner goes by the trainers' own states.
func (j *judge) hasJoiner(stage uint32, step uint64) bool {
	return slices.ContainsFunc(j.w.ledger.placed(int(stage), step), func(id uint64) bool {
		p := j.w.running(id)
		return p != nil && (p.isForger() || p.trainer.model.at == nil || p.trainer.model.at.Stage != stage || p.trainer.model.at.Step+1 < step)
	})
}
