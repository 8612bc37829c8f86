package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type reinstateCommand struct {
	Peer string `arg:"" help:"The peer's ID, or its name if no other suspended peer has it."`
	controlFlags
}

func (c reinstateCommand) Run(ctx context.Context) error {
	var overview observe.Overview
	if err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); err != nil {
		return err
	}
	// The stages of a run without microbatches can each suspend one key.
	named := slices.DeleteFunc(overview.Suspects, func(s observe.Suspect) bool {
		return s.SuspendedStep == 0 || (c.Peer != s.ID && !identity.Alike(c.Peer, s.Name))
	})
	if len(named) == 0 {
		return fmt.Errorf("no suspended peer is called %q: `swarmweave peers` lists them", c.Peer)
	}
	if slices.ContainsFunc(named, func(s observe.Suspect) bool { return s.ID != named[0].ID }) {
		return fmt.Errorf("several suspended peers are called %q: give an ID from `swarmweave peers`", c.Peer)
	}
	id, err := strconv.ParseUint(named[0].ID, 16, 64)
	if err != nil {
		return fmt.Errorf("read the coordinator's answer: %w", err)
	}
	var change controls.Change
	for _, s := range named {
		change.Reinstates = append(change.Reinstates, controls.Suspension{ID: id, Step: s.SuspendedStep})
	}
	return c.change(ctx, change, named[0].Name+" is let back in, as a newcomer, once its trainer is started again. That holds from")
}
