package exporter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	// EvaluationFile is what an evaluation leaves in the export. It has a "loss".
	EvaluationFile = "evaluation.json"
	// While a newer export waits, the commands are given so many periods, and this long at least. That doubles each time that it runs out.
	commandPeriods, leastForCommands = 3, 30 * time.Minute
)

var errGivenUp = errors.New("its step has been given up")

// A Command of the organiser's takes an export's folder.
type Command func(ctx context.Context, export string) error

// A delivery is the export that the commands are at work on.
type delivery struct {
	entry
	since time.Time
	end   context.CancelCauseFunc
}

// Deliver has the commands do what they have yet to do for the last export. It may run beside Export.
func (e *Exporter) Deliver(ctx context.Context, now time.Time) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var due *delivery
	err := e.withList(func(all *list) error {
		if last := all.last(); last != nil && !last.GivenUp && (e.Evaluate != nil && last.Loss == nil || e.Publish != nil && !last.Published) {
			due = &delivery{*last, now, end}
		}
		e.delivery = due
		return nil
	})
	if due != nil {
		err = e.evaluate(ctx, due.entry)
		if err == nil {
			err = e.publish(ctx, due.entry)
		}
		if errors.Is(context.Cause(ctx), errGivenUp) {
			err = nil
		}
	}
	_ = e.withList(func(*list) error { // Export tells of a list that cannot be read
		e.delivery, e.commandTrouble = nil, err
		return nil
	})
	return err
}

// watchDelivery ends commands whose model has been given up, or that may hang. It needs the lock.
func (e *Exporter) watchDelivery(all *list, now time.Time) {
	d := e.delivery
	if d == nil || d.end == nil {
		return
	}
	switch own, limit := all.find(d.entry), max(commandPeriods*e.Every, leastForCommands)<<e.overruns; {
	case own == nil || own.GivenUp:
		d.end(errGivenUp)
	case own != all.last() && now.Sub(d.since) > limit:
		d.end(fmt.Errorf("the command was ended after %v, as a newer export waits", limit))
		d.end, e.overruns = nil, e.overruns+1
	}
}

// note changes an export's entry.
func (e *Exporter) note(of entry, change func(*entry)) error {
	return e.withList(func(all *list) error {
		change(cmp.Or(all.find(of), &of)) // somebody may have moved the list away
		return all.save()
	})
}

func (e *Exporter) evaluate(ctx context.Context, due entry) error {
	if e.Evaluate == nil || due.Loss != nil {
		return nil
	}
	if err := e.check(due); err != nil {
		return err
	}
	folder := filepath.Join(e.To, due.Folder)
	if err := e.Evaluate(ctx, folder); err != nil {
		return fmt.Errorf("cannot evaluate step %d: %w", due.Step, err)
	}
	var evaluation struct{ Loss *float64 }
	text, _ := os.ReadFile(filepath.Join(folder, EvaluationFile)) // it is then no JSON
	if json.Unmarshal(text, &evaluation) != nil || evaluation.Loss == nil {
		return fmt.Errorf(`cannot evaluate step %d: the command has left no %s in the export that is like {"loss": 2.5}`, due.Step, EvaluationFile)
	}
	e.Log.Info("evaluated the model", "step", due.Step, "loss", *evaluation.Loss)
	return e.note(due, func(own *entry) { own.Loss = evaluation.Loss })
}

// publish first has the ledger's word that the model is still the run's, as nothing takes a publication back.
func (e *Exporter) publish(ctx context.Context, due entry) error {
	if e.Publish == nil || due.Published {
		return nil
	}
	if err := e.check(due); err != nil {
		return err
	}
	verdict, err := e.review(ctx, due)
	if err = cmp.Or(err, verdict.Unanswered); err != nil {
		return fmt.Errorf("cannot publish step %d, as no coordinator says that it is still the run's: %w", due.Step, err)
	}
	if due.isLost(verdict) {
		return nil
	}
	if why := verdict.doubt(due.snapshots(len(verdict.Last))); why != "" {
		return fmt.Errorf("cannot publish step %d, as %s", due.Step, why)
	}
	if err := e.Publish(ctx, filepath.Join(e.To, due.Folder)); err != nil {
		return fmt.Errorf("cannot publish step %d: %w", due.Step, err)
	}
	if due.hasChanged(os.DirFS(filepath.Join(e.To, due.Folder))) { // the command may have read the damage
		return e.noteDamage(due)
	}
	e.Log.Info("published the model", "step", due.Step)
	return e.note(due, func(own *entry) { own.Published = true })
}
