package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

const askAgainAfter = 200 * time.Millisecond

// No file or variable may give up steps, so these flags have neither.
type rollbackCommand struct {
	controlFlags
	// Off by default, as it gives up committed steps. It ends a stall that has no other end, so there is no figure for its
	// gain. Give it once you have read what would go, and the holders are gone for good
	// (journal/bug-away-holders-lose-steps.md).
	Yes bool    `env:"-" help:"Give the steps up. Without this, nothing changes."`
	To  *uint64 `env:"-" placeholder:"STEP" help:"Do so only for a stage that would go on from this step."`
}

func (c rollbackCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	losses, err := c.awaitLosses(ctx)
	if err != nil {
		return err
	}
	var change controls.Change
	for _, loss := range losses {
		fmt.Printf("%s\n%s\n", loss.Text, loss.Cost)
		if w := loss.Waiver; w != nil && (c.To == nil || *c.To == w.ToStep) {
			change.Waivers = append(change.Waivers, *w)
		}
	}
	switch {
	case len(change.Waivers) == 0:
		return errors.New("nothing was given up, as no stalled stage can roll back to such a step: bring back more peers, or the archive")
	case !c.Yes:
		fmt.Printf("Nothing has changed. To give those steps up, repeat this with --yes --to %d.\n", change.Waivers[0].ToStep)
		return nil
	}
	var fromStep uint64
	if err := local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.ControlsPath, change, &fromStep); err != nil {
		return err
	}
	return c.awaitRollbacks(ctx, change.Waivers)
}

// awaitLosses returns the stalled stages, once it is known what each would give up.
func (c rollbackCommand) awaitLosses(ctx context.Context) ([]observe.Stall, error) {
	for giveUpAt := time.Now().Add(askPatience / 2); ; time.Sleep(askAgainAfter) {
		var overview observe.Overview
		switch err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); {
		case err != nil:
			return nil, err
		case !overview.InTouch:
			return nil, errors.New("no conductor answers this coordinator: check that most of them run")
		case len(overview.Losses) == 0 && overview.Health.Verdict == observe.Stopped:
			return nil, errors.New("no trainer is stuck for lack of a step, so there is nothing to give up. In a stopped run, one that is stuck soon exits. " +
				"To have it wait, run `swarmweave pause` and start it again; then repeat this, and `stop`")
		case len(overview.Losses) == 0:
			return nil, errors.New("no trainer is stuck for lack of a step, so there is nothing to give up. " +
				"If a stage has lost all its volunteers, start a new one's trainer first")
		case !slices.ContainsFunc(overview.Losses, func(l observe.Stall) bool { return l.Counting }):
			return overview.Losses, nil
		case time.Now().After(giveUpAt):
			return nil, errors.New("a peer, an archive or the ledger is still being read, and may have the steps: try again in a while")
		}
	}
}

func (c rollbackCommand) awaitRollbacks(ctx context.Context, waivers []controls.Waiver) error {
	for ; len(waivers) > 0; time.Sleep(askAgainAfter) {
		var last []trainer.Receipt
		if err := askCoordinator(ctx, c.Dir, "/receipts?last=1", &last); err != nil {
			return fmt.Errorf("no rollback was seen; a peer with the steps may have come back, or the leader changed, "+
				"so see `swarmweave status`, and repeat this if the stage still stalls (%w)", err)
		}
		for _, receipt := range last {
			waivers = slices.DeleteFunc(waivers, func(w controls.Waiver) bool {
				done := receipt.Stage == int(w.Stage) && slices.ContainsFunc(receipt.Rollbacks, func(r trainer.Rollback) bool { return r.AtStep > w.LastStep })
				if done {
					fmt.Printf("Stage %d has rolled back. States of the steps that it gave up are kept, in their peers' folders set-aside.\n", w.Stage)
				}
				return done
			})
		}
	}
	return nil
}
