package peer

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/trainer"
)

// keepScript runs the training script for one stage, against a socket of its own, until ctx ends.
func (a *archivist) keepScript(ctx context.Context, stage uint32) {
	dir := a.store.ScriptDir(stage)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		a.quit(fmt.Errorf("cannot write to the archive's folder (check its disk): %w", err))
		return
	}
	listener, err := listenLocally(dir)
	if err != nil {
		a.quit(err)
		return
	}
	a.mu.Lock()
	a.copies.Stage(stage) // which it makes, if no advice has yet
	h := a.stages[stage]
	a.mu.Unlock()
	atomicfile.Sweep(h.weightsPath)
	h.store.Sweep()
	a.running.Go(func() { a.serve(ctx, listener, h) })
	// It waits for each step within a call, and the disk has all that its state was made of. So a restart needs no other evidence.
	away := func(context.Context) time.Duration {
		a.mu.Lock()
		defer a.mu.Unlock()
		return h.Away(time.Now())
	}
	volunteer.Keep(ctx, func(ctx context.Context) error { return a.config.Script(ctx, dir) }, away, a.log.With("stage", stage))
}

// passesOn reports whether a request is answered as a volunteer's peer would.
func (a *archivist) passesOn(c *call) bool {
	if c.held == a.state { // the folder's own socket
		return c.Op == trainer.OpStatus
	}
	return c.Op == trainer.OpRecipe || c.Op == trainer.OpCatchUp || c.Op == trainer.OpSave
}

// answer lets any trainer's loop come back to catch_up, and lets nothing of its work count.
func (a *archivist) answer(c *call) (trainer.Reply, error) {
	switch {
	case c.held == a.state:
		return trainer.Reply{}, failure(trainer.CodeBadRequest, "this is an archive's folder: to have it run a script, start it as `swarmweave archive python train.py`")
	case c.Op == trainer.OpStatus:
		return trainer.Reply{Status: a.statusOf(c.held)}, nil
	case c.Op == trainer.OpTrial:
		return trainer.Reply{}, nil
	case c.Op == trainer.OpDeal: // the run's own places are for those who train
		return trainer.Reply{Dealt: uint64(c.Count)}, nil
	case c.Op == trainer.OpPipeline:
		return trainer.Reply{Tally: &trainer.Tally{}}, nil
	}
	return trainer.Reply{}, failure(trainer.CodeStale, "an archive's trainer is in no step's average: catch up, which waits for the next step")
}

func (a *archivist) statusOf(h *holdings) *trainer.Status {
	status := a.status()
	a.mu.Lock()
	defer a.mu.Unlock()
	status.Archive, status.Stage, status.Step = true, slices.Index(a.stages, h), h.Shelf.Advice().GetGoal().GetStep()+1
	status.Values, status.Alignment = a.archive.Settings.GetValues(), allreduce.LayoutOf(a.archive.Settings, vector.ChunkValues).Alignment()
	if lengths := a.archive.Settings.GetStageValues(); status.Stage < len(lengths) {
		status.Values = lengths[status.Stage]
	}
	h.ShowEdition(time.Now(), status)
	status.Joined, status.Ready = status.Values > 0, status.Values > 0
	return status
}
