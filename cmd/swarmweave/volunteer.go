package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/observe/terminal"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
	"github.com/commonweal/swarmweave/internal/volunteer/launcher"
	"github.com/commonweal/swarmweave/trainer"
)

type volunteerCommand struct {
	Given  inviteArgument `arg:"" optional:"" name:"invite" help:"The run's invite, from its organiser. An argument is hidden from ps just after the start, and SWARMWEAVE_INVITE never shows."`
	Script []string       `arg:"" optional:"" passthrough:"partial" script:"" help:"A trainer's command, such as: python train.py. The default is: the run's published code."`
	Invite string         `help:"The invite, if it is not the first argument."`
	// Off by default, as no code may run unasked. Turn it on where there is no terminal (journal/212-published-code.md).
	AcceptCode bool `help:"Run the code that this run publishes, now and later, without asking."`
	codeFlags
	sandboxFlags
	// Off by default, as the run loses the machine outside them. Set them when its owner needs it at other times. The gain was
	// not measured (journal/68-the-organisers-controls.md).
	Hours volunteer.Hours `safeguard:"" placeholder:"FROM-TO" help:"Work only then, by this machine's clock: 22:00-07:00, or several with commas. The default is: always."`
	Yield bool            `default:"true" negatable:"" help:"Stop while another program, such as a game, uses the GPU heavily."`
	monthlyFlag
	BillingDay int `safeguard:"" default:"1" help:"The day of the month on which --monthly-gb begins anew."`
	trainersFlag
	peerFlags
}

// An inviteArgument may be left to its variable, though a script follows.
type inviteArgument string

// Decode leaves an argument that is no invite to the script. It takes a token too, so that its holder is warned.
func (i *inviteArgument) Decode(ctx *kong.DecodeContext) error {
	if isSecret(ctx.Scan.Peek().String()) {
		*i = inviteArgument(ctx.Scan.Pop().String())
	}
	return nil
}

func (c volunteerCommand) Run(ctx context.Context, log *slog.Logger, line *terminal.Line, cli *kong.Context) error {
	invite := cmp.Or(string(c.Given), c.Invite)
	if invite == "" && len(c.Script) > 0 && (c.Script[0] == "pause" || c.Script[0] == "resume") {
		return fmt.Errorf("that is a command of its own: `swarmweave %s`", strings.Join(c.Script, " "))
	}
	if invite == "" {
		return errors.New("give the run's invite, which begins with invite1_, as the first argument, with --invite or in SWARMWEAVE_INVITE")
	}
	if err := c.setClock(); err != nil {
		return err
	}
	config, err := c.prepare(ctx, invite, log)
	if err != nil {
		return err
	}
	config.Launches, config.Handle = len(c.Script) == 0, &peer.Handle{}
	v := volunteer.Volunteer{
		Peer:   func(ctx context.Context) error { return peer.Run(ctx, config) },
		Finish: config.Handle.Finish, StateBytes: config.Handle.StateBytes,
		Status: func(ctx context.Context) (trainer.Status, error) { return peerStatus(ctx, c.Dir) },
		Hours:  c.Hours, Resting: restIn(c.Dir), Log: log,
	}
	found := gpus.Find(ctx)
	if v.Recalls = []volunteer.Recall{volunteer.Paused(c.Dir)}; c.Yield {
		v.Recalls = append(v.Recalls, gpus.Watch(ctx, found))
	}
	home, _ := os.UserHomeDir() // without one, there is none to hide
	v.Reporter = &volunteer.Reporter{Send: config.Describe, GPUs: gpus.Models(ctx, found), Home: home}
	log.Info(volunteer.WhatIsReported)
	stopWatching, err := c.watch(context.WithoutCancel(ctx), line)
	if err != nil {
		return err
	}
	defer stopWatching()
	env, stopCounting, err := c.limit(&v, config)
	if err != nil {
		return err
	}
	defer stopCounting()
	if err := c.chooseTrainer(ctx, &v, config, append(scriptEnv(), env...), cli.Stderr); err != nil {
		return err
	}
	return v.Run(ctx)
}

// chooseTrainer gives the volunteer its own script, or else the run's published code.
func (c volunteerCommand) chooseTrainer(ctx context.Context, v *volunteer.Volunteer, config peer.Config, env []string, output io.Writer) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	if len(c.Script) > 0 {
		script, err := scriptOf(c.Script, output)
		if err != nil {
			return err
		}
		v.Train, err = c.onEachGPU(ctx, dir, func(ctx context.Context, dir string, more ...string) error {
			own := script
			own.Env = slices.Concat(env, more)
			return own.ForPeer(dir).Run(ctx)
		}, config.Log)
		return err
	}
	published, err := c.launcher(config, env, output)
	if err != nil {
		return err
	}
	if published.Sandbox, published.Gap, err = c.sandbox(dir, published.Dir, config.Log); err != nil {
		return err
	}
	if !c.AcceptCode || published.Gap != "" && c.Sandbox == wholeSandbox {
		published.Ask = func(ctx context.Context, offer launcher.Offer) error { return c.ask(ctx, offer, published.Gap) }
	}
	v.Ask = func(ctx context.Context) error {
		return peer.WithFolder(c.Dir, func() error { return published.Offer(ctx) })
	}
	v.Prepare = func(ctx context.Context) error {
		return peer.WithFolder(c.Dir, func() error { return published.Prepare(ctx) })
	}
	v.Train, err = c.onEachGPU(ctx, dir, published.Train, config.Log)
	return err
}

func commandOf(words []string) ([]string, error) {
	if words[0] == "--" {
		words = words[1:]
	}
	if len(words) == 0 {
		return nil, errors.New("give the trainer's command last, such as: python train.py")
	}
	return words, nil
}

func scriptOf(words []string, output io.Writer) (script volunteer.Script, err error) {
	if script.Command, err = commandOf(words); err != nil {
		return script, err
	}
	if _, err := exec.LookPath(script.Command[0]); err != nil {
		return script, fmt.Errorf("cannot start the trainer (%w): give its whole command, such as: python train.py", err)
	}
	script.Env, script.Output = scriptEnv(), output
	return script, nil
}

// scriptEnv lacks the invite and the token. A script may print its environment, or send it to a logging service.
func scriptEnv() []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "SWARMWEAVE_INVITE=") || strings.HasPrefix(variable, tokenVariable+"=")
	})
	// OpenMP's threads spin while they wait, so trainers that share a machine starve each other (journal/bugs/spinning-threads-starve-trainers.md).
	if _, isSet := os.LookupEnv("OMP_WAIT_POLICY"); !isSet {
		env = append(env, "OMP_WAIT_POLICY=PASSIVE")
	}
	return env
}
