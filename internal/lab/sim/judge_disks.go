package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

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
	j.checkTwoDisks(r)
	copies := 0
	for _, m := range r.Members {
		if m.OnDisk && !j.hasCopy(m.Id, r) {
			j.violate(durable, "%s is said to have step %d on disk, and has not", j.w.nameOf(m.Id), r.Step)
		} else if m.OnDisk {
			copies++
		}
	}
	for _, d := range r.Dropped {
		if d.Reason == pb.Drop_REASON_DISK_FULL || strings.Contains(d.Detail, "can keep the result") {
			j.violate(nobodyLeft, "%s is dropped from step %d so that fewer disks are needed", j.w.nameOf(d.Id), r.Step)
		}
		if d.OnDisk && j.hasCopy(d.Id, r) {
			copies++
		}
	}
	if copies >= copiesOnDisk {
		return
	}
	// In a storm, any peer may pass for gone.
	couldKeep := func(m *pb.Receipt_Member) bool {
		machine := j.w.byID[m.Id]
		return !m.OnDisk && !machine.struck && !machine.pathsTroubled && (j.w.climate != stormy || !m.Unconfirmed)
	}
	if copies == 0 || slices.ContainsFunc(r.Members, couldKeep) {
		j.violate(durable, "step %d is committed by %d members, with %d copies on disk", r.Step, len(r.Members), copies)
	}
	j.checkDeposit(r)
}

// checkWarrant holds a commit against what its conductor knows as it sends that to the ledger.
func (j *judge) checkWarrant(t *term, r *pb.Receipt) {
	const lately = 2250 * time.Millisecond // a second of silence, after one in which the conductor heard nobody
	if t.epoch != j.w.ledger.epoch || r.Aborted != "" {
		return
	}
	j.checkWeights(r)
	fresh, stale, able, spare := 0, "", 0, ""
	for _, m := range r.Members {
		if slices.Contains(j.w.revoked, m.Id) {
			j.violate(durable, "step %d is written with %s, who is revoked", r.Step, j.w.nameOf(m.Id))
		}
		switch isHeard := j.w.now-max(t.heardAt[m.Id], t.deafUntil) < lately; {
		case m.OnDisk && isHeard:
			fresh++
		case m.OnDisk:
			stale = j.w.nameOf(m.Id)
		case isHeard && !m.Unconfirmed && !j.w.byID[m.Id].struck:
			able++
		}
		if !m.OnDisk && !m.Unconfirmed && j.w.now-t.heardAt[m.Id] < reportIdle && j.w.byID[m.Id].couldSyncSince(j.handInOf(r, m).at-j.w.hardEnd()) {
			spare = j.w.nameOf(m.Id)
		}
	}
	if named := len(keepersIn(r)); named < copiesOnDisk && spare != "" {
		j.violate(durable, "step %d is written with %d copies, though %s holds the result and has a sound disk", r.Step, named, spare)
	} else if named < copiesOnDisk && r.Deposited {
		j.checkDepositIsThere(t, r)
	}
	if stale != "" && able > 0 && fresh < copiesOnDisk {
		j.violate(durable, "step %d is written on the old word of %s, though another could keep it", r.Step, stale)
	}
}

// keepersIn lists the peers whose disks a receipt names.
func keepersIn(r *pb.Receipt) (ids []uint64) {
	for _, m := range r.Members {
		if m.OnDisk {
			ids = append(ids, m.Id)
		}
	}
	for _, d := range r.Dropped {
		if d.OnDisk {
			ids = append(ids, d.Id)
		}
	}
	return ids
}

// couldSyncSince reports whether one life of a peer that stays has had a sound disk since some time, whatever befell it earlier.
func (m *machine) couldSyncSince(since time.Duration) bool {
	return m.peer != nil && !m.peer.leaving && max(m.peer.startedAt, m.fullUntil, m.unsyncedUntil, m.unreadableUntil) <= max(since, bootWithin)
}

// removed checks that a peer does not throw away a copy on which a receipt or a stage's state counts.
func (j *judge) removed(f *file) {
	if f.machine == j.w.archive {
		j.removedFromArchive(f)
	}
	if f.synced == nil || j.rotted[f] {
		return
	}
	j.synced = slices.DeleteFunc(j.synced, func(c copyOnDisk) bool { return c.file == f })
	if j.w.hasState() && !f.setAside && !f.machine.isForger() {
		j.checkNeeded(f)
		j.checkReplaced(f)
		j.checkUndone(f)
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
		hasLeft := m.gone || (j.w.isEnding && m.peer == nil)
		return m.id == member.Id && member.OnDisk && !hasLeft &&
			slices.ContainsFunc(m.files, func(f *file) bool { return !f.removed && bytes.Equal(f.data, j.averageOf(r)) })
	})
}

// A piece is a state or a result that a stage needs.
type piece struct {
	step    uint64
	isState bool
	data    []byte
}

func (p piece) isIn(f *file, data []byte) bool {
	return f.step == p.step && (f.snapshot != nil) == p.isState && bytes.Equal(data, p.data)
}

func (p piece) isAmong(files []*file) bool {
	return slices.ContainsFunc(files, func(f *file) bool { return p.isIn(f, f.data) })
}

// pieces lists what must be kept of a stage from a floor on: the settled checkpoints, and every result.
func (j *judge) pieces(stage uint32, floor uint64) (needed []piece) {
	if floor == 0 && j.w.firsts[stage].GetFixed() {
		needed = append(needed, piece{0, true, j.w.firstModel(stage).dump(j.w.stateBytes)})
	}
	for _, n := range j.settled(stage) {
		if n.step >= floor && n.data != nil {
			needed = append(needed, piece{n.step, true, n.data})
		}
	}
	for step := j.w.ledger.lastStep(stage); step > floor; step = j.stepBefore(stage, step) {
		if average := j.averages[stepKey{stage, step}]; average != nil {
			needed = append(needed, piece{step, false, average})
		}
	}
	return needed
}

// checkNeeded holds that what a stage needs is removed only if three other disks have it. Those that a fault has
// destroyed count until there has been time to notice that. A rollback lowers the floor, and a checkpoint
// names a file, only for those who have been advised since.
func (j *judge) checkNeeded(removed *file) {
	w := j.w
	for stage := range w.settings.Stages {
		floor := j.floor(stage)
		if removed.machine.peer.knownRollbacks < w.tally.Rollbacks {
			floor = j.highestFloor[stage]
		}
		needed := j.pieces(stage, floor)
		i := slices.IndexFunc(needed, func(p piece) bool { return p.isIn(removed, removed.synced) })
		if i < 0 || !j.knowsOf(removed) {
			continue
		}
		disks := j.disksWith(func(c copyOnDisk) bool { return needed[i].isIn(c.file, c.synced) && c.countsFor(removed.machine.peer) })
		if !needed[i].isAmong(removed.machine.onDisk()) && !disks[removed.machine.id] && len(disks) < copiesOnDisk {
			j.violate(stateKept, "%s removes a file of step %d (a state: %v), which stage %d needs from step %d on, and %d other disks have",
				removed.machine.name, removed.step, needed[i].isState, stage, floor, len(disks))
		}
	}
}

// knowsOf is false of a state that a conductor has decided to name only since its peer was last advised.
func (j *judge) knowsOf(f *file) bool {
	return f.snapshot == nil || !slices.ContainsFunc(j.namesOf(f.snapshot), func(n *named) bool { return f.machine.peer.adviceSentAt < n.decidedAt })
}

// leadsTo reports whether some files have a settled checkpoint, or first weights that anyone can make, and every
// result up to a step. What is below the floor is nobody's to keep, and is not counted on.
func (j *judge) leadsTo(stage uint32, goal uint64, files []*file) bool {
	has := func(p piece) bool { return p.isAmong(files) }
	settled, floor := j.settled(stage), j.floor(stage)
	for step := goal; step > 0; step = j.stepBefore(stage, step) {
		if slices.ContainsFunc(settled, func(n *named) bool { return n.step == step && has(piece{step, true, n.data}) }) {
			return true
		}
		if average := j.averages[stepKey{stage, step}]; step <= floor || (average != nil && !has(piece{step, false, average})) {
			return false
		}
	}
	return !j.w.firsts[stage].GetFixed() || has(piece{0, true, j.w.firstModel(stage).dump(j.w.stateBytes)})
}

// filesAtHand lists what the honest peers that run have on their disks.
func (w *world) filesAtHand() (files []*file) {
	for _, m := range w.machines {
		if m.peer != nil && !m.gone && !m.isForger() {
			files = append(files, m.onDisk()...)
		}
	}
	return files
}

// onDisk lists the files that a machine has synced, and has neither removed nor set aside.
func (m *machine) onDisk() []*file {
	return slices.DeleteFunc(slices.Clone(m.files), func(f *file) bool { return f.removed || f.setAside || f.synced == nil })
}

// isRuined reports whether the faults have left some line no checkpoint at all.
func (j *judge) isRuined() bool {
	for stage := range j.w.settings.Stages {
		files := j.w.filesAtHand()
		isHeld := func(n *named) bool { // in every stage of the line, or it makes no model
			return !slices.ContainsFunc(j.w.lineOf(stage), func(other uint32) bool {
				return !slices.ContainsFunc(j.present(other), func(o *named) bool { return o.step == n.step && piece{o.step, true, o.data}.isAmong(files) })
			})
		}
		lacksFirst := func(other uint32) bool { return !j.leadsTo(other, 0, files) }
		if j.w.hasState() && slices.ContainsFunc(j.w.lineOf(stage), lacksFirst) && !slices.ContainsFunc(j.present(stage), isHeld) {
			return true
		}
	}
	return false
}
