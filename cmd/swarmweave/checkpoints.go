package main

import (
	"context"
	"fmt"
	"os"
	"slices"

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
