package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// An archive goes to work once it has read so many of each stage's newest states. All of them may take an hour.
const recentStates = 4

// restoreFolder takes up the files of an archive's earlier life. The older checkpoints follow in the background.
func (a *archivist) restoreFolder(ctx context.Context) {
	var older []*checkpointstore.File
	for _, k := range kinds {
		a.recall(ctx, a.store.TooOld(), k)
		a.recall(ctx, a.store.Lost(), k)
		files := a.storeOf(a.store, k).Files()
		slices.SortStableFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
		for _, file := range files {
			if k == ofStates && file.Snapshot.Step > 0 && a.hasRecent(file.Snapshot.Stage) {
				older = append(older, file)
			} else {
				a.restoreFile(ctx, k, file, false)
				a.noteWork()
			}
		}
	}
	a.unread.Add(1)
	a.running.Go(func() {
		defer a.unread.Add(-1)
		for _, file := range older {
			if ctx.Err() == nil {
				a.restoreFile(ctx, ofStates, file, false)
			}
		}
	})
}

func (a *archivist) hasRecent(stage uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(stage) < len(a.stages) && len(a.stages[stage].shelf.States()) >= recentStates
}

func (a *archivist) noteWork() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.workDone++
}

// restoreFile takes up a file of an earlier life, or one that is doubted, if it is whole and of the ledger's history.
func (a *archivist) restoreFile(ctx context.Context, k kind, file *checkpointstore.File, doubted bool) {
	a.examine(ctx, file, doubted, func(file *checkpointstore.File, contents checkpointstore.Contents) {
		switch {
		case !contents.Sound && (contents.Sealed || doubted || (contents.Empty && k != ofDeposits)):
			a.setDamagedAside(k, file)
		case !contents.Sealed && k == ofStates && file.Origin == checkpointstore.Fetched:
			a.restoreTraced(ctx, k, file, contents)
		case !contents.Sound || (file.Seal() != nil && !contents.Sealed): // one that was sealed before stays, though the disk is full
			a.log.Info("removing a file that is half written", "path", file.Name())
			file.Remove()
		default:
			a.restoreTraced(ctx, k, file, contents)
		}
	})
}

func (a *archivist) restoreTraced(ctx context.Context, k kind, file *checkpointstore.File, contents checkpointstore.Contents) {
	var err error
	if k != ofDeposits { // which have no history yet
		err = a.trace(ctx, file.Snapshot)
	}
	switch {
	case err == nil, errors.Is(err, history.ErrTooOld): // older checkpoints and backups outlast the receipts
		a.mu.Lock()
		defer a.mu.Unlock()
		a.shelve(k, file, contents)
		a.announce()
	case isOffHistory(err): // or else the archive is stopping
		a.setLostAside(k, file, err)
	}
}

// shelve needs the lock. A state that may be the run's, though no record says so, is left to the organiser.
func (a *archivist) shelve(k kind, file *checkpointstore.File, c checkpointstore.Contents) {
	at, kept := file.Snapshot, archivedFile{file, a}
	switch s := a.copies.Stage(at.Stage).Shelf; {
	case k == ofDeposits:
		a.copies.Deposited(a.copies.HoldDeposit(at, kept, c.Fingerprint, c.Chunks), true)
	case k == ofResults:
		s.AddResult(at, kept, c.Fingerprint, c.Chunks)
	case !c.Sealed && file.Origin == checkpointstore.Fetched:
		s.Resume(s.Hold(at, kept, c.Fingerprint, c.Chunks))
	case file.Origin == checkpointstore.Inherited && at.Step > 0:
		a.copies.Inherit(at, kept, c.Fingerprint, c.Chunks)
	case at.Step > 0 && !a.copies.Names(at) && (a.lacksRecords || file.Origin == checkpointstore.Unconfirmed):
		file.Close()
	case file.Origin == checkpointstore.Own:
		s.Add(s.Hold(at, kept, c.Fingerprint, c.Chunks), file.AsSave())
	default:
		s.Add(s.Hold(at, kept, c.Fingerprint, c.Chunks), nil)
	}
}

func (a *archivist) setLostAside(k kind, file *checkpointstore.File, why error) {
	a.setAsideIn(a.storeOf(a.store.Lost(), k).Dir, file, why)
}

// recall takes back the files whose steps the ledger has again, as when a backup is restored after an earlier one, or
// after a rollback. A restore may also have lost steps that an export would take for the newest.
func (a *archivist) recall(ctx context.Context, from archivestore.Store, k kind) {
	for _, file := range a.storeOf(from, k).Files() {
		file.Close()
		if err := a.judge(ctx, file.Snapshot); err == nil {
			if path, err := file.SetAside(a.storeOf(a.store, k).Dir); err != nil {
				a.log.Warn("could not take back a file that the run can use again; check the disk", "path", path, "error", err)
			}
		} else if errors.Is(err, history.ErrLost) && from != a.store.Lost() {
			a.setLostAside(k, file, err)
		}
		a.noteWork()
	}
}

// judge is trace, for first weights and for steps that were given up too.
func (a *archivist) judge(ctx context.Context, at *pb.Snapshot) error {
	if at.Step == 0 {
		return a.judgeFirst(ctx, at)
	}
	if err := a.trace(ctx, at); err != nil {
		return err
	}
	// Without an answer it errs towards no, as the conductor's first advice then has the file set aside again.
	c := &call{Peer: a.Peer, ctx: ctx, began: time.Now()}
	if last, _ := c.askLedger(&pb.OutcomeRequest{Stage: at.Stage, Exact: true, Last: true}); checkpoint.Rollbacks(last.GetRollbacks()).Undid(at.Step) {
		return history.ErrLost
	}
	return nil
}

// judgeFirst waits for the ledger, which alone can say whose first weights count.
func (a *archivist) judgeFirst(ctx context.Context, at *pb.Snapshot) error {
	for ; ctx.Err() == nil; sleep(ctx, linePoll) {
		if reply := a.askFirst(ctx, at.Stage); reply == nil {
			continue
		} else if !checkpoint.Same(at, reply.GetFirst().GetSnapshot()) {
			return history.ErrLost
		}
		return nil
	}
	return ctx.Err()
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
