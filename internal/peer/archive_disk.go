package peer

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

const (
	// After reading all its files, an archive rests for this many times as long, and at least for scrubEvery.
	scrubRest  = 50
	scrubEvery = 5 * time.Second
	// A doubted file is given this long to be read again, before status shows that an export would do without it.
	rereadingTakes = 3 * time.Second
	// A failed write is reported for this long. A fetch that cannot write tries again well within that.
	writeErrorLasts = 10 * time.Second
)

// A diskRecord is what an archive has seen of its disk.
type diskRecord struct {
	writeError error
	failedAt   time.Time
	// refusedBytes is the size of a deposit that could not be written, until as much has been, or 0.
	refusedBytes uint64
	// The files that are set aside as damaged.
	states, results, others []*pb.Snapshot
	doubtedAt               time.Time
	exportStep              *uint64 // as last reported
	exportedUpTo            uint64
}

func (d diskRecord) isFailing() bool {
	return d.refusedBytes > 0 || time.Since(d.failedAt) < writeErrorLasts
}

func (d diskRecord) trouble() *pb.DiskTrouble {
	trouble := &pb.DiskTrouble{DamagedFiles: uint32(len(d.states) + len(d.results) + len(d.others))}
	for _, s := range d.states {
		trouble.DamagedStep = max(trouble.DamagedStep, s.Step)
	}
	if d.isFailing() {
		trouble.WriteError = d.writeError.Error()
	}
	return trouble
}

// An archivedFile tells its archive of a failed write, which the member would only try again.
type archivedFile struct {
	*checkpointstore.File
	archivist *archivist
	kind      kind
}

func (f archivedFile) WriteAt(chunk []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(chunk, offset)
	return n, f.archivist.noteWriteOf(f.kind, f.Snapshot, err)
}

// Keep is called without the lock.
func (f archivedFile) Keep() error {
	err := f.File.Keep()
	if errors.Is(err, os.ErrClosed) || errors.Is(err, os.ErrNotExist) { // it has just been let go, which is no fault of the disk
		return err
	}
	f.archivist.mu.Lock()
	defer f.archivist.mu.Unlock()
	return f.archivist.noteWriteOf(f.kind, f.Snapshot, err)
}

// storedFile is for any of an archive's files. Those that its scripts save are not wrapped.
func storedFile(file member.File) *checkpointstore.File {
	if wrapped, ok := file.(archivedFile); ok {
		return wrapped.File
	}
	return file.(*checkpointstore.File)
}

// noteWrite returns its argument. The peer's lock must be held.
func (a *archivist) noteWrite(err error) error {
	if err != nil {
		if !a.disk.isFailing() {
			a.log.Error("cannot write, so new steps are not archived; check the archive's disk and its free space", "error", err)
		}
		a.disk.writeError, a.disk.failedAt = err, time.Now()
	}
	return err
}

func (a *archivist) noteWriteOf(k kind, file *pb.Snapshot, err error) error {
	if a.noteWrite(err) != nil && k == ofDeposits {
		a.disk.refusedBytes = max(a.disk.refusedBytes, file.SizeBytes)
	}
	return err
}

// retryDisk finds out when a deposit would fit again. No other comes to show that, as a small stage waits meanwhile.
func (a *archivist) retryDisk(ctx context.Context) {
	for sleep(ctx, watchEvery) {
		a.outlook.Look(a.store.Dir)
		a.mu.Lock()
		refusedBytes := a.disk.refusedBytes
		a.mu.Unlock()
		if refusedBytes == 0 {
			continue
		}
		began := time.Now()
		if err := a.store.TryWrite(refusedBytes); err != nil {
			sleep(ctx, min(time.Minute, scrubRest*time.Since(began)))
			continue
		}
		a.mu.Lock()
		a.disk.refusedBytes = 0
		a.mu.Unlock()
	}
}

// scrub reads the archive's files again and again, so that damage is found while the peers can still mend it.
// Older checkpoints take turns, as they may be most of the disk, and nobody else has them.
func (a *archivist) scrub(ctx context.Context) {
	for rest, turn := time.Duration(0), 0; sleep(ctx, rest); turn++ {
		began := time.Now()
		a.mu.Lock()
		a.countDamage()
		stages, records := slices.Clone(a.stages), a.copies.Records()
		a.mu.Unlock()
		for _, h := range stages {
			a.scrubShelf(ctx, h.Shelf, turn)
		}
		a.scrubRecords(records)
		rest = max(scrubEvery, scrubRest*time.Since(began))
	}
}

func (a *archivist) scrubShelf(ctx context.Context, s *shelf.Shelf, turn int) {
	items := func() []*shelf.Item { return slices.Concat(s.States(), s.Results()) }
	a.mu.Lock()
	isOlder := func(item *shelf.Item) bool { return !item.IsResult() && item.Step < s.Floor() }
	due, older := slices.DeleteFunc(items(), isOlder), slices.DeleteFunc(s.States(), func(item *shelf.Item) bool { return !isOlder(item) })
	a.mu.Unlock()
	if len(older) > 0 {
		due = append(due, older[turn%len(older)])
	}
	for _, item := range due {
		file := storedFile(item.File)
		if ctx.Err() != nil || file.IsUnsealed() || file.ReadsBack() {
			continue
		}
		a.mu.Lock()
		if slices.Contains(items(), item) {
			file.Doubt()
			s.Drop(item)
		}
		a.mu.Unlock()
	}
}

// scrubRecords writes the checkpoints' records again that are damaged, and removes the receipts of results that have gone.
func (a *archivist) scrubRecords(records []*pb.Checkpoint) {
	for _, record := range records {
		_ = a.store.Checkpoints().Put(record) // a full disk shows by itself
	}
	receipts, _ := a.store.Receipts().All()
	held := map[uint64]bool{} // by history
	for _, at := range a.store.Results().List() {
		held[at.History] = true
	}
	a.mu.Lock()
	stages := a.stages[:a.copies.Stages()]
	spare := slices.DeleteFunc(receipts, func(r *pb.Receipt) bool {
		return held[r.History] || int(r.Stage) >= len(stages) || stages[r.Stage].Shelf.Receipt(r.Step).GetHistory() == r.History
	})
	a.mu.Unlock()
	a.store.Receipts().Remove(spare...)
}

// countDamage goes by the folder, so that a warning outlasts a restart, and ends when somebody has cleared the files.
func (a *archivist) countDamage() {
	damaged := a.store.Damaged()
	a.disk.states, a.disk.results = damaged.Snapshots().List(), damaged.Results().List()
	a.disk.others = damaged.Deposits().List()
}

// reread has a file read once more, which tells a failed read from damage. The peer's lock is held.
func (a *archivist) reread(k kind, file *checkpointstore.File) {
	a.disk.doubtedAt = time.Now()
	a.unread.Add(1)
	a.running.Go(func() {
		defer a.unread.Add(-1)
		a.restoreFile(a.working, k, file, true)
	})
}

func (a *archivist) setDamagedAside(k kind, file *checkpointstore.File) {
	path, err := file.SetAside(a.storeOf(a.store.Damaged(), k).Dir)
	a.log.Error("set a damaged file aside, and will replace it if any peer can; check the archive's disk",
		"stage", file.Snapshot.Stage, "step", file.Snapshot.Step, "path", path)
	if err != nil {
		a.log.Warn("could not move that file", "error", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.countDamage()
}
