package main

import (
	"context"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/ledger"
)

type backupCommand struct {
	File string `arg:"" type:"path" help:"The file to create."`
	Dir  string `required:"" type:"path" help:"A coordinator's folder. It may be running."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	current, err := ledger.Backup(ctx, c.Dir, c.File)
	if err != nil {
		return err
	}
	if !current {
		fmt.Fprintln(os.Stderr, "The coordinator did not answer, so this is what its disk holds. Another's may hold more.")
	}
	fmt.Fprintf(os.Stderr, "Saved %s. Keep it private: it holds the run's secret key.\n", c.File)
	return nil
}

type restoreCommand struct {
	File         string `arg:"" type:"path" help:"A backup."`
	Dir          string `required:"" type:"path" help:"A new folder for the run's first coordinator."`
	Address      string `required:"" placeholder:"HOST:PORT" help:"Where others reach it. Keep an old address, and old invites still work."`
	Coordinators uint32 `default:"1" help:"How many the run will have. It serves once most have joined. With 1, no other can ever join."`
}

func (c *restoreCommand) Run() error {
	err := ledger.Restore(c.File, c.Dir, c.Address, c.Coordinators)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Restored the run. Stop all its old coordinators, then:\n  swarmweave coordinator --dir %s\n"+
			"and join any others again with --join. If the run began with `init --weights`, see that this folder has\n"+
			"first-weights.safetensors: a backup has it if its coordinator had.\n", c.Dir)
	}
	return err
}
