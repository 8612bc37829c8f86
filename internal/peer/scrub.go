package peer

import (
	"context"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/archive"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

const (
	// After reading all its files, an archive rests for this many times as long, and at least for scrubEvery.
	scrubRest  = 50
	scrubEvery = 5 * time.Second
	// A doubted file is given this long to be read again, before status shows that an export would do without it.
	rereadingTakes = 3 * time.Second
)

// A diskRecord is what an archive has seen of its disk.
type diskRecord struct {
	writeError error
	failedAt   time.Time
	// The files that are set aside as damaged.
	states, results, others []*pb.Snapshot
	doubtedAt               time.Time
	exportStep              *uint64 // as last reported
}

func (d diskRecord) isFailing() bool { return time.Since(d.failedAt) < checkpoint.WriteErrorLasts }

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
}

func (f archivedFile) WriteAt(chunk []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(chunk, offset)
	f.archivist.workDone++
	return n, f.archivist.noteWrite(err)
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

// scrub reads all the archive's files again and again, so that damage is found while the peers can still mend it.
func (a *archivist) scrub(ctx context.Context) {
	for rest := time.Duration(0); sleep(ctx, rest); {
		began := time.Now()
		a.mu.Lock()
		a.countDamage()
		items := slices.DeleteFunc(a.copies.Items(), func(item *archive.Item) bool { return item.Kind == archive.Deposit }) // it may be renamed
		a.mu.Unlock()
		for _, item := range items {
			if ctx.Err() == nil && !item.File.(archivedFile).ReadsBack() {
				a.mu.Lock()
				a.copies.Condemn(item)
				a.mu.Unlock()
			}
		}
		rest = max(scrubEvery, scrubRest*time.Since(began))
	}
}

// countDamage goes by the folder, so that a warning outlasts a restart, and ends when somebody has cleared the files.
func (a *archivist) countDamage() {
	damaged := a.store.Damaged()
	a.disk.states, a.disk.results = damaged.Snapshots().List(), damaged.Results().List()
	a.disk.others = damaged.Deposits().List()
}

// SetAside has the file read once more, which tells a failed read from damage.
func (a *archivist) SetAside(item *archive.Item) {
	a.disk.doubtedAt = time.Now()
	item.File.(archivedFile).Doubt()
}

func (a *archivist) setDamagedAside(kind archive.Kind, file *checkpointstore.File) {
	path, err := file.SetAside(a.storeOf(a.store.Damaged(), kind).Dir)
	a.log.Error("set a damaged file aside, and will replace it if any peer can; check the archive's disk",
		"stage", file.Snapshot.Stage, "step", file.Snapshot.Step, "path", path)
	if err != nil {
		a.log.Warn("could not move that file", "error", err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.countDamage()
}
