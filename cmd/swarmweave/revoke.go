package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type revokeCommand struct {
	Peer string `arg:"" help:"The peer's ID, or its name if no other peer or person has it."`
	Dir  string `required:"" type:"path" help:"A coordinator's folder, which holds the run's key."`
	// Off by default, as honest newcomers may hold the same invite. Turn it on for a hostile peer, so that it cannot return
	// with a new key. The gain was not measured, and it has no entry of its own in the journal; revoking is in
	// journal/24-hostile-members.md.
	AndItsInvite bool `help:"Also enrol nobody else with the invite that this volunteer or archive used. Those who already have stay."`
	// Off by default, as a faulty machine's earlier work was honest. Turn it on for a cheat. There is no gain to measure
	// (journal/811-credit.md).
	AndItsCredit bool `env:"-" help:"Also strike its credit, or the person's, from the leaderboard for good."`
	// Off by default, as it bans a name for good. Turn it on when the owner is at fault, and not one machine.
	// There is no gain to measure (journal/216-persons.md).
	Person bool `env:"-" help:"The name is a person's: revoke all their machines, and withdraw all their invites."`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	token, err := ledger.ReadToken(c.Dir)
	if err != nil {
		return err
	}
	c.warnOfLastCopy(ctx)
	revoked, err := coordinator.Revoke(ctx, token, &pb.RevokeRequest{Peer: c.Peer, AndItsInvite: c.AndItsInvite, AndItsCredit: c.AndItsCredit, Person: c.Person})
	if err != nil {
		return err
	}
	if c.AndItsCredit {
		defer fmt.Fprintln(os.Stderr, "Its credit is struck.")
	} else {
		defer fmt.Fprintln(os.Stderr, "Its credit stays. For a cheat, repeat this with --and-its-credit.")
	}
	if revoked.Id == 0 && revoked.Person != "" {
		fmt.Fprintf(os.Stderr, "Revoked the person %q, with every invite in that name. Machines that had joined with one: %d.\n", revoked.Person, revoked.Machines)
		return nil
	}
	if c.AndItsInvite && revoked.Ticket == 0 {
		return fmt.Errorf("%s is revoked, but no invite was withdrawn, as the roster does not have that peer, or no longer. Check the ID. "+
			"If a volunteer returns with a new key, revoke that with --and-its-invite. "+
			"An archive that was given the run's own token has no invite", c.Peer)
	}
	if revoked.Name == "" {
		fmt.Fprintf(os.Stderr, "Revoked %s. The roster does not have it, or no longer: check the ID.\n", c.Peer)
		return nil
	}
	fmt.Fprintf(os.Stderr, "Revoked %s (%s).\n", revoked.Name, identity.FormatID(revoked.Id))
	if revoked.Person != "" {
		fmt.Fprintf(os.Stderr, "It was a machine of %q, whose others stay. To put that person out, revoke the name with --person.\n", revoked.Person)
	} else if !c.AndItsInvite {
		fmt.Fprintln(os.Stderr, "While its invite is good, its owner can join with a new key. To stop that, repeat this with --and-its-invite.")
	}
	return nil
}

// warnOfLastCopy says nothing if this folder's coordinator does not answer, as no revocation should wait for that.
func (c *revokeCommand) warnOfLastCopy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var overview observe.Overview
	_ = askCoordinator(ctx, c.Dir, page.OverviewPath, &overview)
	for _, last := range overview.LastHolders {
		if c.Peer == last.Name || c.Peer == last.ID {
			fmt.Fprintf(os.Stderr, "Warning: only %s has the last steps of stage %d, and nobody can fetch them from a revoked peer. "+
				"If you want them, have its owner keep its folder.\n", last.Name, last.Stage)
		}
	}
}
