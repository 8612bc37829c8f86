package main

import (
	"context"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/ledger"
)

type retireCommand struct {
	Coordinator string `arg:"" help:"The HOST:PORT of the coordinator to retire. It must be stopped."`
	Dir         string `required:"" type:"path" help:"Any coordinator's folder."`
}

func (c *retireCommand) Run(ctx context.Context) error {
	err := ledger.Retire(ctx, c.Dir, c.Coordinator)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Retired %s. Erase its folder: that holds the run's key, and with it the coordinator can join again.\n", c.Coordinator)
	}
	return err
}
