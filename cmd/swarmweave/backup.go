package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

type backupCommand struct {
	File string `arg:"" type:"path" help:"The file to create."`
	Dir  string `required:"" type:"path" help:"A coordinator's folder. It may be running."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	before, unasked := c.lastSteps(ctx)
	current, err := ledger.Backup(ctx, c.Dir, c.File)
	if err != nil {
		return err
	}
	var status coordinator.Status
	if askCoordinator(ctx, c.Dir, "/status", &status) == nil && status.OutOfDate != "" {
		return fmt.Errorf("saved %s, which holds the run's secret key, but let it replace no other backup. %s", c.File, status.OutOfDate)
	}
	if err := cmp.Or(unasked, c.pin(ctx, before)); err != nil {
		fmt.Fprintf(os.Stderr, "No archive was told to keep the weights of this backup's last step (%v): keep a copy of them yourself.\n", err)
	}
	if !current {
		fmt.Fprintln(os.Stderr, "The coordinator did not answer, so this is what its disk holds. Another's may hold more.")
	}
	fmt.Fprintf(os.Stderr, "Saved %s. Keep it private: it holds the run's secret key.\n", c.File)
	return nil
}

func (c *backupCommand) lastSteps(ctx context.Context) (map[uint32]uint64, error) {
	var last []trainer.Receipt
	err := askCoordinator(ctx, c.Dir, "/receipts?last=1", &last)
	steps := map[uint32]uint64{}
	for _, receipt := range last {
		steps[uint32(receipt.Stage)] = receipt.Step
	}
	return steps, err
}

// pin has the archives keep the way to the backup's last steps. It is given the steps from before the backup was made.
func (c *backupCommand) pin(ctx context.Context, before map[uint32]uint64) error {
	if len(before) == 0 {
		return nil
	}
	after, err := c.lastSteps(ctx)
	if err != nil {
		return err
	}
	change := controls.Change{BackedUp: map[uint32][2]uint64{}}
	for stage, step := range before {
		change.BackedUp[stage] = [2]uint64{step, after[stage]}
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.ControlsPath, change, new(uint64))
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
