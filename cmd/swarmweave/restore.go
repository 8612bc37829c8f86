package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/commonweal/swarmweave/internal/ledger"
)

type restoreCommand struct {
	File         string `arg:"" type:"path" help:"A backup."`
	Dir          string `required:"" type:"path" help:"A new folder for the run's first coordinator."`
	Address      string `required:"" placeholder:"HOST:PORT" help:"Where others reach it. Keep an old address, and old invites still work."`
	Coordinators uint32 `help:"How many the run will have. It begins once all of 3, or 4 of 5, have joined. With 1, no other can ever join. The default is the backup's number, or 1 for a trial."`
	// Off by default, as the run's peers and archive cannot follow a ledger under a new key. Turn it on to try a backup while
	// the run is live, which a real restore could stop. The gain was not measured
	// (journal/bugs/a-trial-passes-for-a-restore.md).
	Trial bool `help:"Only try the backup out, under a new key, so that the live run is not affected. Without this, the live ledger is given up."`
	// Off by default, as the restored ledger can stop the live one. There is no gain to measure. Give it if you mean to stop
	// those coordinators before you start this one (journal/307-words-that-hold-once.md).
	Yes bool `env:"-" help:"Restore it though the run's coordinators still answer."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if c.Trial {
		err := ledger.RestoreTrial(c.File, c.Dir, c.Address, cmp.Or(c.Coordinators, 1))
		if err == nil {
			fmt.Fprintf(os.Stderr, "Restored a trial, in which none of the live run's invites, tokens or peers count. Start it with:\n"+
				"  swarmweave coordinator --dir %s\nand give it peers of its own with `swarmweave invite`.\n", c.Dir)
		}
		return err
	}
	if live := ledger.LiveCoordinators(ctx, c.File); len(live) > 0 && !c.Yes {
		return fmt.Errorf("nothing was restored, as the run still answers at %s, and would lose every step since the backup. "+
			"To try the backup out, add --trial. To give the live ledger up, stop its coordinators first, or add --yes", strings.Join(live, ", "))
	}
	err := ledger.Restore(c.File, c.Dir, c.Address, c.Coordinators)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Restored the run. Stop all its old coordinators, then:\n  swarmweave coordinator --dir %s\n"+
			"and join any others again with --join: a run of three serves once all are there. If it began with `init --weights`,\n"+
			"see that this folder has first-weights.safetensors: a backup has it if its coordinator had.\n"+
			"Starting it gives up the old ledger. To try the backup out instead, restore it again with --trial.\n", c.Dir)
	}
	return err
}
