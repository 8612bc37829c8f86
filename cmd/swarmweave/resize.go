package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

type resizeCommand struct {
	Count   uint32   `arg:"" help:"How many coordinators the run is to have."`
	Without []string `env:"-" placeholder:"HOST:PORT" help:"Those that are to go. They may be running, and then end."`
	Dir     string   `required:"" type:"path" help:"The folder of a coordinator that is running."`
}

// sheddingTakes allows for a change of leader, and a restart.
const sheddingTakes = 30 * time.Second

func (c *resizeCommand) Run(ctx context.Context) error {
	if _, err := ledger.ReadAddress(c.Dir); err != nil {
		return err
	}
	var staying []string
	resize := coordinator.Resize{Count: c.Count, Without: c.Without}
	if err := local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.ResizePath, resize, &staying); err != nil {
		return err
	}
	if len(c.Without) > 0 {
		if err := c.awaitShed(ctx); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Shed %s. Erase their folders, which hold the run's key. An invite or a token that names only them finds the run "+
			"no more: point their names at those that stay, or print new ones.\n", strings.Join(c.Without, " and "))
	}
	if lacking := int(c.Count) - len(staying); lacking > 0 {
		fmt.Fprintf(os.Stderr, "The run goes on, and takes %d more. Start each with the token from `swarmweave invite --coordinator`:\n"+
			"  swarmweave coordinator --dir FOLDER --address HOST:PORT --join TOKEN\n", lacking)
	} else {
		fmt.Fprintf(os.Stderr, "The run's coordinators are %s.\n", strings.Join(staying, ", "))
	}
	return nil
}

func (c *resizeCommand) awaitShed(ctx context.Context) error {
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < sheddingTakes; time.Sleep(100 * time.Millisecond) {
		members, err := ledger.AskCoordinators(ctx, c.Dir)
		if err == nil && !slices.ContainsFunc(c.Without, func(address string) bool { return slices.Contains(members, address) }) {
			return nil
		}
	}
	return fmt.Errorf("the change is stored, and the run makes it once most of those that stay are up. Leave %s running until `swarmweave status` lists them no more",
		strings.Join(c.Without, " and "))
}
