package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/archive"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The story of an archive, and the rules that say what it may hold and when a stage may roll back.

// Archiving is a training story with a state and an archive, in which all the volunteers of a stage, or of the run, are wiped.
const Archiving Story = "archive"

// As in package peer.
const (
	scrubEvery      = 5 * time.Second
	partingPatience = time.Minute
)

var wipeOut = fault{"the volunteers lose their disks", func(w *world, struck *machine, until time.Duration) {
	stageOf := func(m *machine) int { return w.ledger.stageOf(m.id, w.round, -1) }
	stage, all := stageOf(struck), w.chance(0.5)
	for _, m := range w.machines {
		if m == w.archive || (!all && stageOf(m) != stage) {
			continue
		}
		m.struck = true
		if w.chance(0.15) { // it will wake with steps that may have been given up
			sleeps := w.upTo(w.calmAt - w.now)
			w.say("FAULT", "... but %s only sleeps, until %.3f", m.name, (w.now + sleeps).Seconds())
			pause(w, m, w.now+sleeps)
			continue
		}
		m.stop()
		m.files = nil
		m.enrol()
		w.after(w.upTo(until-w.now), m.boot)
	}
}}

// brewArchive adds the archive, which the storm's faults may strike like any machine, and plans the wipe-outs.
func (w *world) brewArchive(withWipeOuts bool) {
	w.archive = w.newMachine()
	w.archive.open, w.archive.name = true, "archive"
	w.after(w.archiveStartsAfter(), w.archive.boot)
	if !withWipeOuts {
		return
	}
	for range 1 + w.IntN(2) {
		w.after(w.calmAt/4+w.upTo(w.calmAt/2), func() { w.strike(wipeOut, w.upTo(5*time.Second)) })
	}
}

// brewRot damages some of the archive's files, of any age. It has dice of its own, and excuses no round.
func (w *world) brewRot(seed uint64) {
	own := rand.New(rand.NewPCG(seed, 53))
	for range own.IntN(6) {
		w.after(time.Duration(own.Int64N(int64(w.calmAt))), func() {
			if files := slices.DeleteFunc(slices.Clone(w.archive.files), func(f *file) bool { return f.removed }); len(files) > 0 {
				f := files[own.IntN(len(files))]
				w.say("FAULT", "the archive's disk damages a file of step %d", f.step)
				f.rot(own.IntN(len(f.data)))
			}
		})
	}
}

// An archivist drives the real archive, as package peer does.
type archivist struct {
	*peer
	copies  *archive.Archive
	reading map[uint32]bool // by stage
}

func (p *peer) newArchivist() *archivist {
	a := &archivist{peer: p, reading: map[uint32]bool{}}
	a.copies = archive.New(p.member, p.w.chunkValues, a)
	return a
}

func (a *archivist) NewFile(kind archive.Kind, s *pb.Snapshot) (member.File, error) {
	made, err := a.newFile(s.Step, int64(s.SizeBytes))
	if f, ok := made.(*file); ok {
		if f.archived, f.kind = s, kind; kind == archive.Snapshot {
			f.snapshot = s
		}
		a.ring()
	}
	return made, err
}

func (a *archivist) Commit(deposit member.File, as *pb.Snapshot) error {
	f := deposit.(*file)
	f.archived, f.kind = as, archive.Result
	a.ring()
	return nil
}

// SetAside takes a file from the archive without removing it.
func (a *archivist) SetAside(item *archive.Item) {
	f := item.File.(*file)
	if !f.isDamaged() && f.failedRead.Load() {
		a.w.tally.Doubted++
		a.restoreLater(f)
		return
	}
	if !f.isDamaged() {
		a.w.judge.violate(stateKept, "the archive sets a sound file of step %d aside", f.step)
	}
	a.w.say(a.name, "sets a damaged file of step %d aside", f.step)
	a.w.tally.SetAside++
	f.setAside = true
}

func (a *archivist) SetUndoneAside(item *archive.Item) { a.w.judge.setUndoneAside(item.File.(*file)) }

func (a *archivist) restoreItem(f *file) {
	fingerprint, chunks := f.inspect()
	item := a.copies.Hold(f.kind, f.archived, f, fingerprint, chunks)
	if !f.isDamaged() {
		a.seal(item)
		return
	}
	if f.synced != nil {
		a.SetAside(item)
	}
	a.copies.Drop(item)
}

func (a *archivist) scrub() {
	for _, item := range a.copies.Items() {
		if f := item.File.(*file); f.isDamaged() || f.failsRead() {
			a.copies.Condemn(item)
		}
	}
	a.soon(scrubEvery, a.scrub)
}

// isDamaged is for an archive's file.
func (f *file) isDamaged() bool {
	fingerprint, _ := f.inspect()
	digest := fingerprint.Digest()
	return !bytes.Equal(digest[:], f.archived.Digest)
}

func (a *archivist) seal(item *archive.Item) {
	f := item.File.(*file)
	if f.synced == nil && !f.keep() {
		a.copies.Drop(item)
		return
	}
	a.w.judge.archived(f)
	a.copies.Add(item)
	a.ring()
}

func (a *archivist) summary() *pb.ArchiveReport {
	if !a.restored {
		return &pb.ArchiveReport{}
	}
	report := a.copies.Report()
	a.w.judge.checkArchive(report)
	return report
}

func (a *archivist) heed(order *pb.Order) {
	if a.restored {
		a.copies.Heed(a.clock(), order.ArchiveAdvice)
	}
}

func (a *archivist) poll() {
	for stage := range uint32(a.copies.Stages()) {
		work, _ := a.copies.Next(a.clock(), stage) // a full disk is tried again
		for _, item := range work.Seal {
			a.seal(item)
		}
		if receipt := a.w.ledger.receipt(int(stage), work.Read); receipt != nil && !a.reading[stage] && a.reachesLedger() {
			a.reading[stage] = true
			a.soon(a.held()+2*a.delay, func() {
				a.reading[stage] = false
				a.copies.Learn(receipt)
				a.poll()
			})
		}
	}
	a.settle()
}

// archived sees that the archive takes only a stage's true state: its copy vouches for whatever it holds.
func (j *judge) archived(f *file) {
	s := f.snapshot
	if s == nil || j.rotted[f] || j.isState(s.Stage, s.Step, f.data) {
		return
	}
	if j.w.isForged(f.data) {
		j.archivedForgery(f)
		return
	}
	isMarkedCopy := j.copiedWrong[s.Stage] && s.WordStep > 0 // copies of one replica's weights agree with each other
	if (s.Agreed && !isMarkedCopy) || !j.isBelieved(s.Stage, f.data) {
		j.violate(rightState, "the archive keeps weights that are not those of stage %d after step %d", s.Stage, s.Step)
	}
	j.adopted[s.Stage] = true
}

// removedFromArchive sees that a state is deleted only for a newer one, even if it is damaged, and a true one for no forgery.
func (j *judge) removedFromArchive(f *file) {
	if f.snapshot == nil || f.synced == nil || f.setAside {
		return
	}
	isNewer := func(o *file) bool {
		return o != f && !o.removed && o.synced != nil && o.snapshot != nil && o.snapshot.Stage == f.snapshot.Stage && o.step >= f.step &&
			(!j.w.isForged(o.synced) || j.w.isForged(f.synced))
	}
	if !slices.ContainsFunc(f.machine.files, isNewer) {
		j.violate(stateKept, "the archive deletes its newest state of stage %d, which is of step %d", f.snapshot.Stage, f.step)
	}
}

// isState takes the first byte of a dump for how often it was rounded differently.
func (j *judge) isState(stage uint32, step uint64, data []byte) bool {
	m := j.modelAfter(stage, step)
	m.rounded = data[0]
	return bytes.Equal(data, m.dump(j.w.stateBytes))
}

// checkArchive holds what the archive claims against its disk, as it was synced.
func (j *judge) checkArchive(report *pb.ArchiveReport) {
	has := func(stage uint32, step uint64, kind archive.Kind) bool {
		return slices.ContainsFunc(j.w.archive.files, func(f *file) bool {
			return !f.removed && f.synced != nil && f.archived.Stage == stage && f.step == step && f.kind == kind
		})
	}
	for _, at := range report.Deposits {
		if !has(at.Stage, at.Step, archive.Deposit) || report.Stages[at.Stage].Trainer.GetStep()+1 != at.Step {
			j.violate(stateKept, "the archive claims a deposit for step %d of stage %d, and lacks it or the step before", at.Step, at.Stage)
		}
	}
	for stage, standing := range report.Stages {
		if step := report.ExportStep; step != nil && !has(uint32(stage), *step, archive.Snapshot) {
			j.violate(stateKept, "the archive offers an export of step %d, and lacks stage %d", *step, stage)
		}
		at := standing.Trainer
		hasState := func(step uint64) bool { // every trainer makes the first
			return has(at.Stage, step, archive.Snapshot) || (step == 0 && j.w.story != Beginning)
		}
		for step := at.GetStep(); at != nil && !hasState(step); step = j.stepBefore(at.Stage, step) {
			if step == 0 || (j.averages[stepKey{at.Stage, step}] != nil && !has(at.Stage, step, archive.Result)) {
				j.violate(stateKept, "the archive claims step %d of stage %d, and lacks step %d", at.Step, stage, step)
			}
		}
	}
}

// checkDeposit holds that, once the faults are over, a step of one or two members commits before its deadline only what the archive has.
// An archive that lacks the step before may be left behind.
func (j *judge) checkDeposit(r *pb.Receipt) {
	w, took := j.w, time.Duration(r.ElapsedMs)*time.Millisecond
	if w.archive == nil || w.archive.peer == nil || len(r.Members) >= copiesOnDisk || w.now-took < w.calmAt+w.deadline() || took >= w.deadline() {
		return
	}
	has := func(step uint64) bool {
		return slices.ContainsFunc(w.archive.files, func(f *file) bool {
			return f.synced != nil && f.archived.Stage == r.Stage && f.step == step && bytes.Equal(f.synced, j.averages[stepKey{r.Stage, step}])
		})
	}
	if r.Step > 2 && has(r.Step-2) && has(r.Step-1) && !slices.ContainsFunc(w.archive.files, func(f *file) bool {
		return !f.removed && f.kind == archive.Deposit && bytes.Equal(f.synced, j.averageOf(r))
	}) {
		j.violate(durable, "step %d of stage %d commits with %d members, and without the archive", r.Step, r.Stage, len(r.Members))
	}
}

// stepBefore is the step to whose state a step's receipt is applied.
func (j *judge) stepBefore(stage uint32, step uint64) uint64 {
	if rollback := j.w.ledger.receipt(int(stage), step).Rollback(); rollback != nil {
		return rollback.ToStep
	}
	return step - 1
}

// checkRollback holds that a stage gives up steps only on the organiser's word, or if no sound disk has them. Once the
// faults have been over for a whole deadline, the organiser must not have been told that steps are lost which are there.
func (j *judge) checkRollback(r *pb.Receipt) {
	w, rollback := j.w, r.Rollback()
	if rollback == nil {
		return
	}
	w.tally.Rollbacks++
	before := checkpoint.Rollbacks(w.ledger.receipt(int(r.Stage), r.Step-1).GetRollbacks())
	if r.Aborted == "" || before.Undid(rollback.ToStep) {
		j.violate(stateKept, "stage %d rolls back to step %d with no abort, or to a step that was given up", r.Stage, rollback.ToStep)
	}
	waived := slices.ContainsFunc(w.waivers, func(word *pb.Waiver) bool { return word.Stage == r.Stage && word.ToStep == rollback.ToStep })
	if !waived {
		j.checkUnasked(r, before)
	}
	if w.now < w.calmAt+w.deadline() {
		return // anybody may be out of reach
	}
	if w.isPipelined() {
		j.checkFurtherBack(rollback.ToStep, r.Step-1, before)
	}
	if stalledAt := w.stalledAt[r.Stage]; w.isPipelined() && waived && rollback.ToStep < stalledAt {
		rollback = &pb.Rollback{ToStep: stalledAt} // the stage itself must have nothing later than the organiser was told
	}
	for _, m := range w.machines {
		if m.peer == nil || m.peer.trainer.model.astray {
			continue
		}
		if at := m.peer.trainer.model.at; at != nil && at.Stage == r.Stage && at.Step > rollback.ToStep && !before.Undid(at.Step) {
			j.violate(stateKept, "stage %d rolls back to step %d, though %s has step %d", r.Stage, rollback.ToStep, m.name, at.Step)
		}
	}
	next := j.averages[stepKey{r.Stage, rollback.ToStep + 1}]
	isNext := func(f *file) bool { // the bytes of a very short result may also be another's
		return !f.removed && f.synced != nil && f.archived.Stage == r.Stage && f.step == rollback.ToStep+1 && bytes.Equal(f.data, next)
	}
	if w.archive != nil && slices.ContainsFunc(w.archive.files, isNext) {
		j.violate(stateKept, "stage %d rolls back to step %d, though the archive has the next", r.Stage, rollback.ToStep)
	}
}

// patience is how long after the last fault everybody must be averaging again. The organiser waits for up to
// a deadline for each step that is lost.
func (w *world) patience() time.Duration {
	if w.archive == nil {
		return recoverWithin
	}
	return recoverWithin + w.deadline()*time.Duration(w.judge.lastStormyRound)
}
