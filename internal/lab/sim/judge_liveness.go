package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// What must come about once the faults are over, in the stories that are about states.

// Beside its checkpoints, a volunteer's disk has no more states of a stage than this: its saves, and those that it checks or takes.
const mostUnnamed = 5

// A want is something that has yet to come about.
type want struct {
	promise Promise
	detail  string
}

// mend goes on with the run until nothing is wanting.
func (w *world) mend() {
	began, dueAt, coming := w.now, w.now, [mostStages]announcement{}
	for lookedAt := began - reportIdle; ; w.advance() {
		if w.now < lookedAt+reportIdle {
			continue
		}
		lookedAt = w.now
		wanting := w.judge.wants()
		if wanting == nil {
			return
		}
		for stage := range w.settings.Stages {
			if coming[stage].isNearer(w, stage) {
				dueAt = w.now + recoverWithin/2
			}
		}
		isExcused := wanting.promise == keepComing && w.now < dueAt
		if waited := (span{began, w.now}).outside(w.judge.workIn(0, w.round+1)); waited > recoverWithin && !isExcused {
			w.judge.violate(wanting.promise, "%v after the run was well again, %s", waited, wanting.detail)
		}
	}
}

// An announcement is the step of a stage's next checkpoint, which is not late while the stage is on its way there.
type announcement struct{ step, reached uint64 }

// isNearer goes by the first step after the faults that is announced, and believes none beyond the longest interval.
func (a *announcement) isNearer(w *world, stage uint32) bool {
	last, interval := w.ledger.lastStep(stage), w.interval
	if w.isHeavy {
		interval = 256
	}
	if crew := w.crew(stage); a.step <= w.judge.lastStormyRound && len(crew) > 0 {
		a.step = min(crew[0].advice.GetAppointment().GetStep(), last+interval)
	}
	hasMoved := a.reached < last
	a.reached = last
	return hasMoved && last <= a.step+1 // whose receipt has the sketch
}

// wants names a checkpoint last, so that a longer wait for one hides nothing else.
func (j *judge) wants() *want {
	for _, look := range []func(uint32) *want{j.wantsReplay, j.wantsCopies, j.wantsRoom, j.wantsCheckpoint} {
		for stage := range j.w.settings.Stages {
			if len(j.w.crew(stage)) == 0 {
				continue // it stands still
			}
			if wanting := look(stage); wanting != nil {
				return wanting
			}
		}
	}
	return nil
}

// crew lists the honest volunteers that run in a stage.
func (w *world) crew(stage uint32) (peers []*peer) {
	for _, id := range w.awake(stage, w.ledger.openStep(int(stage))) {
		if p := w.running(id); p != nil && !p.gone && !p.isForger() {
			peers = append(peers, p)
		}
	}
	return peers
}

// isBlocked reports whether a forger has fewer than two honest replicas beside it, in some stage of a line, and no archive computes.
func (w *world) isBlocked(stage uint32) bool {
	if f := w.forger; f == nil || f.gone || w.archiveComputes() {
		return false
	}
	return slices.ContainsFunc(w.lineOf(stage), func(other uint32) bool { return len(w.crew(other)) < 2 })
}

func (j *judge) wantsCheckpoint(stage uint32) *want {
	newest, isShared := newestStep(j.present(stage)), !slices.ContainsFunc(j.w.lineOf(stage), func(other uint32) bool { return len(j.w.trainersOf(other)) < 2 })
	if isShared {
		newest = newestStep(j.settled(stage))
	}
	if newest <= j.lastStormyRound && !j.w.isBlocked(stage) {
		return &want{keepComing, fmt.Sprintf("stage %d is at step %d, and its last checkpoint of step %d", stage, j.w.ledger.lastStep(stage), newest)}
	}
	return nil
}

// wantsCopies has all that the faults have left, and that leads anywhere, of what a stage needs made good, but for the steps that are still on their way.
func (j *judge) wantsCopies(stage uint32) *want {
	w := j.w
	holders := len(w.crew(stage))
	if w.archive != nil && w.archive.peer != nil {
		holders++
	}
	if w.forger != nil && !w.forger.gone { // it may pass for one of the three
		holders = min(holders, copiesOnDisk-1)
	}
	files := w.filesAtHand()
	for _, p := range j.pieces(stage, j.floor(stage)) {
		disks := map[*machine]bool{}
		for _, m := range w.machines {
			if m.peer != nil && !m.isForger() && slices.ContainsFunc(m.files, func(f *file) bool { return !f.removed && p.isIn(f, f.synced) }) {
				disks[m] = true
			}
		}
		if p.step <= j.lastStormyRound+1 && p.isAmong(files) && j.leadsTo(stage, p.step, files) && len(disks) < min(copiesOnDisk, holders) {
			return &want{stateKept, fmt.Sprintf("a file of step %d (a state: %v), which stage %d needs, is on %d disks", p.step, p.isState, stage, len(disks))}
		}
	}
	return nil
}

// wantsReplay has no trainer go on with an error that a comparison has shown, or its sketch shows.
func (j *judge) wantsReplay(stage uint32) *want {
	for _, p := range j.w.crew(stage) {
		m := p.trainer.model
		if m.at == nil || m.at.Stage != stage || j.isTrue(m) || j.rollbacks(stage).Undid(m.at.Step) || len(j.w.crew(stage)) < 2 {
			continue
		}
		isShown := func(c comparison) bool {
			return c.at > j.w.calmAt && !c.own.agrees(c.theirs) && (c.own.flaw == m.flaw || c.theirs.flaw == m.flaw)
		}
		if m.flaw == 0 || slices.ContainsFunc(j.comparisons, isShown) {
			return &want{nobodyWins, fmt.Sprintf("%s still has a wrong state", p.name)}
		}
	}
	return nil
}

// wantsRoom has no volunteer keep states that nothing needs, nor results beyond those that it keeps for others.
func (j *judge) wantsRoom(stage uint32) *want {
	const keptAtMost = 100 // steps of results
	safeStep := j.floor(stage)
	for other := range j.w.settings.Stages {
		safeStep = min(safeStep, j.floor(other))
	}
	for _, p := range j.w.crew(stage) {
		unnamed := 0
		for _, f := range p.onDisk() {
			s := f.snapshot
			isNamed := s != nil && (len(j.namesOf(s)) > 0 || j.wasFirst(s))
			switch {
			case s != nil && s.Stage == stage && !isNamed:
				unnamed++
			case isNamed && (j.isBoundary(s.Stage, s.Step) || j.isAmongBest(s.Stage, s.Step)):
			case s != nil && s.Stage == stage && s.Step+2*j.w.interval < safeStep, s == nil && f.step+keptAtMost < safeStep:
				return &want{disksBounded, fmt.Sprintf("%s keeps a file of step %d (a state: %v), though nothing before step %d is needed", p.name, f.step, s != nil, safeStep)}
			}
		}
		if unnamed > mostUnnamed {
			return &want{disksBounded, fmt.Sprintf("%s keeps %d states that no checkpoint names", p.name, unnamed)}
		}
	}
	return nil
}

// isBoundary reports whether one of the last editions began on a checkpoint.
func (j *judge) isBoundary(stage uint32, step uint64) bool {
	return slices.ContainsFunc(j.w.controls.GetBoundaries(), func(boundary uint64) bool {
		return step > 0 && step == newestStep(slices.DeleteFunc(j.present(stage), func(n *named) bool { return n.step > boundary }))
	})
}

// isAmongBest reports whether under two checkpoints that are left, and of the present edition if the step is, are of steps in which training stood better.
func (j *judge) isAmongBest(stage uint32, step uint64) bool {
	standing := func(step uint64) []float64 {
		loss, norm := 0.0, 0.0
		for _, other := range j.w.lineOf(stage) {
			r := j.w.ledger.receipt(int(other), step)
			loss, norm = cmp.Or(loss, r.Totals().GetLoss()), max(norm, r.Scale.GetNorm())
		}
		return []float64{cmp.Or(loss, math.Inf(1)), cmp.Or(norm, math.Inf(1)), -float64(step)}
	}
	from, files, better := j.w.controls.GetEdition().GetFirstStep(), j.w.filesAtHand(), map[uint64]bool{}
	for _, n := range j.present(stage) {
		isRival := step < from || n.step >= from
		if step > 0 && isRival && slices.Compare(standing(n.step), standing(step)) < 0 && (piece{n.step, true, n.data}).isAmong(files) {
			better[n.step] = true
		}
	}
	return step > 0 && len(better) < 2
}
