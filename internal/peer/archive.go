package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/archiver"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/quota"
)

// An archivist is the part of a peer that only an archive has. It is the vault of the core's archive, and the host of its shelves.
type archivist struct {
	*Peer
	store archivestore.Store
	// lacksRecords says that some of an earlier life's cannot be read.
	lacksRecords bool
	outlook      quota.Outlook

	// Guarded by the peer's lock.
	archive *core.Archive
	copies  *archiver.Archive // its
	stages  []*holdings
	// isProduction is what the folder says, for `export`.
	isProduction bool
	disk         diskRecord
	// scriptCame says that the first stage's has been at work in this life, and so has left any files for the exports.
	scriptCame bool
}

// A kind of file has a store of its own, in the archive's folder and in those that are set aside.
type kind int

const (
	ofStates kind = iota
	ofResults
	ofDeposits
)

var kinds = []kind{ofStates, ofResults, ofDeposits}

func kindOf(item *shelf.Item) kind {
	if item.IsResult() {
		return ofResults
	}
	return ofStates
}

func (p *Peer) newArchivist() *archivist {
	dir, _ := filepath.Abs(p.config.Dir) // it worked for the results
	a := &archivist{Peer: p, store: archivestore.Store{Dir: dir}}
	a.isProduction = a.store.IsProduction()
	records, err := a.store.Checkpoints().All()
	a.lacksRecords = err != nil
	if err != nil {
		a.log.Error("cannot read a checkpoint's record, so its files are left alone; check the archive's disk", "error", err)
	}
	if err := a.store.LabelCompanions(); err != nil { // on a full disk, it must still serve what it has
		a.log.Error("cannot note which edition the model's files are of; check the archive's disk, and start it again", "error", err)
	}
	mandate := replica.Mandate{HasScript: p.config.Script != nil, TrustedStep: p.config.TrustedStep, Host: computer.This(p.credentials.Run())}
	a.archive = p.core.NewArchive(a, mandate, records)
	a.copies = a.archive.Copies
	return a
}

func (a *archivist) storeOf(folder archivestore.Store, k kind) checkpointstore.Store {
	store := [...]checkpointstore.Store{ofStates: folder.Snapshots(), ofResults: folder.Results(), ofDeposits: folder.Deposits()}[k]
	store.Doubted = func(file *checkpointstore.File) { a.reread(k, file) }
	return store
}

// checkFolder passes a volunteer, which has no archivist.
func (a *archivist) checkFolder() error {
	if a == nil {
		return nil
	}
	return errors.Join(a.store.Snapshots().Check(), a.store.Results().Check(), a.store.Deposits().Check())
}

func (a *archivist) NewStage(index uint32) (*shelf.Shelf, *replica.Replica) {
	store := a.storeOf(a.store, ofStates)
	h := a.newHoldings(store, filepath.Join(a.store.ScriptDir(index), "swarmweave-"+firstweights.FileName))
	h.Holdings, h.onReceipt = a.archive.AddStage(time.Now(), a, h.do), a.jot // its socket opens only once the folder has been read
	h.marked.Store(true)
	footing, err := a.store.Footing(index)
	if err != nil { // its second computations then begin only with its own checkpoints, whose records say as much
		a.log.Error("cannot read what the archive's state rests on; check its disk", "stage", index, "error", err)
	}
	h.Stand(footing, func(next *pb.Footing) error { return a.noteWrite(a.store.SetFooting(index, next)) })
	a.stages = append(a.stages, h)
	return h.Shelf, h.Replica
}

func (a *archivist) newFile(k kind, s *pb.Snapshot) (member.File, error) {
	file, err := a.storeOf(a.store, k).Create(s)
	if err != nil {
		return nil, a.noteWriteOf(k, s, err)
	}
	return archivedFile{file, a, k}, nil
}

func (a *archivist) NewState(s *pb.Snapshot) (member.File, error) {
	ring(a.reportBell)
	return a.newFile(ofStates, s)
}

func (a *archivist) NewResult(s *pb.Snapshot, _ *pb.Receipt) (member.File, error) {
	return a.newFile(ofResults, s)
}

func (a *archivist) NewDeposit(s *pb.Snapshot) (member.File, error) { return a.newFile(ofDeposits, s) }

func (a *archivist) Commit(deposit member.File, as *pb.Snapshot, _ *pb.Receipt) error {
	ring(a.reportBell)
	return a.noteWrite(a.storeOf(a.store, ofResults).Adopt(storedFile(deposit), as))
}

// jot leaves it to the results to show a full disk.
func (a *archivist) jot(receipt *pb.Receipt) { _ = a.store.Receipts().Jot(receipt) }

func (a *archivist) CanReach(id uint64) bool { return host{a.Peer}.CanReach(id) }

func (a *archivist) Keeps(item *shelf.Item) bool { return a.copies.Keeps(item) }

// SetUndoneAside puts it where it is looked for again, as a restore may undo that.
func (a *archivist) SetUndoneAside(item *shelf.Item) {
	a.setLostAside(kindOf(item), storedFile(item.File), errUndone)
}

func (a *archivist) Record(record *pb.Checkpoint) error {
	ring(a.reportBell)
	return a.noteWrite(a.store.Checkpoints().Put(record))
}

// Forget spares a record that may name a file which is set aside.
func (a *archivist) Forget(record *pb.Checkpoint) {
	aside := slices.Concat(a.store.Lost().Snapshots().List(), a.store.Damaged().Snapshots().List(), a.store.TooOld().Snapshots().List())
	if !slices.ContainsFunc(aside, func(at *pb.Snapshot) bool { return at.Step == record.Step }) {
		a.store.Checkpoints().Remove(record)
	}
}

func (a *archivist) HistoryBytes(heldBytes uint64) uint64 {
	if a.config.HistoryBytes != nil {
		return *a.config.HistoryBytes
	}
	freeBytes, err := quota.FreeBytes(a.store.Dir)
	if err != nil {
		return math.MaxUint64
	}
	return archiver.DefaultHistoryBytes(heldBytes, freeBytes)
}

func (a *archivist) Assess(now time.Time, report *pb.ArchiveReport) {
	a.scriptCame = a.scriptCame || (len(report.Stages) > 0 && report.Stages[0].Computes)
	for _, at := range a.copies.Objections() { // before the run hears of them, and somebody exports
		_ = a.noteWrite(a.store.Objections().Put(at))
	}
	if a.unread.Load() == 0 || now.Sub(a.disk.doubtedAt) > rereadingTakes { // or the loss would show before its cause
		a.disk.exportStep, a.disk.exportedUpTo = report.ExportStep, report.ExportedUpTo
	}
	report.ExportStep, report.ExportedUpTo, report.Exports = a.disk.exportStep, a.disk.exportedUpTo, a.config.Exporter.Report()
	report.Trouble = a.disk.trouble()
	report.Trouble.FillsInS = uint32(a.outlook.FillsIn().Seconds())
	a.copies.Assess(report.Trouble, a.disk.states, a.disk.results)
}

func (a *archivist) Condition() archiver.Disk {
	return archiver.Disk{Full: a.disk.isFailing(), Unread: a.unread.Load() > 0}
}

// noteTerms has the folder say whether the run is in production.
func (a *archivist) noteTerms(order *pb.Order) {
	if !a.archive.IsRestored || len(order.ArchiveAdvice) == 0 {
		return
	}
	settings := cmp.Or(order.ArchiveAdvice[0].Settings, a.archive.Settings)
	isProduction := controls.IsProduction(settings, nil)
	if settings == nil || isProduction == a.isProduction {
		return
	}
	if err := a.noteWrite(a.store.SetProduction(isProduction)); err == nil {
		a.isProduction = isProduction
	}
}

// keep copies every stage until ctx ends.
func (a *archivist) keep(ctx context.Context) {
	a.restoreFolder(ctx)
	a.noteReading(false)
	a.running.Go(func() { a.scrub(ctx) })
	a.running.Go(func() { a.retryDisk(ctx) })
	if a.config.Script != nil { // A new run has no conductor until some script has given it a recipe.
		a.running.Go(func() { a.keepScript(ctx, 0) })
	}
	stages, areIndependent := 0, false
	for ; stages == 0; ring(a.reportBell) {
		a.mu.Lock()
		a.archive.IsRestored, stages = true, a.copies.Stages()
		areIndependent = stages > 1 && !a.copies.IsPipelined()
		changed := a.changed
		a.mu.Unlock()
		if stages == 0 && !awaitChange(ctx, changed) {
			return
		}
	}
	if err := a.store.SetStages(stages); err != nil {
		a.quit(fmt.Errorf("cannot write to the archive's folder (check its disk): %w", err))
	}
	if areIndependent {
		if err := a.store.SetIndependent(); err != nil { // on a full disk, it must still serve what it has
			a.log.Warn("`export --latest` will not work until the archive is started again; check its disk", "error", err)
		}
	}
	for stage := range uint32(stages) {
		a.running.Go(func() { a.copyStage(ctx, stage) })
		if a.config.Script != nil && stage > 0 {
			a.running.Go(func() { a.keepScript(ctx, stage) })
		}
	}
	if a.config.Exporter != nil {
		a.running.Go(func() { a.config.Exporter.Run(ctx, a.newestModel) })
	}
}

// newestModel changes whenever a scheduled export might, and is 0 while there can be none.
func (a *archivist) newestModel() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.config.Exporter.AwaitScript(a.config.Script != nil && !a.scriptCame)
	return max(*cmp.Or(a.disk.exportStep, new(uint64)), a.copies.Progress())
}

// awaitChange waits for a moment at most, and reports whether ctx is still live.
func awaitChange(ctx context.Context, changed <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-changed:
	case <-time.After(retryAfter):
	}
	return ctx.Err() == nil
}

func (a *archivist) copyStage(ctx context.Context, stage uint32) {
	for {
		a.mu.Lock()
		a.archive.Tend(time.Now(), stage)
		changed := a.changed
		a.mu.Unlock()
		if !awaitChange(ctx, changed) {
			return
		}
	}
}

func (a *archivist) Seal(d *archiver.Deposit) { a.running.Go(func() { a.sealDeposit(d) }) }

func (a *archivist) sealDeposit(d *archiver.Deposit) {
	err := d.File.(archivedFile).Keep()
	a.tell(func(time.Time) { a.archive.Deposited(d, err == nil) })
}
