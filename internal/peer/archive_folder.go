package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// An archive goes to work once it has read so many of each stage's newest states. All of them may take an hour.
const recentStates = 4

// So many of an archive's files are traced in the ledger at once, as each takes a round trip.
const tracedAtOnce = 128

// All of a ledger's records are a few MB, which a slow line brings within this.
const recordsTake = 30 * time.Second

// restoreFolder takes up the files of an archive's earlier life. The older checkpoints follow in the background.
func (a *archivist) restoreFolder(ctx context.Context) {
	a.restoreRecords(ctx)
	var older []*checkpointstore.File
	for _, k := range kinds {
		a.recall(ctx, a.store.TooOld(), k)
		a.recall(ctx, a.store.Lost(), k)
		for _, file := range a.ofHistory(ctx, k) {
			if k == ofStates && file.Snapshot.Step > 0 && a.hasRecent(file.Snapshot.Stage) {
				older = append(older, file)
			} else {
				a.restoreFile(ctx, k, file, false)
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

// restoreRecords waits for the ledger, which has a copy of any record that the folder has lost.
func (a *archivist) restoreRecords(ctx context.Context) {
	a.mu.Lock()
	unnamed := slices.DeleteFunc(slices.Concat(a.store.Snapshots().List(), a.store.Lost().Snapshots().List()), func(at *pb.Snapshot) bool {
		return at.Step == 0 || a.copies.Settles(at)
	})
	a.mu.Unlock()
	for ; len(unnamed) > 0 && ctx.Err() == nil; sleep(ctx, linePoll) {
		if all := a.askCheckpoints(ctx, 0); all != nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.lacksRecords = !a.copies.Recover(all.Checkpoints, unnamed) || a.lacksRecords
			return
		}
	}
}

// askCheckpoints returns nil if the ledger does not answer.
func (p *Peer) askCheckpoints(ctx context.Context, fromStep uint64) *pb.Checkpoints {
	client := p.lines.Client()
	if client == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordsTake)
	defer cancel()
	all, _ := client.ReadCheckpoints(ctx, &pb.CheckpointsRequest{FromStep: fromStep})
	return all
}

// ofHistory opens the files of a kind, the newest first. It sets those of lost steps aside.
func (a *archivist) ofHistory(ctx context.Context, k kind) (kept []*checkpointstore.File) {
	files := a.storeOf(a.store, k).Files()
	if k == ofDeposits { // which have no history yet
		return files
	}
	slices.SortStableFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	for i, err := range a.judgeAll(ctx, files, a.trace) {
		if err == nil || errors.Is(err, history.ErrTooOld) { // older checkpoints and backups outlast the receipts
			kept = append(kept, files[i])
		} else if isOffHistory(err) { // or else the archive is stopping
			a.setLostAside(k, files[i], err)
		}
	}
	return kept
}

func (a *archivist) judgeAll(ctx context.Context, files []*checkpointstore.File, judge func(context.Context, *pb.Snapshot) error) []error {
	verdicts := make([]error, len(files))
	var judging errgroup.Group
	judging.SetLimit(tracedAtOnce)
	for i, file := range files {
		judging.Go(func() error {
			verdicts[i] = judge(ctx, file.Snapshot)
			return nil
		})
	}
	_ = judging.Wait() // none fails
	return verdicts
}

func (a *archivist) hasRecent(stage uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(stage) < len(a.stages) && len(a.stages[stage].Shelf.States()) >= recentStates
}

// restoreFile takes up a file of the ledger's history, if it is whole or its fetch can go on.
func (a *archivist) restoreFile(ctx context.Context, k kind, file *checkpointstore.File, doubted bool) {
	a.examine(ctx, file, doubted, func(file *checkpointstore.File, contents checkpointstore.Contents) {
		isResumed := !contents.Sealed && k == ofStates && file.Origin == checkpointstore.Fetched
		switch {
		case !contents.Sound && (contents.Sealed || doubted || (contents.Empty && k != ofDeposits)):
			a.setDamagedAside(k, file)
		case !isResumed && (!contents.Sound || (file.Seal() != nil && !contents.Sealed)): // one that was sealed before stays, though the disk is full
			a.log.Info("removing a file that is half written", "path", file.Name())
			file.Remove()
		default:
			a.mu.Lock()
			defer a.mu.Unlock()
			a.shelve(k, file, contents)
			a.announce()
		}
	})
}

// shelve needs the lock. A state that may be the run's, though no record says so, is left to the organiser.
func (a *archivist) shelve(k kind, file *checkpointstore.File, c checkpointstore.Contents) {
	at, kept := file.Snapshot, archivedFile{file, a, k}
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
	files, last := a.storeOf(from, k).Files(), map[uint32]*pb.Receipt{}
	for _, file := range files {
		file.Close()
		if last[file.Snapshot.Stage] == nil {
			last[file.Snapshot.Stage] = a.lastReceipt(ctx, file.Snapshot.Stage)
		}
	}
	judge := func(ctx context.Context, at *pb.Snapshot) error {
		if at.Step == 0 {
			return a.judgeFirst(ctx, at)
		} else if r := last[at.Stage]; at.Step > r.Step || checkpoint.Rollbacks(r.Rollbacks).Undid(at.Step) {
			return cmp.Or(ctx.Err(), history.ErrLost)
		}
		return a.trace(ctx, at)
	}
	for i, err := range a.judgeAll(ctx, files, judge) {
		if err == nil {
			if path, err := files[i].SetAside(a.storeOf(a.store, k).Dir); err != nil {
				a.log.Warn("could not take back a file that the run can use again; check the disk", "path", path, "error", err)
			}
		} else if errors.Is(err, history.ErrLost) && from != a.store.Lost() {
			a.setLostAside(k, files[i], err)
		}
	}
}

// lastReceipt waits for the ledger. It is empty if the stage has decided no step, or ctx ends.
func (a *archivist) lastReceipt(ctx context.Context, stage uint32) *pb.Receipt {
	c := &call{Peer: a.Peer, ctx: ctx, began: time.Now()}
	for ; ctx.Err() == nil; sleep(ctx, retryAfter) {
		last, err := c.askLedger(&pb.OutcomeRequest{Stage: stage, Exact: true, Last: true})
		if err == nil {
			return last
		} else if errors.Is(asHistoryError(err), history.ErrLost) {
			break
		}
	}
	return &pb.Receipt{}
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
