// Command swarmweave averages gradients among volunteers. This package is flags and wiring only.
// The files lab*.go have the commands that measure and predict, and no other may import the lab.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"

	"github.com/commonweal/swarmweave/internal/peer/settings"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

type commands struct {
	logFlags
	Version kong.VersionFlag `env:"-" help:"Print the release and the protocol that it speaks."`
	Config  string           `placeholder:"FILE" help:"A YAML file of settings, such as 'port: 7400'. A flag beats a variable, and a variable beats the file."`
	// Off by default, as a service has no standard input and would stop at once. Turn it on when another program starts this
	// one, so that no orphan holds a round for a whole deadline. The gain was not measured (journal/20-the-python-client.md).
	Tethered bool `help:"Stop, as on SIGTERM, when standard input ends: for a program that starts this one and may be killed."`

	Demo          demoCommand          `cmd:"" help:"Watch a three-continent swarm average, with equal slices and with weighted ones."`
	Volunteer     volunteerCommand     `cmd:"" help:"Volunteer this machine: join a run, and keep its training script running."`
	Peer          peerCommand          `cmd:"" help:"Run only the peer, for a trainer that is started separately."`
	Coordinator   coordinatorCommand   `cmd:"" help:"Run one of a run's coordinators."`
	Archive       archiveCommand       `cmd:"" help:"Keep the organiser's own copy of every stage's state, from which new volunteers can go on."`
	Export        exportCommand        `cmd:"" help:"Write an archive's newest model or an older one, and its optimizer's state, as safetensors files."`
	Status        statusCommand        `cmd:"" help:"Say whether a run is healthy and what sets its pace, or what a peer is doing."`
	Peers         peersCommand         `cmd:"" help:"List a run's peers."`
	Contributions contributionsCommand `cmd:"" help:"List what each volunteer has given since the run began."`
	Receipts      receiptsCommand      `cmd:"" help:"List the outcomes of a run's last steps."`
	History       historyCommand       `cmd:"" help:"Write the loss and other figures of all of a run's steps, as CSV or for TensorBoard."`
	Checkpoints   checkpointsCommand   `cmd:"" help:"List a run's checkpoints, to which it can be rewound."`
	Doctor        doctorCommand        `cmd:"" help:"Check this machine's port, link, disk and socket buffers, and say what to change."`
	Plan          planCommand          `cmd:"" help:"Say how long a swarm's steps would take, how it would be placed, and what would make it faster."`
	Lab           labCommands          `cmd:"" hidden:"" help:"Run swarms on an emulated network, and judge them."`
	Init          initCommand          `cmd:"" help:"Create a run and the folder of its first coordinator, and print an invite."`
	Invite        inviteCommand        `cmd:"" help:"Print another invite for volunteers."`
	Publish       publishCommand       `cmd:"" help:"Sign a folder of code for the run, so that volunteers need only the invite."`
	Rekey         rekeyCommand         `cmd:"" help:"Replace the key that signs a run's code, or move it off the coordinators."`
	Pause         pauseCommand         `cmd:"" help:"Take a volunteer's machine back at once, or hold a run before its next step."`
	Resume        resumeCommand        `cmd:"" help:"Let a paused volunteer, or a paused or stopped run, go on."`
	Stop          stopCommand          `cmd:"" help:"End a run before its next step. Trainers exit."`
	Set           setCommand           `cmd:"" help:"Change a run's settings or its edition, from its next step on."`
	Rollback      rollbackCommand      `cmd:"" help:"Show the steps that a stalled stage has lost, and with --yes give them up."`
	Rewind        rewindCommand        `cmd:"" help:"Show what going back to a checkpoint would give up, and with --yes go back."`
	Revoke        revokeCommand        `cmd:"" help:"Put a peer out of the run, within seconds and for good."`
	Reinstate     reinstateCommand     `cmd:"" help:"Let a peer back in that was suspended for its conduct."`
	Resize        resizeCommand        `cmd:"" help:"Give a run more coordinators, or fewer, while it goes on."`
	Retire        retireCommand        `cmd:"" help:"Take the vote of a coordinator that is gone for good."`
	Backup        backupCommand        `cmd:"" help:"Save a run's ledger and keys to a file."`
	Recover       recoverCommand       `cmd:"" help:"Take back from the peers and archives what an out-of-date ledger has lost."`
	Restore       restoreCommand       `cmd:"" help:"Rebuild a run from a backup, when most of its coordinators are lost."`
	Completion    completionCommand    `cmd:"" help:"Print what makes a shell complete commands and flags."`
}

func newParser(ctx context.Context, flags *commands) *kong.Kong {
	return kong.Must(flags,
		kong.Name("swarmweave"),
		kong.Description("Averages gradients among volunteers, near the network's limit and never wrong."),
		kong.DefaultEnvars(settings.Prefix), settings.Option(),
		kong.Vars{"version": fmt.Sprintf("swarmweave %s (protocol %d)", release.Version, wire.Spoken.Newest)},
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

func main() {
	sandbox.Enter()
	hideSecrets()
	endings := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		endings = append(endings, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), endings...)
	defer stop()
	var flags commands
	parser := newParser(ctx, &flags)
	kongplete.Complete(parser)
	cli, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(checkStrayFlags(cli))
	if flags.Tethered {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the input too
			stop()
		}()
	}
	log, stderr, line := flags.open()
	defer stderr.Flush()
	parser.Stderr, parser.Exit = stderr, func(code int) {
		stderr.Flush()
		os.Exit(code)
	}
	cli.FatalIfErrorf(cli.Run(log, line))
}
