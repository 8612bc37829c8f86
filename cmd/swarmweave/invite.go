package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/namelist"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type inviteCommand struct {
	Dir string `required:"" type:"path" help:"A coordinator's folder."`
	// Off by default, as the token is the run's secret and no volunteer may have it. Turn it on to add a coordinator.
	// There is no gain to measure (journal/29-operating.md).
	Coordinator bool `xor:"holder" help:"Print instead the secret token with which another coordinator joins. It has no limits."`
	// Off by default, likewise. Turn it on to keep the run's key off the archive's machine (journal/316-who-can-sign-code.md).
	Archive bool    `xor:"holder" help:"Print instead the secret with which an archive joins. It cannot sign code or change the run."`
	Person  *string `xor:"holder" placeholder:"NAME" help:"Make it out to one person. All machines that join with it have one voice and one credit, and can be revoked together."`
	Persons string  `xor:"holder" env:"-" type:"path" placeholder:"FILE" help:"Print a CSV table, with such an invite for each name in this file: one on each line, or a table's --column."`
	Column  string  `env:"-" placeholder:"HEADER" help:"The column of --persons that has the names, if it is a CSV file. The others are printed too."`
	Quoting *bool   `env:"-" negatable:"" help:"Whether quotation marks enclose the cells of a TSV file that can be read in both ways."`
	// Off by default in production, as it voids bans and majorities. Turn it on among people whom you trust. There is no gain
	// to measure (journal/810-one-person-one-voice.md).
	Shared bool `help:"Without a person, print one invite for anybody, as a trial does by default. Each machine that joins with it has a voice, and can return after a ban."`
	inviteLimits
	newCodeKeyFlag
}

type inviteLimits struct {
	Expires time.Duration `group:"Invite" help:"Enrol nobody with it after this long. Peers that have enrolled stay. The default is: never."`
	Uses    uint32        `group:"Invite" default:"50000" help:"Enrol at most this many peers with it; 0 means any number."`
}

func (l *inviteLimits) Validate() error {
	if l.Expires < 0 {
		return errors.New("--expires cannot be negative: give a time such as 72h")
	}
	return nil
}

func (c *inviteCommand) Run(ctx context.Context, cli *kong.Context) error {
	isLimit := func(p *kong.Path) bool { return p.Flag != nil && (p.Flag.Name == "expires" || p.Flag.Name == "uses") }
	if (c.Coordinator || c.Archive) && (c.Person != nil || slices.ContainsFunc(cli.Path, isLimit)) {
		return errors.New("what --coordinator or --archive prints is nobody's and has no limits: leave out --person, --expires and --uses")
	}
	if c.Column != "" && c.Persons == "" {
		return errors.New("--column goes with --persons")
	}
	return c.print(ctx)
}

func (c *inviteCommand) print(ctx context.Context) error {
	token, err := ledger.ReadToken(c.Dir)
	if err != nil {
		return err
	}
	if c.Coordinator {
		_, err = fmt.Println(token.Encode())
		return err
	}
	var expires time.Time
	if c.Expires > 0 {
		expires = time.Now().Add(c.Expires)
	}
	invite := identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin(), Ticket: token.Authority.SignTicket(expires, c.Uses)}
	if invite.CodeKey, err = c.codeKey(ctx, invite.Pin); err != nil {
		return err
	}
	personal := func(person string) identity.Invite {
		own := invite
		own.Person, own.Ticket = person, token.Authority.SignTicketFor(person, expires, c.Uses)
		return own
	}
	switch {
	case c.Archive:
		invite.Ticket = token.Authority.SignTicketWithID(identity.ArchiveTicket, time.Time{}, 0)
	case c.Persons != "":
		list, err := c.readList()
		if err != nil {
			return fmt.Errorf("no invite was made from %s: %w", c.Persons, err)
		}
		return list.Write(os.Stdout, func(person string) string { return personal(person).Encode() })
	case c.Person != nil:
		invite = personal(identity.TidyName(*c.Person))
		if err := identity.CheckPerson(invite.Person); err != nil {
			return fmt.Errorf("--person needs a name: %w", err)
		}
	case !c.Shared && invite.CodeKey != (identity.Pin{}) && !c.isTrial(ctx):
		return errors.New("a run in production gives each volunteer an invite of their own: " +
			"give --person NAME, or --persons FILE for a list. If you trust all who may get hold of it, --shared prints one for anybody")
	}
	_, err = fmt.Println(invite.Encode())
	return err
}

// isTrial is for a run whose code has a key of its own. Few trials' has, so it is false unless the coordinator says otherwise.
func (c *inviteCommand) isTrial(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var overview observe.Overview
	return askCoordinator(ctx, c.Dir, page.OverviewPath, &overview) == nil && overview.Terms.Name != "production"
}

func (c *inviteCommand) readList() (namelist.List, error) {
	if c.Column == "" && slices.Contains([]string{".csv", ".tsv"}, strings.ToLower(filepath.Ext(c.Persons))) {
		return namelist.List{}, errors.New("give the header of the names' column with --column. If it has only a name on each line, call it .txt")
	}
	data, err := os.ReadFile(c.Persons)
	if err != nil {
		return namelist.List{}, err
	}
	return namelist.Read(data, c.Column, c.Quoting)
}

// codeKey is the one that the folder trusts, or zero for the run's own.
func (c *inviteCommand) codeKey(ctx context.Context, run identity.Pin) (none identity.Pin, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var handovers identity.Handovers
	_ = askCoordinator(ctx, c.Dir, coordinator.HandoversPath, &handovers) // an invite needs no running coordinator
	trust, err := identity.TrustFile{Dir: c.Dir, Run: run, Accepted: string(c.NewCodeKey)}.Follow(handovers)
	switch {
	case err != nil:
		return none, err
	case !trust.Knows(handovers):
		return none, errors.New("the run names a key for its code to which the old one has not handed over. If you ran `swarmweave rekey --lost`, " +
			"give what that printed as --new-code-key. If not, somebody else has the run's key: start a new run")
	case trust.HasOwnKey():
		return trust.Key, nil
	}
	return none, nil
}
