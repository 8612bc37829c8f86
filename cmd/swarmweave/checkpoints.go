package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/observe/terminal"
)

type checkpointsCommand struct {
	Dir   string `required:"" type:"path" help:"A coordinator's folder."`
	Stage *int   `help:"Only this stage."`
	// Off by default, as the ledger has thousands whose files are gone. Turn it on to see who computed an old one. There is no
	// gain to measure (journal/130-checkpoints-that-the-ledger-names.md).
	All bool `help:"List those whose files nobody who answers has, too."`
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `help:"Print JSON."`
}

func (c checkpointsCommand) Run(ctx context.Context) error {
	all, overview, err := askForCheckpoints(ctx, c.Dir)
	if err != nil {
		return err
	}
	if !overview.InTouch {
		fmt.Fprintln(os.Stderr, "Warning: this list may lack checkpoints that --all shows, as", whyOutOfTouch(overview))
	}
	isHidden := func(one observe.Checkpoint) bool {
		return (c.Stage != nil && one.Stage != *c.Stage) || (!one.Held && !c.All)
	}
	return printAs(c.JSON, slices.DeleteFunc(all, isHidden), terminal.Checkpoints)
}

// askForCheckpoints joins what the ledger has with what the conductor has heard of the files.
func askForCheckpoints(ctx context.Context, dir string) (all []observe.Checkpoint, overview observe.Overview, err error) {
	if err := askCoordinator(ctx, dir, coordinator.CheckpointsPath, &all); err != nil {
		return nil, overview, err
	}
	err = askCoordinator(ctx, dir, page.OverviewPath, &overview)
	for i, one := range all {
		if one.Stage < len(overview.Checkpoints) { // the overview may be a moment older than the newest
			shown := overview.Checkpoints[one.Stage]
			all[i].Held = slices.Contains(shown.HeldSteps, one.Step) || one.Step > shown.Step
		}
	}
	return all, overview, err
}

// No file or variable may give up steps, so these flags have neither.
type rewindCommand struct {
	controlFlags
	To    uint64 `required:"" env:"-" placeholder:"STEP" help:"The step of the checkpoint to go on from: see the command checkpoints."`
	Stage *int   `env:"-" help:"Only this stage, in a run whose stages are no pipeline."`
	// Off by default, as it gives up committed steps. There is no gain to measure. Give it once you have read what would go
	// (journal/130-checkpoints-that-the-ledger-names.md).
	Yes bool `env:"-" help:"Give the later steps up. Without this, nothing changes."`
}

func (c rewindCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	all, overview, err := askForCheckpoints(ctx, c.Dir)
	if err != nil {
		return err
	}
	waivers, err := c.waivers(all, overview)
	if err != nil {
		return err
	}
	for _, w := range waivers {
		if w.Accepts {
			fmt.Printf("Stage %d's checkpoint of step %d rests on one machine, and the results that would check it are gone. All volunteers would load it.\n", w.Stage, w.ToStep)
		}
		fmt.Printf("Stage %d gives up %s, and goes on from step %d.\n", w.Stage, observe.StepsAfter(w.ToStep, w.LastStep), w.ToStep)
	}
	if !c.Yes {
		fmt.Println("Nothing has changed. To give those steps up, repeat this with --yes.")
		return nil
	}
	return c.giveUp(ctx, waivers)
}

func (c rewindCommand) waivers(all []observe.Checkpoint, o observe.Overview) (waivers []controls.Waiver, _ error) {
	switch {
	case !o.InTouch:
		return nil, whyOutOfTouch(o)
	case len(o.Checkpoints) == 0:
		return nil, errors.New("the run's trainers save no state, so it has no checkpoints")
	case c.Stage != nil && (*c.Stage < 0 || *c.Stage >= len(o.Stages)):
		return nil, fmt.Errorf("--stage must be from 0 to %d", len(o.Stages)-1)
	case c.Stage != nil && o.Pipelined:
		return nil, errors.New("a pipeline's stages go back together: leave --stage out")
	}
	for stage, shown := range o.Checkpoints {
		last := o.Stages[stage].Step - 1
		i := slices.IndexFunc(all, func(one observe.Checkpoint) bool { return one.Stage == stage && one.Step == c.To })
		switch isHeld := slices.Contains(shown.HeldSteps, c.To); {
		case c.Stage != nil && stage != *c.Stage:
			continue
		case c.To >= last:
			return nil, fmt.Errorf("stage %d has decided no step after %d, so there is nothing to give up", stage, c.To)
		case i < 0 && !isHeld:
			return nil, fmt.Errorf("stage %d has no checkpoint of step %d: `swarmweave checkpoints` lists those that it has", stage, c.To)
		case !isHeld:
			return nil, fmt.Errorf("nobody who answers has stage %d's checkpoint of step %d: start the archive and let it read its disk, or choose one that `swarmweave checkpoints` lists", stage, c.To)
		}
		isUnchecked := i >= 0 && !all[i].Settled && c.To < shown.FloorStep
		waivers = append(waivers, controls.Waiver{Stage: uint32(stage), ToStep: c.To, LastStep: last, Rewinds: true, Accepts: isUnchecked})
	}
	return waivers, nil
}
