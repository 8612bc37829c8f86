package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/observe/terminal"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

const askPatience = 30 * time.Second

type statusCommand struct {
	Dir string `default:"swarmweave-peer" type:"path" help:"A coordinator's folder, for the whole run; or a peer's, for that peer."`
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `help:"Print JSON."`
}

func (c statusCommand) Run(ctx context.Context) error {
	if _, err := (archivestore.Store{Dir: c.Dir}).Stages(); err == nil {
		return fmt.Errorf("%s is an archive's folder: give a coordinator's, whose status says how old the archive's copy is", c.Dir)
	}
	if _, err := ledger.ReadAddress(c.Dir); err != nil {
		status, err := machineStatus(ctx, c.Dir)
		credit := peer.CreditIn(c.Dir)
		if err != nil && credit != nil {
			return fmt.Errorf("%w\nIts credit was %s", err, terminal.Credit(*credit))
		} else if err != nil {
			return fmt.Errorf("%s is not a coordinator's folder (check --dir), and %w", c.Dir, err)
		}
		return printAs(c.JSON, terminal.Machine{Status: status, Credit: credit}, terminal.Volunteer)
	}
	var overview observe.Overview
	if err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); err != nil {
		return err
	}
	return printAs(c.JSON, overview, terminal.Run)
}

type peersCommand struct {
	Dir string `required:"" type:"path" help:"A coordinator's folder."`
	// Off by default, as the departed can number 50,000. Turn it on to find one to revoke. There is no gain to measure
	// (journal/29-operating.md).
	All bool `help:"List those that have departed, too."`
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `help:"Print JSON."`
}

func (c peersCommand) Run(ctx context.Context) error {
	var peers []observe.Standing
	if err := askCoordinator(ctx, c.Dir, page.PeersPath, &peers); err != nil {
		return err
	}
	return printAs(c.JSON, slices.DeleteFunc(peers, func(p observe.Standing) bool { return p.State == observe.Departed && !c.All }), terminal.Peers)
}

type contributionsCommand struct {
	Dir string `required:"" type:"path" help:"A coordinator's folder."`
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `xor:"format" help:"Print JSON."`
	// Off by default, likewise. Turn it on to show the run to the public (journal/811-credit.md).
	HTML bool `xor:"format" help:"Print a static web page for the public, with the loss, the progress and the leaderboard."`
}

func (c contributionsCommand) Run(ctx context.Context) error {
	var contributions []observe.Contribution
	if err := askCoordinator(ctx, c.Dir, "/contributions", &contributions); err != nil {
		return err
	}
	if c.HTML {
		var overview observe.Overview
		if err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); err != nil {
			return err
		}
		return page.Public(os.Stdout, overview, contributions)
	}
	return printAs(c.JSON, contributions, terminal.Contributions)
}

type receiptsCommand struct {
	Dir   string `required:"" type:"path" help:"A coordinator's folder."`
	Last  uint64 `default:"10" help:"How many steps of each stage. 0: all that the ledger keeps."`
	Stage *int   `help:"Only this stage."`
	// Off by default, as people read text. Turn it on for a script. There is no gain to measure, and no journal entry.
	JSON bool `help:"Print the whole receipts, as JSON."`
}

func (c receiptsCommand) Run(ctx context.Context) error {
	var receipts []trainer.Receipt
	if err := askCoordinator(ctx, c.Dir, fmt.Sprint("/receipts?last=", c.Last), &receipts); err != nil {
		return err
	}
	receipts = slices.DeleteFunc(receipts, func(r trainer.Receipt) bool { return c.Stage != nil && r.Stage != *c.Stage })
	slices.SortStableFunc(receipts, func(a, b trainer.Receipt) int { return cmp.Compare(a.Step, b.Step) })
	return printAs(c.JSON, receipts, terminal.Receipts)
}

func askCoordinator(ctx context.Context, dir, path string, answer any) error {
	if _, err := ledger.ReadAddress(dir); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return local.GetJSON(ctx, filepath.Join(dir, coordinator.SocketName), path, answer)
}

func peerStatus(ctx context.Context, dir string) (trainer.Status, error) {
	const patience = 3 * time.Second // a peer answers from memory, but not before it has enrolled
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	status, err := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}.Status(ctx)
	if ctx.Err() != nil {
		return status, fmt.Errorf("the peer there has not joined a run yet, or is paused (see its log): %w", err)
	}
	return status, err
}
