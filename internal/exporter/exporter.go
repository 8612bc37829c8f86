// Package exporter exports an archive's model on a schedule, and has the organiser's commands evaluate and publish it.
package exporter

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	// EvaluationFile is what an evaluation leaves in the export. It has a "loss".
	EvaluationFile = "evaluation.json"
	unfinished     = ".unfinished"

	looksEvery, firstRetry, latestRetry = time.Second, 5 * time.Second, time.Hour
)

// A Command of the organiser's takes an export's folder.
type Command func(ctx context.Context, export string) error

// An Exporter only reads the archive's files, and keeps its own list beside them.
type Exporter struct {
	Store archivestore.Store
	To    string
	Every time.Duration
	// Keep is how many exports stay in To, at least 1.
	Keep int
	// Either may be nil. Nothing is published whose evaluation has failed.
	Evaluate, Publish Command
	Log               *slog.Logger

	seenStep uint64 // the archive's newest, when the list was last held against its receipts
	doneStep uint64 // likewise, when a model was last chosen
	report   atomic.Pointer[pb.Exports]
}

// Report is for those who watch the run. It is nil if the exporter is.
func (e *Exporter) Report() *pb.Exports {
	if e == nil {
		return nil
	}
	return e.report.Load()
}

// Run goes on until ctx ends. newestStep is that of the archive's newest model, or 0.
func (e *Exporter) Run(ctx context.Context, newestStep func() uint64) {
	for wait := looksEvery; ctx.Err() == nil; {
		if err := e.Tend(ctx, time.Now(), newestStep()); err == nil {
			wait = looksEvery
		} else if wait = min(max(firstRetry, 2*wait), latestRetry); ctx.Err() == nil {
			e.Log.Error("a scheduled export has failed", "error", err, "again_in", wait)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
}

// Tend does what is due, and what a failure or a kill has left undone.
func (e *Exporter) Tend(ctx context.Context, now time.Time, newestStep uint64) error {
	all, err := readList(e.Store.Dir)
	if err == nil && newestStep > 0 {
		err = e.advance(ctx, all, now, newestStep)
	}
	e.report.Store(all.report(err))
	return err
}

func (e *Exporter) advance(ctx context.Context, all *list, now time.Time, newestStep uint64) error {
	if newestStep != e.seenStep {
		if err := all.noteGivenUp(e.choice()); err != nil {
			return err
		}
		e.seenStep = newestStep
	}
	if newestStep != e.doneStep && all.isDue(now, e.Every) {
		if err := e.export(all, now); err != nil {
			return err
		}
		e.doneStep = newestStep
	}
	if last := all.last(); last == nil || last.GivenUp {
		return nil
	}
	if err := e.evaluate(ctx, all); err != nil {
		return fmt.Errorf("cannot evaluate step %d: %w", all.last().Step, err)
	}
	return e.publish(ctx, all)
}

func (e *Exporter) choice() archivestore.Choice {
	stages, _ := e.Store.Stages() // Choose says what is wrong
	return archivestore.Choice{Last: e.Store.LastReceipts(stages)}
}

func (e *Exporter) export(all *list, now time.Time) error {
	model, err := e.Store.Choose(e.choice())
	if err != nil {
		return err
	}
	defer model.Close()
	name := nameOf(model)
	if last := all.last(); last != nil && last.Folder == name && !last.GivenUp {
		return nil
	}
	if err := e.write(model, name); err != nil {
		return err
	}
	if err := all.add(&entry{Step: model.Step, Folder: name, At: now}); err != nil {
		return err
	}
	e.Log.Info("exported the model", "step", model.Step, "to", filepath.Join(e.To, name))
	for _, old := range all.foldersBefore(e.Keep) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(e.To, old)))
	}
	return err
}

// nameOf tells apart the models that a step has had before and after a restore.
func nameOf(model archivestore.Model) string {
	all := sha256.New()
	for _, snapshot := range model.Snapshots() {
		all.Write(snapshot.Digest)
	}
	return fmt.Sprintf("step-%07d-%x", model.Step, all.Sum(nil)[:4])
}

// write gives the folder its name only once it is whole.
func (e *Exporter) write(model archivestore.Model, name string) error {
	scratch, folder := filepath.Join(e.To, unfinished), filepath.Join(e.To, name)
	if _, err := os.Stat(folder); err == nil {
		return nil
	}
	if err := os.RemoveAll(scratch); err != nil {
		return err
	}
	if err := model.ExportWeights(scratch); err != nil {
		return err
	}
	return atomicfile.Rename(scratch, folder)
}

func (e *Exporter) evaluate(ctx context.Context, all *list) error {
	last := all.last()
	if e.Evaluate == nil || last.Loss != nil {
		return nil
	}
	folder := filepath.Join(e.To, last.Folder)
	if err := e.Evaluate(ctx, folder); err != nil {
		return err
	}
	var evaluation struct{ Loss *float64 }
	text, _ := os.ReadFile(filepath.Join(folder, EvaluationFile)) // it is then no JSON
	if json.Unmarshal(text, &evaluation) != nil || evaluation.Loss == nil {
		return errors.New(`the command has left no ` + EvaluationFile + ` in the export that is like {"loss": 2.5}`)
	}
	last.Loss = evaluation.Loss
	e.Log.Info("evaluated the model", "step", last.Step, "loss", *last.Loss)
	e.report.Store(all.report(nil)) // publishing may take hours
	return all.save()
}

func (e *Exporter) publish(ctx context.Context, all *list) error {
	last := all.last()
	if e.Publish == nil || last.Published {
		return nil
	}
	if err := e.Publish(ctx, filepath.Join(e.To, last.Folder)); err != nil {
		return fmt.Errorf("cannot publish step %d: %w", last.Step, err)
	}
	last.Published = true
	e.Log.Info("published the model", "step", last.Step)
	return all.save()
}
