package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

const askAgainAfter = 200 * time.Millisecond

// whyOutOfTouch gives the reason that `status` would show.
func whyOutOfTouch(o observe.Overview) error {
	return fmt.Errorf("the run has no leader at work. %s", strings.Join(o.Health.Concerns, " "))
}

// No file or variable may give up steps, so these flags have neither.
type rollbackCommand struct {
	controlFlags
	// Off by default, as it gives up committed steps. It ends a stall that has no other end, so there is no figure for its
	// gain. Give it once you have read what would go, and the holders are gone for good
	// (journal/bugs/away-holders-lose-steps.md).
	Yes bool    `env:"-" help:"Give the steps up. Without this, nothing changes."`
	To  *uint64 `env:"-" placeholder:"STEP" help:"Do so only for a stage that would go on from this step."`
	// Off by default, as nothing has checked that state. It saves the steps since a lost result, so there is no figure for its
	// gain. Give it if you trust the machine that `checkpoints` names (journal/130-checkpoints-that-the-ledger-names.md).
	Accept bool `env:"-" help:"Give nothing up, but let all volunteers load the checkpoint that one machine has computed since."`
}

func (c rollbackCommand) Run(ctx context.Context) error {
	losses, err := c.awaitLosses(ctx)
	if err != nil {
		return err
	}
	if c.Accept {
		return c.accept(ctx, losses)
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
	return c.giveUp(ctx, change.Waivers, func(context.Context) error { return nil })
}

func (c rollbackCommand) accept(ctx context.Context, losses []observe.Stall) error {
	var waivers []controls.Waiver
	for _, loss := range losses {
		fmt.Println(loss.Text)
		if w := loss.Acceptance; w != nil && (c.To == nil || *c.To == w.ToStep) {
			waivers = append(waivers, *w)
		}
	}
	switch {
	case len(waivers) == 0:
		return errors.New("nothing was accepted, as no stalled stage has such a checkpoint beyond its lost result")
	case !c.Yes:
		fmt.Println("Nothing has changed. To accept it, repeat this with --yes.")
		return nil
	}
	return c.withWord(ctx, waivers, c.awaitSettling)
}

func (c rollbackCommand) awaitSettling(ctx context.Context, waivers []controls.Waiver) error {
	for ; len(waivers) > 0; time.Sleep(askAgainAfter) {
		var all []observe.Checkpoint
		if err := askCoordinator(ctx, c.Dir, coordinator.CheckpointsPath, &all); err != nil {
			return fmt.Errorf("no checkpoint was seen to settle: see `swarmweave status`, and repeat this if the stage still stalls (%w)", err)
		}
		waivers = slices.DeleteFunc(waivers, func(w controls.Waiver) bool {
			return slices.ContainsFunc(all, func(one observe.Checkpoint) bool {
				return one.Stage == int(w.Stage) && one.Step == w.ToStep && one.Settled
			})
		})
	}
	fmt.Println("It is accepted, and volunteers go on from it.")
	return nil
}

func (f controlFlags) post(ctx context.Context, waivers []controls.Waiver) error {
	var fromStep uint64
	return local.PostJSON(ctx, filepath.Join(f.Dir, coordinator.SocketName), coordinator.ControlsPath, controls.Change{Waivers: waivers}, &fromStep)
}

// awaitLosses returns the stalled stages, once it is known what each would give up.
func (c rollbackCommand) awaitLosses(ctx context.Context) ([]observe.Stall, error) {
	for giveUpAt := time.Now().Add(askPatience / 2); ; time.Sleep(askAgainAfter) {
		var overview observe.Overview
		switch err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); {
		case err != nil:
			return nil, err
		case !overview.InTouch:
			return nil, whyOutOfTouch(overview)
		case len(overview.Losses) == 0:
			return nil, errors.New("nobody is stuck for lack of a step, so there is nothing to give up. If a stage has lost all its volunteers, " +
				"start the archive or a new volunteer first. To go back for another reason, use `swarmweave rewind`")
		case !slices.ContainsFunc(overview.Losses, func(l observe.Stall) bool { return l.Counting }):
			return overview.Losses, nil
		case time.Now().After(giveUpAt):
			return nil, errors.New("a peer, an archive or the ledger is still being read, and may have the steps: try again in a while")
		}
	}
}

// withdraw works after an interrupt too.
func (f controlFlags) withdraw(ctx context.Context, waivers []controls.Waiver) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askPatience)
	defer cancel()
	return local.PostJSON(ctx, filepath.Join(f.Dir, coordinator.SocketName), coordinator.ControlsPath, controls.Change{Withdraws: waivers}, new(uint64))
}

// withWord gives the organiser's word, and takes it back unless it is seen to be carried out.
func (f controlFlags) withWord(ctx context.Context, waivers []controls.Waiver, await func(context.Context, []controls.Waiver) error) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	err := f.post(ctx, waivers)
	if err == nil {
		err = await(ctx, slices.Clone(waivers))
	}
	if err != nil && f.withdraw(ctx, waivers) != nil {
		return fmt.Errorf("%w. The request could not be withdrawn, so it may have been carried out: see `swarmweave receipts`", err)
	}
	return err
}

// giveUp returns once each stage has the receipt of its rollback, or whyRefused has a reason.
func (f controlFlags) giveUp(ctx context.Context, waivers []controls.Waiver, whyRefused func(context.Context) error) error {
	return f.withWord(ctx, waivers, func(ctx context.Context, open []controls.Waiver) error {
		return f.awaitRollbacks(ctx, open, whyRefused)
	})
}

func (f controlFlags) awaitRollbacks(ctx context.Context, waivers []controls.Waiver, whyRefused func(context.Context) error) error {
	for ; len(waivers) > 0; time.Sleep(askAgainAfter) {
		refusal := whyRefused(ctx) // first, as a receipt overrules it
		var last []trainer.Receipt
		if err := askCoordinator(ctx, f.Dir, "/receipts?last=1", &last); err != nil {
			return fmt.Errorf("no rollback of stage %d was seen; a holder may have come or gone, or the leader changed, "+
				"so see `swarmweave status`, and repeat this if need be (%w)", waivers[0].Stage, err)
		}
		for _, receipt := range last {
			var err error
			if waivers, err = stillOpen(waivers, receipt); err != nil {
				return err
			}
		}
		if refusal != nil && len(waivers) > 0 {
			return fmt.Errorf("no rollback of stage %d was seen, as %w", waivers[0].Stage, refusal)
		}
	}
	return nil
}

// stillOpen returns the waivers that a stage's last receipt has not ended. Another command may have been first.
func stillOpen(waivers []controls.Waiver, last trainer.Receipt) (open []controls.Waiver, _ error) {
	for _, w := range waivers {
		i := slices.IndexFunc(last.Rollbacks, func(r trainer.Rollback) bool { return r.AtStep > w.LastStep })
		switch {
		case last.Stage != int(w.Stage) || i < 0:
			open = append(open, w)
		case last.Rollbacks[i].ToStep != w.ToStep:
			return nil, fmt.Errorf("another command has taken stage %d back to step %d, not to step %d: see `swarmweave checkpoints`, and repeat this if need be",
				w.Stage, last.Rollbacks[i].ToStep, w.ToStep)
		default:
			fmt.Printf("Stage %d has rolled back, and given up %s. Their states are kept, in their peers' folders set-aside.\n",
				w.Stage, observe.StepsAfter(w.ToStep, last.Rollbacks[i].AtStep-1))
		}
	}
	return open, nil
}
