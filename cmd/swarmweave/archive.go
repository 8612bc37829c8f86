package main

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
)

type archiveFlags struct {
	Dir string `default:"swarmweave-archive" type:"path" help:"The archive's folder. Allow room for 10 states and 128 vectors of each stage, and as much as you like for older checkpoints."`
}

type archiveCommand struct {
	Token  tokenArgument `arg:"" optional:"" env:"SWARMWEAVE_JOIN" help:"What 'invite --archive' prints, or the run's token. It is not stored."`
	Script []string      `arg:"" optional:"" passthrough:"partial" script:"" help:"The volunteers' command, such as: python train.py. The archive then computes the weights itself, and they rest on no volunteer."`
	// Off by default, as the machine then needs the packages and the model's memory. Turn it on so that checkpoints rest on no
	// volunteer (journal/212-published-code.md).
	PublishedCode bool `help:"Compute with the run's published code, unless a command is given, and follow its changes."`
	codeFlags
	archiveFlags
	Port      int      `default:"7500" help:"The TCP port at which volunteers fetch from it, which must be open; 0 picks a free one."`
	HistoryGB *float64 `name:"history-gb" placeholder:"GB" help:"The room for older checkpoints. The default is: half of what the disk has for them."`
	// Off by default, as the model then rests on the volunteers' word. Give it once the script has missed steps, to have
	// exports again (journal/325-nobody-wins.md).
	TrustStep uint64 `placeholder:"N" help:"Export what follows the volunteers' checkpoint of this step, though the script could not audit it. A step beyond the run's end gives that word in advance."`
	announceFlag
	// The two limits are off by default, as an archive that lags protects less. Set them to keep a part of a shared line free.
	// Their gain was not measured, and the archive's entry does not discuss them (journal/43-the-archive.md).
	UpLimitMbit   float32 `safeguard:"" help:"Never upload faster than this."`
	DownLimitMbit float32 `safeguard:"" help:"Never download faster than this."`
	scheduleFlags
}

const tokenVariable = "SWARMWEAVE_JOIN"

// A tokenArgument may be left to its variable, though a script follows.
type tokenArgument string

// Decode leaves an argument that is no token to the script, if the variable has one.
func (t *tokenArgument) Decode(ctx *kong.DecodeContext) error {
	next := ctx.Scan.Peek()
	if *t = tokenArgument(os.Getenv(tokenVariable)); *t == "" || next.Type == kong.FlagValueToken || isSecret(next.String()) {
		*t = tokenArgument(ctx.Scan.Pop().String())
	}
	return nil
}

// parse returns the run's key only if it was given the run's own token.
func (t tokenArgument) parse() (identity.Invite, *identity.Authority, error) {
	if identity.LooksLikeInvite(string(t)) {
		invite, err := identity.ParseInvite(string(t))
		if ticket, _ := invite.Pin.ReadTicket(invite.Ticket); err == nil && ticket.ID != identity.ArchiveTicket {
			err = errors.New("this invite is for volunteers: give the token that `swarmweave invite --archive` prints")
		}
		return invite, nil, err
	}
	token, err := identity.ParseToken(string(t))
	if err != nil {
		return identity.Invite{}, nil, err
	}
	return identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin()}, token.Authority, nil
}

func (c archiveCommand) Run(ctx context.Context, log *slog.Logger, cli *kong.Context) error {
	const mbit = 1e6 / 8
	asDaemon(log)
	if c.Token == "" {
		return errors.New("give the archive's token, from `swarmweave invite --archive`, in " + tokenVariable + " or as the first argument")
	}
	invite, authority, err := c.Token.parse()
	if err != nil {
		return err
	}
	if min(c.UpLimitMbit, c.DownLimitMbit) < 0 {
		return errors.New("speeds cannot be negative")
	}
	config := peer.Config{
		Invite: invite, Authority: authority, Name: identity.ArchiveName, TrustedStep: c.TrustStep,
		Dir: c.Dir, Port: c.Port, Announce: c.Announce, AskRouter: true, UpLimit: c.UpLimitMbit * mbit, DownLimit: c.DownLimitMbit * mbit, Log: log,
	}
	if config.Exporter, err = c.exporter(c.Dir, log, cli.Stderr); err != nil {
		return err
	}
	if c.HistoryGB != nil {
		if gb := *c.HistoryGB; !(0 <= gb && gb < 1e9) {
			return errors.New("--history-gb is a number of gigabytes, such as 200, or 0 to keep no older checkpoints")
		}
		config.HistoryBytes = new(uint64(*c.HistoryGB * 1e9))
	}
	env := scriptEnv()
	if config.UpLimit+config.DownLimit > 0 && (len(c.Script) > 0 || c.PublishedCode) {
		link.LimitProcess(config.UpLimit, config.DownLimit)
		proxy, err := allowance.NewProxy(link.Outlet{})
		if err != nil {
			return err
		}
		defer proxy.Close()
		env = append(env, proxy.Env...)
	}
	if len(c.Script) > 0 {
		script, err := scriptOf(c.Script, cli.Stderr)
		if err != nil {
			return err
		}
		script.Env = env
		config.Script = func(ctx context.Context, dir string) error { return script.ForPeer(dir).Run(ctx) }
	} else if c.PublishedCode {
		published, err := c.launcher(config, env, cli.Stderr)
		if err != nil {
			return err
		}
		config.Script = func(ctx context.Context, dir string) error { return published.Train(ctx, dir) }
	}
	return peer.Run(ctx, config)
}
