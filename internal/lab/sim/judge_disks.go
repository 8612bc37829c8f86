package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// That nothing confirmed is lost: neither a committed result nor a stage's state.

// A committed result is on this many disks, for this many steps.
const (
	copiesOnDisk = 3
	keptSteps    = 64
)

// A copyOnDisk is a file that was synced, and whose peer has not removed it. A fault may have.
type copyOnDisk struct {
	id uint64
	*file
}

func (j *judge) kept(f *file) { j.synced = append(j.synced, copyOnDisk{f.machine.id, f}) }

// hasCopy reports whether a peer has done all that it could to keep a step's result.
func (j *judge) hasCopy(id uint64, r *pb.Receipt) bool {
	return slices.ContainsFunc(j.synced, func(c copyOnDisk) bool {
		return c.id == id && c.snapshot == nil && c.step == r.Step && (j.rotted[c.file] || bytes.Equal(c.synced, j.averageOf(r)))
	})
}

func (j *judge) checkCopies(r *pb.Receipt) {
	copies := 0
	for _, m := range r.Members {
		if m.OnDisk && !j.hasCopy(m.Id, r) {
			j.violate(durable, "%s is said to have step %d on disk, and has not", j.w.nameOf(m.Id), r.Step)
		} else if m.OnDisk {
			copies++
		}
	}
	if copies < min(copiesOnDisk, len(r.Members)) {
		j.violate(durable, "step %d is committed by %d members, with %d copies on disk", r.Step, len(r.Members), copies)
	}
	j.checkDeposit(r)
}

// removed checks that a peer does not throw away a copy on which a receipt counts.
func (j *judge) removed(f *file) {
	if f.machine == j.w.archive {
		j.removedFromArchive(f)
	}
	if f.synced == nil || j.rotted[f] {
		return
	}
	if s := f.snapshot; s != nil && !f.setAside && j.rollbacks(s.Stage).Undid(s.Step) && j.isState(s.Stage, s.Step, f.data) && !j.hasNewerState(f) {
		j.violate(stateKept, "%s deletes its state of step %d, which was given up", f.machine.name, s.Step)
	}
	j.synced = slices.DeleteFunc(j.synced, func(c copyOnDisk) bool { return c.file == f })
	if j.w.hasState() {
		j.checkStates(f.machine)
		j.checkRealStates(f)
	}
	id := f.machine.id
	r := j.w.ledger.receipt(j.w.ledger.stageOf(id, f.step, 0), f.step)
	counted := slices.ContainsFunc(r.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id && m.OnDisk })
	if f.snapshot == nil && counted && !j.w.isHeavy && !j.hasCopy(id, r) && f.machine.peer.member.Schedule().GetStep() <= f.step+keptSteps {
		j.violate(durable, "%s removes its copy of step %d", f.machine.name, f.step)
	}
}

// isWithinReach reports whether the faults have left a sound copy that a peer could get, now or when they are over.
// Deaths alone excuse no missing result.
func (j *judge) isWithinReach(r *pb.Receipt) bool {
	return j.w.climate == deaths || slices.ContainsFunc(r.Members, func(member *pb.Receipt_Member) bool {
		m := j.w.byID[member.Id]
		return m.id == member.Id && member.OnDisk && !m.gone &&
			slices.ContainsFunc(m.files, func(f *file) bool { return !f.removed && bytes.Equal(f.data, j.averageOf(r)) })
	})
}

// leadsToPresent reports whether the files that pass for sound have a stage's state: a snapshot, or first weights
// that anyone can make, and every result since.
func (j *judge) leadsToPresent(stage int, files []*file, holds func(f *file, data []byte) bool) bool {
	return j.leadsTo(stage, j.w.ledger.openStep(stage)-1, files, holds)
}

func (j *judge) leadsTo(stage int, goal uint64, files []*file, holds func(f *file, data []byte) bool) bool {
	hasResult := func(step uint64, data []byte) bool {
		return slices.ContainsFunc(files, func(f *file) bool { return f.step == step && f.snapshot == nil && holds(f, data) })
	}
	hasState := func(m model) bool {
		return slices.ContainsFunc(files, func(f *file) bool {
			if f.step != m.at.Step || f.snapshot == nil {
				return false
			}
			m.rounded = f.data[0] // it is the state, however it was rounded
			return holds(f, m.dump(j.w.stateBytes))
		})
	}
	for step := goal; step > 0; step = j.stepBefore(uint32(stage), step) {
		if hasState(j.modelAfter(uint32(stage), step)) {
			return true
		}
		if average := j.averages[stepKey{uint32(stage), step}]; average != nil && !hasResult(step, average) {
			return false
		}
	}
	return !j.w.firsts[stage].GetFixed() || hasState(j.w.firstModel(uint32(stage)))
}

// checkStates sees that what the peers have synced, and not removed themselves, still makes every stage's state.
func (j *judge) checkStates(by *machine) {
	var files []*file
	for _, c := range j.synced {
		files = append(files, c.file)
	}
	for stage := range j.w.ledger.receipts {
		if !j.adopted[stage] && !j.leadsToPresent(stage, files, func(f *file, data []byte) bool { return j.rotted[f] || bytes.Equal(f.synced, data) }) {
			j.violate(stateKept, "%s removes the last copy of something that the state of stage %d needs", by.name, stage)
		}
	}
}

// checkRealStates is checkStates without the files that faults have destroyed, once there has been time to notice that.
// A file that has rotted unread still counts.
func (j *judge) checkRealStates(removed *file) {
	const noticeTakes = 10 * time.Second
	var files []*file
	for _, c := range j.synced {
		if isThere := !c.removed && slices.Contains(c.machine.files, c.file); isThere {
			files = append(files, c.file)
		} else if c.missedAt = cmp.Or(c.missedAt, j.w.now); j.w.now < c.missedAt+noticeTakes {
			files = append(files, c.file)
		}
	}
	holds := func(f *file, data []byte) bool { return j.rotted[f] || bytes.Equal(f.synced, data) }
	for stage := range j.w.ledger.receipts {
		if !j.adopted[stage] && !j.leadsToPresent(stage, files, holds) && j.leadsToPresent(stage, append(files, removed), holds) {
			j.violate(stateKept, "%s removes what the faults have left as the last copy of step %d of stage %d", removed.machine.name, removed.step, stage)
		}
	}
}

// isRuined reports whether the faults have left some peer, for good, no way to its stage's state.
func (j *judge) isRuined() bool {
	w := j.w
	return w.hasState() && slices.ContainsFunc(w.machines, func(m *machine) bool {
		if m.peer == nil || m.peer.member.Schedule() == nil {
			return false
		}
		s, at := m.peer.member.Schedule(), m.peer.trainer.model.at
		var files []*file
		for _, other := range w.machines {
			for _, f := range other.files {
				// Only a receipt says who has a result.
				named := slices.ContainsFunc(w.ledger.receipt(int(s.Stage), f.step).GetMembers(), func(in *pb.Receipt_Member) bool { return in.Id == other.id })
				if other == m || (!other.gone && (named || f.snapshot != nil)) {
					files = append(files, f)
				}
			}
		}
		files = append(j.withoutUnvouched(int(s.Stage), files), j.inTrainers()...)
		current := at != nil && at.Stage == s.Stage && at.Step+1 >= s.Step
		return !current && !j.leadsToPresent(int(s.Stage), files, func(f *file, data []byte) bool { return !f.removed && bytes.Equal(f.data, data) })
	})
}

// inTrainers lists the states that sound trainers have in memory, as if they had saved them.
func (j *judge) inTrainers() (files []*file) {
	for _, m := range j.w.machines {
		if p := m.peer; p != nil && !m.gone && !m.isForger() && p.trainer.model.at != nil && !p.trainer.model.astray {
			at, data := p.trainer.model.at, p.trainer.model.dump(j.w.stateBytes)
			files = append(files, &file{machine: m, step: at.Step, data: data, synced: data, snapshot: &pb.Snapshot{Stage: at.Stage, Step: at.Step}})
		}
	}
	return files
}

// withoutUnvouched leaves out the snapshots that neither a receipt nor a second disk bears out, unless their holder
// has the stage to itself. Such a one may be right, but nobody can know, so the state must be recomputed.
func (j *judge) withoutUnvouched(stage int, files []*file) []*file {
	open := j.w.ledger.openStep(stage)
	last := j.w.ledger.receipt(stage, open-1)
	isAlone := func(f *file) bool {
		return len(last.GetMembers()) == 1 && len(last.Dropped) == 0 && f.step > last.DisputedStep &&
			slices.Equal(j.w.ledger.placed(stage, open), []uint64{f.machine.id})
	}
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool {
		isSecond := func(o *file) bool {
			return o.machine != f.machine && !o.removed && o.snapshot != nil && o.step == f.step &&
				len(o.data) >= 8 && len(f.data) >= 8 && bytes.Equal(o.data[1:8], f.data[1:8]) // the weights, however they were rounded
		}
		if f.snapshot.GetSketch() == nil || isAlone(f) {
			return false
		}
		elected := j.electedAfter(stage, f.step)
		isBorneOut := elected != nil && !drift.Between(f.snapshot.Sketch, elected).Drifted()
		return !isBorneOut && !slices.ContainsFunc(files, isSecond)
	})
}

// electedAfter returns the sketch that was elected for the state after a step, by the next step or by a later one
// if only aborts lie between. The judge reads the receipts itself, or a holder that failed to would be excused.
func (j *judge) electedAfter(stage int, step uint64) *pb.Sketch {
	r := j.w.ledger.receipt(stage, step+1)
	if r.GetSketch() == nil && r.GetAborted() != "" && r.Rollback() == nil {
		return j.electedAfter(stage, step+1)
	}
	return r.GetSketch()
}
