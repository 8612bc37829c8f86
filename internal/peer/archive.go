package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/archive"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
)

// An archivist is the part of a peer that only an archive has. It drives package archive.
type archivist struct {
	*Peer
	store archivestore.Store

	// Guarded by the peer's lock.
	copies   *archive.Archive
	restored bool
	disk     diskRecord
	workDone uint64
}

func (p *Peer) newArchivist() *archivist {
	a := &archivist{Peer: p, store: archivestore.Store{Dir: p.config.Dir}}
	a.copies = archive.New(p.member, vector.ChunkValues, a)
	return a
}

func (a *archivist) storeOf(folder archivestore.Store, kind archive.Kind) checkpointstore.Store {
	store := folder.Snapshots()
	switch kind {
	case archive.Result:
		store = folder.Results()
	case archive.Deposit:
		store = folder.Deposits()
	}
	store.Doubted = func(file *checkpointstore.File) {
		a.unread.Add(1)
		a.running.Go(func() {
			defer a.unread.Add(-1)
			a.restoreFile(a.working, kind, file, true)
		})
	}
	return store
}

// checkFolder passes a volunteer, which has no archivist.
func (a *archivist) checkFolder() error {
	if a == nil {
		return nil
	}
	return errors.Join(a.store.Snapshots().Check(), a.store.Results().Check(), a.store.Deposits().Check())
}

func (a *archivist) NewFile(kind archive.Kind, s *pb.Snapshot) (member.File, error) {
	file, err := a.storeOf(a.store, kind).Create(s)
	if err != nil {
		return nil, a.noteWrite(err)
	}
	ring(a.reportBell) // so that its holders keep it
	return archivedFile{file, a}, nil
}

func (a *archivist) Commit(file member.File, as *pb.Snapshot) error {
	ring(a.reportBell)
	return a.noteWrite(a.storeOf(a.store, archive.Result).Adopt(file.(archivedFile).File, as))
}

func (*archivist) Vouch(file member.File, as *pb.Snapshot) { file.(archivedFile).Vouch(as) }

func (a *archivist) SetUndoneAside(item *archive.Item) {
	file := item.File.(archivedFile).File
	if checkpoint.Rollbacks(a.copies.Advice(item.Stage).Rollbacks).Undid(item.Step) || item.Step == 0 { // a restore may undo that
		a.setLostAside(item.Kind, file, errUndone)
	} else if item.Kind == archive.Snapshot || item.Kind == archive.Unvouched {
		a.setAside(file, errUndone)
	} else if _, err := file.SetAside(filepath.Join(a.store.Dir, asideFolder, "steps")); err != nil {
		a.log.Warn("could not move a result whose step was given up; check the disk", "error", err)
	}
}

// summary shows nothing until all the files of an earlier life are checked, as a part would understate what is safe.
func (a *archivist) summary() *pb.ArchiveReport {
	if !a.restored {
		return &pb.ArchiveReport{WorkDone: a.workDone}
	}
	report := a.copies.Report()
	if a.unread.Load() == 0 || time.Since(a.disk.doubtedAt) > rereadingTakes { // or the loss would show before its cause
		a.disk.exportStep = report.ExportStep
	}
	report.ExportStep = a.disk.exportStep
	report.Trouble, report.WorkDone = a.disk.trouble(), a.workDone
	a.copies.Assess(report.Trouble, a.disk.results)
	return report
}

func (a *archivist) heed(now time.Time, order *pb.Order) {
	if a.restored && len(order.ArchiveAdvice) > 0 {
		if a.copies.NoteFull(a.disk.isFailing()); a.copies.RegainsRoom(a.freeBytes) {
			a.disk.failedAt = time.Time{}
		}
		a.copies.Heed(now, order.ArchiveAdvice)
		a.announce()
	}
}

// freeBytes is 0 if the disk does not say.
func (a *archivist) freeBytes() uint64 {
	free, err := quota.FreeBytes(a.store.Dir)
	if err != nil {
		return 0
	}
	return free
}

// keep copies every stage until ctx ends.
func (a *archivist) keep(ctx context.Context) {
	for _, kind := range archive.Kinds {
		a.recallLost(ctx, kind)
		a.recallTooOld(ctx, kind)
		for _, file := range a.storeOf(a.store, kind).Files() {
			a.mu.Lock()
			a.copies.Mislay(kind, file.Snapshot) // until it has been read
			a.workDone++
			a.mu.Unlock()
			a.restoreFile(ctx, kind, file, false)
		}
	}
	a.noteReading(false)
	a.running.Go(func() { a.scrub(ctx) })
	stages := 0
	for ; stages == 0 && ctx.Err() == nil; sleep(ctx, linePoll) {
		a.mu.Lock()
		a.restored, stages = true, a.copies.Stages()
		a.mu.Unlock()
	}
	if stages == 0 {
		return
	}
	if err := a.store.SetStages(stages); err != nil {
		a.quit(fmt.Errorf("cannot write to the archive's folder (check its disk): %w", err))
	}
	a.mu.Lock()
	areIndependent := stages > 1 && !a.copies.IsPipelined()
	a.mu.Unlock()
	if areIndependent {
		if err := a.store.SetIndependent(); err != nil { // on a full disk, it must still serve what it has
			a.log.Warn("`export --latest` will not work until the archive is started again; check its disk", "error", err)
		}
	}
	a.compareAgain(ctx)
	for stage := range uint32(stages) {
		a.running.Go(func() { a.copyStage(ctx, stage) })
	}
}

// restoreFile takes up a file of an earlier life, or one that is doubted, if it is whole and of the ledger's history.
func (a *archivist) restoreFile(ctx context.Context, kind archive.Kind, file *checkpointstore.File, doubted bool) {
	a.examine(ctx, file, doubted, func(file *checkpointstore.File, contents checkpointstore.Contents) {
		switch {
		case !contents.Sound && (contents.Sealed || doubted || (contents.Empty && kind != archive.Deposit)):
			a.setDamagedAside(kind, file)
		case contents.Sound && !contents.Sealed && kind == archive.Snapshot && file.Snapshot.Step > 0 && file.Snapshot.Agreed && !file.Snapshot.Twice:
			a.setAside(file, errUncompared) // nothing has counted on it, and the other savers may have let theirs go
		case !contents.Sound || (file.Seal() != nil && !contents.Sealed): // one that was sealed before stays, though the disk is full
			a.log.Info("removing a file that is half fetched", "path", file.Name())
			file.Remove()
		default:
			a.restoreSound(ctx, kind, file, contents)
		}
	})
}

func (a *archivist) restoreSound(ctx context.Context, kind archive.Kind, file *checkpointstore.File, contents checkpointstore.Contents) {
	var err error
	if kind != archive.Deposit { // which has no history yet
		err = a.trace(ctx, file.Snapshot)
	}
	switch {
	case err == nil:
		a.mu.Lock()
		defer a.mu.Unlock()
		a.copies.Add(a.copies.Hold(kind, file.Snapshot, archivedFile{file, a}, contents.Fingerprint, contents.Chunks))
	case !isOffHistory(err): // the archive is stopping
	case errors.Is(err, history.ErrTooOld):
		a.setAsideIn(a.storeOf(a.store.TooOld(), kind).Dir, file, err)
	default:
		a.setLostAside(kind, file, err)
	}
}

func (a *archivist) setLostAside(kind archive.Kind, file *checkpointstore.File, why error) {
	a.setAsideIn(a.storeOf(a.store.Lost(), kind).Dir, file, why)
}

// recallLost takes back the files whose steps the ledger has again, as when a backup is restored after an earlier one, or after a rollback.
func (a *archivist) recallLost(ctx context.Context, kind archive.Kind) {
	for _, file := range a.storeOf(a.store.Lost(), kind).Files() {
		if file.Close(); a.isWantedAgain(ctx, file.Snapshot) {
			a.takeBack(kind, file)
		}
		a.mu.Lock()
		a.workDone++
		a.mu.Unlock()
	}
}

// isWantedAgain waits for the ledger, which alone can say whose first weights count.
func (a *archivist) isWantedAgain(ctx context.Context, at *pb.Snapshot) bool {
	if at.Step > 0 {
		return a.trace(ctx, at) == nil && !a.isUndone(ctx, at)
	}
	for ; ctx.Err() == nil; sleep(ctx, linePoll) {
		if reply := a.askFirst(ctx, at.Stage); reply != nil {
			return checkpoint.Same(at, reply.GetFirst().GetSnapshot())
		}
	}
	return false
}

// isUndone errs towards no, as the conductor's first advice then has the file set aside again.
func (a *archivist) isUndone(ctx context.Context, at *pb.Snapshot) bool {
	c := &call{Peer: a.Peer, ctx: ctx, began: time.Now()}
	last, _ := c.askLedger(&pb.OutcomeRequest{Stage: at.Stage, Exact: true, Last: true})
	return checkpoint.Rollbacks(last.GetRollbacks()).Undid(at.Step)
}

func (a *archivist) takeBack(kind archive.Kind, file *checkpointstore.File) {
	if path, err := file.SetAside(a.storeOf(a.store, kind).Dir); err != nil {
		a.log.Warn("could not take back a file that the run can use again; check the disk", "path", path, "error", err)
	}
}

// recallTooOld traces those files again, as a restored ledger reaches further back. They may be the only way to its
// last step, or be of steps that it has lost, which an export would then take for the newest.
func (a *archivist) recallTooOld(ctx context.Context, kind archive.Kind) {
	files := a.storeOf(a.store.TooOld(), kind).Files()
	slices.SortFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	stillTooOld := map[uint32]bool{} // by stage, from the newest that is
	defer func() {                   // A backup may need the later files, which are still traced.
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, left := range a.storeOf(a.store.TooOld(), kind).List() {
			a.copies.Mislay(kind, left)
		}
	}()
	for _, file := range files {
		if file.Close(); stillTooOld[file.Snapshot.Stage] {
			continue
		}
		switch err := a.trace(ctx, file.Snapshot); {
		case errors.Is(err, history.ErrLost):
			a.setLostAside(kind, file, err)
		case err != nil:
			stillTooOld[file.Snapshot.Stage] = true
		default:
			a.takeBack(kind, file)
		}
	}
}

func (a *archivist) copyStage(ctx context.Context, stage uint32) {
	var recorded *pb.Advice
	for ctx.Err() == nil {
		recorded = a.recordDispute(stage, recorded)
		a.mu.Lock()
		now := time.Now()
		work, err := a.copies.Next(now, stage)
		if work.Freed {
			a.disk.failedAt = time.Time{}
		}
		for _, holder := range work.Asked {
			a.addresses[holder.Id], a.fetching[holder.Id] = holder.Address, now
		}
		a.connect(now, nil)
		changed := a.changed
		a.mu.Unlock()

		c := &call{Peer: a.Peer, ctx: ctx, began: now}
		if work.AskFirst {
			a.learnFirst(stage, a.askFirst(ctx, stage))
		}
		if work.Try != nil {
			a.running.Go(func() { a.try(&call{Peer: a.Peer, ctx: ctx, began: now}, work.Try) })
		}
		for _, item := range work.Seal {
			err = errors.Join(err, a.seal(c, item))
		}
		if progressed := len(work.Seal) > 0 || (work.Read != 0 && a.read(c, stage, work.Read)); !progressed || err != nil {
			select {
			case <-ctx.Done():
			case <-changed:
			case <-time.After(retryAfter):
			}
		}
	}
}

// recordDispute returns the advice whose dispute is on disk.
func (a *archivist) recordDispute(stage uint32, recorded *pb.Advice) *pb.Advice {
	a.mu.Lock()
	advice := a.copies.Advice(stage)
	a.mu.Unlock()
	if recorded != nil && proto.Equal(recorded.Dispute, advice.Dispute) {
		return recorded
	}
	var err error
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.noteWrite(err) != nil {
		return nil
	}
	return advice
}

// seal syncs an item. Reading its receipt also puts its step among those that the archive has seen.
func (a *archivist) seal(c *call, item *archive.Item) error {
	var traceErr error
	isAlike := false
	if item.Kind != archive.Deposit {
		traceErr = history.Trace(history.MarkOf(item.Snapshot), c.readHistory)
	}
	if traceErr == nil {
		finding, open, err := a.compare(c, item)
		if isAlike = finding.GetAlike(); finding.GetForged() || finding.GetUndecided() || err != nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.copies.Reject(item)
			return cmp.Or(err, errors.New("the state is forged"))
		}
		if open != nil {
			defer a.running.Go(func() { a.compareOn(&call{Peer: a.Peer, ctx: c.ctx, began: c.began}, item, open) })
		}
	}
	sealErr := item.File.(archivedFile).Seal()
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := errors.Join(traceErr, a.noteWrite(sealErr)); err != nil {
		a.copies.Drop(item)
		return err
	}
	if a.copies.Add(item); isAlike {
		a.copies.NoteAlike(item)
	}
	switch item.Kind {
	case archive.Snapshot:
		a.log.Info("archived a state", "stage", item.Stage, "step", item.Step, "bytes", item.SizeBytes)
	case archive.Unvouched:
		a.log.Info("kept a state that nothing has borne out yet", "stage", item.Stage, "step", item.Step, "from", identity.FormatID(item.GivenBy))
	}
	ring(a.reportBell)
	return nil
}

// askFirst returns nil if the ledger does not answer.
func (a *archivist) askFirst(ctx context.Context, stage uint32) *pb.FirstWeightsReply {
	client := a.lines.Client()
	if client == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, control.RedialAfter)
	defer cancel()
	reply, _ := client.AgreeOnFirstWeights(ctx, &pb.FirstWeightsRequest{Stage: stage})
	return reply
}

func (a *archivist) learnFirst(stage uint32, reply *pb.FirstWeightsReply) {
	if reply != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.copies.LearnFirst(stage, reply)
		ring(a.reportBell)
	}
}

// read reports whether the ledger gave a step's receipt.
func (a *archivist) read(c *call, stage uint32, step uint64) bool {
	receipt, err := c.askLedger(&pb.OutcomeRequest{Stage: stage, Step: step, Exact: true})
	a.mu.Lock()
	defer a.mu.Unlock()
	if isTooOld(err) {
		a.copies.Miss(stage)
	}
	found := err == nil && receipt.Stage == stage && receipt.Step == step
	if found {
		a.copies.Learn(receipt)
	}
	return found
}
