package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger"
)

type restoreCommand struct {
	File         string `arg:"" type:"path" help:"A backup."`
	Dir          string `required:"" type:"path" help:"A new folder for the run's first coordinator."`
	Address      string `required:"" placeholder:"HOST:PORT" help:"Where others reach it. Keep an old address, and old invites still work."`
	Coordinators uint32 `help:"How many the run will have. It begins once all of 3, or 4 of 5, have joined. The default is the backup's number, or 1 for a trial."`
	// Off by default, as the run's peers and archive cannot follow a ledger under a new key. Turn it on to try a backup while
	// the run is live, which a real restore could stop. The gain was not measured
	// (journal/bugs/a-trial-passes-for-a-restore.md).
	Trial bool `xor:"terms" help:"Only try the backup out, as a trial under a new key, so that the live run is not affected. Without this, the live ledger is given up."`
	// Off by default, as a stored run keeps its terms (journal/540-a-runs-terms.md). There is no gain to measure.
	Production bool `xor:"terms" help:"Put the run into production, with --coordinators. The default is: the backup's terms."`
	// Off by default, as a restore may be meant to go back, and that of earlier releases does. Turn it on whenever the coordinators'
	// disks are lost (journal/690-witnesses-give-back.md). There is no gain to measure.
	Recover bool `xor:"terms" help:"Give up no step: once the peers and archives have called, 'swarmweave recover' takes back those since the backup."`
	// Off by default, as a spent invite would have its uses back. Turn it on when the run was stopped before the backup,
	// so that nobody needs a new invite (journal/620-invites-that-last.md).
	KeepInvites bool `env:"-" help:"Nobody has enrolled since the backup, so invites with few --uses stay good."`
	// Never a default, as the restored ledger can stop the live one, and one that has moved or is cut off cannot be seen
	// (journal/bugs/a-restore-stops-the-live-run.md).
	Yes bool `env:"-" help:"Give up the live ledger, and every step since the backup. Only --trial needs no such word."`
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
	if c.Production && c.Coordinators == 0 {
		return fmt.Errorf("nothing was restored, as --production needs --coordinators. %s With 3, any one may be lost", controls.LoneCoordinator)
	}
	if live := ledger.LiveCoordinators(ctx, c.File); len(live) > 0 {
		fmt.Fprintf(os.Stderr, "The run still answers at %s.\n", strings.Join(live, ", "))
	}
	if !c.Yes {
		return errors.New("nothing was restored, as the run would lose every step since the backup, even if it goes on elsewhere. " +
			"To try the backup out, add --trial. To give the live ledger up, stop its coordinators, and add --yes. With --recover too, the peers give those steps back")
	}
	err := ledger.Restoration{Production: c.Production, KeepInvites: c.KeepInvites, Recover: c.Recover}.Restore(c.File, c.Dir, c.Address, c.Coordinators)
	if err == nil && !c.KeepInvites {
		fmt.Fprintln(os.Stderr, "Invites with a lower --uses than the default enrol nobody more, as they may have been spent since the backup. "+
			"Print new ones, or if nobody has enrolled since, restore with --keep-invites.")
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "Restored the run. Stop all its old coordinators, then:\n  swarmweave coordinator --dir %s\n"+
			"and join any others again with --join: a run of three serves once all are there. If it began with `init --weights`,\n"+
			"see that this folder has first-weights.safetensors: a backup has it if its coordinator had.\n"+
			"Starting it gives up the old ledger. To try the backup out instead, restore it again with --trial.\n", c.Dir)
	}
	if err == nil && c.Recover {
		fmt.Fprintf(os.Stderr, "It decides nothing until the archives and volunteers are back, and you run:\n  swarmweave recover --dir %s\n", c.Dir)
	}
	return err
}
