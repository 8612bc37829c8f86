// Package exporter says which of an archive's models is the one asked for, exports that on a schedule, and has the
// organiser's commands evaluate and publish it.
package exporter

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	// A folder has an export's name only while it is whole.
	unfinished, discarded = ".unfinished", ".discarded"
	lockFile              = ".lock"

	scriptTakes                         = 2 * time.Minute
	looksEvery, firstRetry, latestRetry = time.Second, 5 * time.Second, time.Hour
)

// An Exporter only reads the archive's files, and keeps its own list beside them.
type Exporter struct {
	Store  archivestore.Store
	Ledger Ledger
	To     string
	Every  time.Duration
	// Keep is how many exports stay in To, at least 1. One that a command is at work on stays too.
	Keep int
	// Either may be nil. Nothing is published whose evaluation has failed.
	Evaluate, Publish Command
	Log               *slog.Logger

	// isReviewed says that the ledger has answered for the list since the archive started. Until then a loss may be a lost model's.
	isReviewed   atomic.Bool
	seenStep     uint64 // the archive's newest, when the list was last held against the ledger
	doneStep     uint64 // likewise, when a model was last chosen
	report       atomic.Pointer[pb.Exports]
	awaitsScript atomic.Bool
	awaitedSince time.Time

	mu                            sync.Mutex // guards the list's file, and what follows
	delivery                      *delivery
	overruns                      int
	exportTrouble, commandTrouble error
}

// Report is for those who watch the run. It is nil if the exporter is.
func (e *Exporter) Report() *pb.Exports {
	if e == nil {
		return nil
	}
	return e.report.Load()
}

// AwaitScript says whether the archive's script has yet to start, and so to leave the files that go with a model.
// Only the first export waits for that.
func (e *Exporter) AwaitScript(awaits bool) { e.awaitsScript.Store(awaits) }

// Run goes on until ctx ends. newestStep changes with the archive's newest model, and is 0 without one.
func (e *Exporter) Run(ctx context.Context, newestStep func() uint64) {
	lock := e.awaitFolder(ctx)
	if lock != nil {
		defer lock.Close()
	}
	var both sync.WaitGroup
	both.Go(func() {
		e.repeat(ctx, func() error { return e.Export(ctx, time.Now(), newestStep()) }, func() any { return [3]any{newestStep(), e.awaitsScript.Load(), e.audits()} })
	})
	both.Go(func() { e.repeat(ctx, func() error { return e.Deliver(ctx, time.Now()) }, e.lastFolder) })
	both.Wait()
}

// awaitFolder keeps other archives out of To, as each would replace and remove what the other writes or publishes.
// It returns nil if ctx ends, or the folder takes no lock, like many a mounted bucket. A write tells what else is wrong with it.
func (e *Exporter) awaitFolder(ctx context.Context) *fileutil.LockedFile {
	for ; ctx.Err() == nil; pause(ctx) {
		_ = os.MkdirAll(e.To, 0o700)
		lock, err := fileutil.TryLockFile(filepath.Join(e.To, lockFile), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
		if !errors.Is(err, fileutil.ErrLocked) {
			return lock
		}
		taken := fmt.Errorf("another archive exports to %s: stop that, or give this one another --export-to", e.To)
		if e.report.Swap(new(list).report(taken)) == nil {
			e.Log.Error("no export is made", "error", taken)
		}
	}
	return nil
}

func pause(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(looksEvery):
	}
}

// audits changes whenever the archive's script has borne a checkpoint out.
func (e *Exporter) audits() string {
	var steps []uint64
	stages, _ := e.Store.Stages() // what cannot be read is no news
	for stage := range uint32(stages) {
		footing, _ := e.Store.Footing(stage)
		steps = append(steps, footing.GetAudited().GetStep(), footing.GetTrusted().GetStep())
	}
	return fmt.Sprint(steps)
}

// repeat tries what has failed less and less often, until there is news.
func (e *Exporter) repeat(ctx context.Context, task func() error, news func() any) {
	var failedOn any
	var failedAt time.Time
	for wait := time.Duration(0); ctx.Err() == nil; pause(ctx) {
		if on := news(); on != failedOn || time.Since(failedAt) >= wait {
			if on != failedOn {
				wait = 0
			}
			err := task()
			failedOn, failedAt, wait = on, time.Now(), min(max(firstRetry, 2*wait), latestRetry)
			if err == nil {
				wait = 0
			} else if ctx.Err() == nil {
				e.Log.Error("a scheduled export has failed", "error", err, "again_in", wait)
			}
		}
	}
}

func (e *Exporter) withList(use func(*list) error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	all, unread := readList(e.Store.Dir)
	err := unread
	if err == nil {
		err = use(all)
	}
	report := all.report(cmp.Or(unread, e.exportTrouble, e.commandTrouble))
	if !e.isReviewed.Load() {
		report.Losses = nil
	}
	e.report.Store(report)
	return err
}

// last is nil before the first export. Nobody else has that copy.
func (e *Exporter) last() (last *entry, err error) {
	err = e.withList(func(all *list) error {
		last = all.last()
		return nil
	})
	return last, err
}

func (e *Exporter) lastFolder() any {
	last, _ := e.last() // a list that cannot be read is no news
	return cmp.Or(last, &entry{}).Folder
}

// Export writes the model if that is due, and removes the exports that it replaces.
func (e *Exporter) Export(ctx context.Context, now time.Time, newestStep uint64) error {
	err := e.advance(ctx, now, newestStep)
	return cmp.Or(e.withList(func(all *list) error {
		e.watchDelivery(all, now)
		e.exportTrouble = cmp.Or(err, e.thin(all))
		return e.exportTrouble
	}), err)
}

func (e *Exporter) advance(ctx context.Context, now time.Time, newestStep uint64) error {
	last, err := e.last()
	if err == nil && (newestStep != e.seenStep || !e.isReviewed.Load()) {
		if err = e.reviewList(ctx); err == nil {
			last, err = e.last()
		}
	}
	if err != nil {
		return err
	}
	e.seenStep = newestStep
	if newestStep == 0 {
		return nil
	}
	if last == nil && e.awaitsScript.Load() {
		e.awaitedSince = cmp.Or(e.awaitedSince, now)
		if now.Sub(e.awaitedSince) > scriptTakes {
			return errors.New("the first export waits for the archive's script, which has not got to work: mend it, or start the archive without it")
		}
		return nil
	}
	// A model that was given up is not left as the last to be published, and a clock that was wrong is not waited for.
	if !last.stands() || newestStep != e.doneStep && now.Sub(last.At).Abs() >= e.Every {
		if err := e.export(ctx, now, last); err != nil {
			return err
		}
		e.doneStep = newestStep
	}
	return nil
}

// reviewList goes back through the exports until one stands, as all before that one then do.
func (e *Exporter) reviewList(ctx context.Context) error {
	var entries []*entry
	err := e.withList(func(all *list) error {
		entries = all.entries
		return nil
	})
	for _, one := range slices.Backward(entries) {
		if one.GivenUp {
			continue
		}
		verdict, err := e.review(ctx, *one)
		if err != nil || verdict.Unanswered != nil {
			return err
		} else if !one.isLost(verdict) {
			break
		}
	}
	e.isReviewed.Store(err == nil)
	return err
}

// review asks the ledger about an export, and notes all that the run has gone back behind.
func (e *Exporter) review(ctx context.Context, of entry) (Verdict, error) {
	stages, err := e.Store.Stages()
	if err != nil {
		return Verdict{}, err
	}
	verdict := e.Ledger.judge(ctx, e.Store, of.snapshots(stages))
	return verdict, e.withList(func(all *list) error { return all.noteGivenUp(of, verdict) })
}

func (e *Exporter) export(ctx context.Context, now time.Time, last *entry) error {
	model, verdict, err := Choose(ctx, e.Store, archivestore.Choice{}, e.Ledger)
	if err != nil {
		return err
	}
	defer model.Close()
	next := entryOf(model, now)
	switch refusal := Refusal(model, verdict); {
	case refusal != nil:
		return refusal
	case last.stands() && last.Folder == next.Folder:
		return nil
	case last != nil && !last.GivenUp && last.Step > next.Step:
		return fmt.Errorf("the archive's newest sound model is of step %d, so the export of step %d stays the last", next.Step, last.Step)
	}
	if err := Shortfall(model, verdict); err != nil && (last == nil || !last.GivenUp) { // any true model is better than one that was given up
		return err
	}
	if err := e.write(model, next); err != nil {
		return err
	}
	e.Log.Info("exported the model", "step", model.Step, "to", filepath.Join(e.To, next.Folder))
	return e.withList(func(all *list) error { return all.add(next) })
}

// entryOf gives other names to the models that a step has had before and after a restore.
func entryOf(model archivestore.Model, now time.Time) *entry {
	e, all := &entry{Step: model.Step, At: now}, sha256.New()
	for _, snapshot := range model.Snapshots() {
		all.Write(snapshot.Digest)
		e.Marks = append(e.Marks, mark{snapshot.Step, snapshot.History})
	}
	e.Folder = fmt.Sprintf("step-%07d-%x", model.Step, all.Sum(nil)[:4])
	return e
}

// write replaces any folder of that name, as nothing shows that it is still whole.
func (e *Exporter) write(model archivestore.Model, next *entry) (err error) {
	scratch := filepath.Join(e.To, unfinished)
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	if err := model.ExportWeights(scratch); err != nil {
		return err
	}
	if next.Digests, err = digestsOf(os.DirFS(scratch)); err != nil {
		return err
	}
	if err := e.discard(next.Folder); err != nil {
		return err
	}
	return atomicfile.Rename(scratch, filepath.Join(e.To, next.Folder))
}

// thin needs the lock.
func (e *Exporter) thin(all *list) (err error) {
	folders, _ := os.ReadDir(e.To) // a write tells what is wrong with it
	for _, folder := range folders {
		if all.isSpare(folder.Name(), e.Keep) && (e.delivery == nil || e.delivery.Folder != folder.Name()) {
			err = errors.Join(err, e.discard(folder.Name()))
		}
	}
	return err
}

func (e *Exporter) discard(name string) error {
	bin := filepath.Join(e.To, discarded)
	if err := os.RemoveAll(bin); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(e.To, name), bin); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(bin)
}
