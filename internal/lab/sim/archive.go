package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/archiver"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
)

// Archiving is a training story with a state and an archive, in which all the volunteers of a stage, or of the run, are wiped.
// In every third seed the archive computes.
const Archiving Story = "archive"

// As in package peer.
const scrubEvery = 5 * time.Second

// The archive has room for this many older checkpoints.
const olderCheckpoints = 4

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
		m.wipe()
		w.after(w.upTo(until-w.now), m.boot)
	}
}}

// brewArchive adds the archive, which the storm's faults may strike like any machine.
func (w *world) brewArchive(hasScript bool) {
	w.archive, w.hasScript = w.newMachine(), hasScript
	w.archive.open, w.archive.name = true, "archive"
	w.say("world", "there is an archive (it computes: %v)", hasScript)
	w.after(w.archiveStartsAfter(), w.archive.boot)
}

func (w *world) brewWipeOuts() {
	for range 1 + w.IntN(2) {
		w.after(w.calmAt/4+w.upTo(w.calmAt/2), func() { w.strike(wipeOut, w.upTo(5*time.Second)) })
	}
}

func (w *world) archiveComputes() bool { return w.hasScript && w.archive.peer != nil }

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

// An archivist is the vault of a core's archive, and runs its scripts.
type archivist struct {
	*peer
	*core.Archive
	// scripts are by stage. Without a script, they only do their shelves' chores.
	scripts []*trainer
}

func (p *peer) newArchivist() *archivist {
	a := &archivist{peer: p}
	mandate := replica.Mandate{HasScript: p.w.hasScript, TrustedStep: math.MaxUint64} // the organiser accepts a missed audit
	a.Archive = p.core.NewArchive(a, mandate, p.records)
	return a
}

func (a *archivist) NewStage(stage uint32) (*shelf.Shelf, *replica.Replica) {
	t := &trainer{peer: a.peer}
	t.held, a.scripts = a.AddStage(a.clock(), a, t.do), append(a.scripts, t)
	t.held.Stand(a.footings[stage], func(next *pb.Footing) error {
		if a.isFull() {
			return errDiskFull
		}
		a.footings[stage] = next
		return nil
	})
	return t.held.Shelf, t.held.Replica
}

func (a *archivist) script(stage uint32) *trainer {
	a.Copies.Stage(stage)
	return a.scripts[stage]
}

func (a *archivist) NewResult(of *pb.Snapshot, _ *pb.Receipt) (member.File, error) {
	made, err := a.newFile(of.Step, int64(of.SizeBytes))
	if f, ok := made.(*file); ok {
		f.archived = of
	}
	return made, err
}

func (a *archivist) NewDeposit(of *pb.Snapshot) (member.File, error) {
	made, err := a.NewResult(of, nil)
	if f, ok := made.(*file); ok {
		f.isDeposit = true
	}
	return made, err
}

func (a *archivist) Commit(deposit member.File, as *pb.Snapshot, _ *pb.Receipt) error {
	f := deposit.(*file)
	f.archived, f.isDeposit = as, false
	a.ring()
	return nil
}

func (a *archivist) Keeps(item *shelf.Item) bool { return a.Copies.Keeps(item) }

func (a *archivist) Record(c *pb.Checkpoint) error {
	if a.isFull() {
		return errDiskFull
	}
	a.records = append(a.records, c)
	return nil
}

func (a *archivist) Forget(c *pb.Checkpoint) {
	a.records = slices.DeleteFunc(slices.Clone(a.records), func(old *pb.Checkpoint) bool { return old == c })
}

func (a *archivist) HistoryBytes(uint64) uint64 {
	return olderCheckpoints * uint64(a.w.stateBytes) * uint64(a.w.settings.Stages)
}

// restoreItem takes up a file of an earlier life, or one that could not be read.
func (a *archivist) restoreItem(f *file) {
	fingerprint, chunks := f.inspect()
	switch {
	case f.synced != nil && f.isDamaged():
		a.setAside(f)
		f.removed = true
	case f.snapshot != nil:
		a.script(f.snapshot.Stage).restoreState(f)
	case f.synced == nil:
		f.Remove()
	case f.isDeposit:
		a.Copies.Deposited(a.Copies.HoldDeposit(f.archived, f, fingerprint, chunks), true)
	default:
		if !slices.Equal(f.data, f.synced) { // it was mended in place, and package peer syncs what it takes up
			f.keep()
		}
		a.script(f.archived.Stage).held.Shelf.AddResult(f.archived, f, fingerprint, chunks)
	}
}

func (a *archivist) setAside(damaged *file) {
	a.w.say(a.name, "sets a damaged file of step %d aside", damaged.step)
	a.w.tally.SetAside++
	damaged.setAside = true
}

func (a *archivist) scrub() {
	for _, t := range a.scripts {
		for _, item := range slices.Concat(t.held.Shelf.States(), t.held.Shelf.Results()) {
			if f := item.File.(*file); f.synced != nil && !f.failsRead() && f.isDamaged() {
				a.setAside(f)
				t.held.Shelf.Drop(item)
			}
		}
	}
	a.soon(scrubEvery, a.scrub)
}

func (a *archivist) Assess(_ time.Time, report *pb.ArchiveReport) { a.w.judge.checkArchive(report) }

func (a *archivist) Condition() archiver.Disk {
	return archiver.Disk{Full: a.isFull(), Unread: housing{a.peer}.HasUnread()}
}

func (a *archivist) Seal(d *archiver.Deposit) {
	a.sync(func() { a.Deposited(d, d.File.(*file).keep()) })
}

func (a *archivist) tend() {
	for stage, t := range a.scripts[:a.Copies.Stages()] {
		if a.w.hasScript {
			t.giveRecipe()
		}
		a.Tend(a.clock(), uint32(stage))
	}
}

// poll has each script catch up, which is all that it ever does.
func (a *archivist) poll() {
	for _, t := range a.scripts[:a.Copies.Stages()] {
		if a.w.hasScript && !t.busy && a.w.now >= a.habits.hungUntil && t.catchUp() {
			t.think(10*time.Millisecond, func() {})
		}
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
