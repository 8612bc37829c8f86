package sim

import (
	"bytes"
	"slices"
	"time"
)

// That no deletion and no goodbye costs a step, by the synced files that are really left.

// A conductor may count on a disk for this long after a fault has taken it.
const noticeTakes = 10 * time.Second

// countsFor reports whether a copy is on the disk of a peer that runs, or was until shortly before another peer was last advised.
func (c copyOnDisk) countsFor(p *peer) bool {
	return c.isThere() || c.missedAt+noticeTakes > p.adviceSentAt
}

func (c copyOnDisk) isThere() bool {
	return c.machine.peer != nil && !c.removed && slices.Contains(c.machine.files, c.file)
}

func (j *judge) syncedFiles(counts func(copyOnDisk) bool) (files []*file) {
	for _, c := range j.synced {
		if counts(c) {
			files = append(files, c.file)
		}
	}
	return files
}

// furthest is the last step of a stage's present history that some files lead to from a settled checkpoint, or -1.
func (j *judge) furthest(stage uint32, files []*file) int {
	w, settled := j.w, j.settled(stage)
	has := func(p piece) bool {
		return slices.ContainsFunc(files, func(f *file) bool { return p.isIn(f, f.synced) })
	}
	var steps []uint64
	for step := w.ledger.lastStep(stage); step > 0; step = j.stepBefore(stage, step) {
		steps = append(steps, step)
	}
	furthest, isReached := -1, !w.firsts[stage].GetFixed() || has(piece{0, true, w.firstModel(stage).dump(w.stateBytes)})
	if isReached {
		furthest = 0
	}
	for _, step := range slices.Backward(steps) {
		average := j.averages[stepKey{stage, step}]
		isReached = isReached && (average == nil || has(piece{step, false, average})) ||
			slices.ContainsFunc(settled, func(n *named) bool { return n.step == step && has(piece{step, true, n.data}) })
		if isReached {
			furthest = int(step)
		}
	}
	return furthest
}

// checkReplaced holds that the disks lead as far without a file as with it. An archive's must do so alone.
func (j *judge) checkReplaced(removed *file) {
	w, p := j.w, removed.machine.peer
	if p.knownRollbacks < w.tally.Rollbacks || !j.knowsOf(removed) {
		return
	}
	left := j.syncedFiles(func(c copyOnDisk) bool { return c.countsFor(p) && (p.archivist == nil || c.id == p.id) })
	for stage := range w.settings.Stages {
		if before, after := j.furthest(stage, append(left, removed)), j.furthest(stage, left); after < before {
			j.violate(copyReplaced, "%s removes a file of step %d (a state: %v), so stage %d can come only to step %d, not %d",
				p.name, removed.step, removed.snapshot != nil, stage, after, before)
		}
	}
}

// checkGoodbye holds that a peer which is let go takes no step with it that a disk which stays could have had.
func (j *judge) checkGoodbye(p *peer) {
	w := j.w
	if !w.hasState() || p.isForger() || p.dead || !p.restored || p.advice == nil || slices.Contains(w.revoked, p.id) {
		return
	}
	left := j.syncedFiles(func(c copyOnDisk) bool { return c.id != p.id && c.countsFor(p) && !c.machine.saidGoodbye })
	own := slices.DeleteFunc(p.onDisk(), func(f *file) bool { return f.doubted || !bytes.Equal(f.data, f.synced) })
	for stage := range w.settings.Stages {
		isHeir := func(m *machine) bool {
			heir := m.peer
			return heir != nil && !heir.leaving && !m.isForger() && heir.advisedSince > 0 && heir.advisedSince < p.adviceSentAt && heir.term == p.term &&
				(m == w.archive || heir.advice.GetGoal().GetStage() == stage && !m.wasFull() && heir.adviceSentAt+time.Second > w.now)
		}
		heir := slices.IndexFunc(w.machines, isHeir)
		if takes, stays := j.furthest(stage, own), j.furthest(stage, left); stays < takes && heir >= 0 {
			j.violate(copyReplaced, "%s is let go with the only way to step %d of stage %d, which %s could have taken: the others lead to step %d",
				p.name, takes, stage, w.machines[heir].name, stays)
		}
	}
}
