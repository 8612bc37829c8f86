// Command swarmweave averages gradients among volunteers. This package is flags and wiring only.
package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commands struct {
	LogLevel slog.Level `default:"info" help:"What to log: debug, info, warn or error."`
	Tethered bool       `help:"Stop, as on SIGTERM, when standard input ends: for a program that starts this one and may be killed."`

	Demo        demoCommand        `cmd:"" help:"Watch a three-continent swarm average, with equal slices and with weighted ones."`
	Peer        peerCommand        `cmd:"" help:"Volunteer this machine for a run."`
	Coordinator coordinatorCommand `cmd:"" help:"Run one of a run's coordinators."`
	Plan        planCommand        `cmd:"" help:"Say how long a swarm's steps would take, how it would be placed, and what would make it faster."`
	Lab         labCommands        `cmd:"" help:"Run swarms on an emulated network, and judge them."`
	Init        initCommand        `cmd:"" help:"Create a run and the folder of its first coordinator, and print an invite."`
	Invite      inviteCommand      `cmd:"" help:"Print another invite for volunteers."`
	Revoke      revokeCommand      `cmd:"" help:"Put a peer out of the run, within seconds and for good."`
	Retire      retireCommand      `cmd:"" help:"Take the vote of a coordinator that is gone for good."`
	Backup      backupCommand      `cmd:"" help:"Save a run's ledger and keys to a file."`
	Restore     restoreCommand     `cmd:"" help:"Rebuild a run from a backup, when most of its coordinators are lost."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var flags commands
	cli := kong.Parse(&flags,
		kong.Name("swarmweave"),
		kong.Description("Averages gradients among volunteers, near the network's limit and never wrong."),
		kong.DefaultEnvars("SWARMWEAVE"),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if flags.Tethered {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the input too
			stop()
		}()
	}
	cli.FatalIfErrorf(cli.Run(slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: flags.LogLevel}))))
}
