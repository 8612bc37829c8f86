package main

import (
	"context"
	"log/slog"

	"github.com/commonweal/swarmweave/internal/lab/forgery"
	"github.com/commonweal/swarmweave/internal/observe/terminal"
)

type labLiarCommand struct{ peerCommand }

func (c labLiarCommand) Run(ctx context.Context, log *slog.Logger, line *terminal.Line) error {
	config, err := c.prepare(ctx, c.Invite, log)
	if err != nil {
		return err
	}
	config.WrapParts = forgery.Parts(c.Dir)
	return c.run(ctx, config, line)
}
