package main

import (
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
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/trainer"
)

type volunteerCommand struct {
	Script []string `arg:"" passthrough:"partial" help:"The trainer's command, such as: python train.py. It finds the peer's folder in SWARMWEAVE_PEER_DIR."`
	Invite string   `required:"" help:"The run's invite, from its organiser. Other users of this machine can read a flag, but not the variable."`
	// Off by default, as the run loses the machine outside them. Set them when its owner needs it at other times. The gain was
	// not measured (journal/68-the-organisers-controls.md).
	Hours volunteer.Hours `placeholder:"FROM-TO" help:"Work only then, by this machine's clock: 22:00-07:00, or several with commas. The default is: always."`
	trainersFlag
	peerFlags
}

func (c volunteerCommand) Run(ctx context.Context, log *slog.Logger, line *terminal.Line, cli *kong.Context) error {
	config, err := c.prepare(ctx, c.Invite, log)
	if err != nil {
		return err
	}
	script, err := scriptOf(c.Script, cli.Stderr)
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	train, err := c.onEachGPU(ctx, dir, func(ctx context.Context, dir string, env ...string) error {
		own := script
		own.Env = slices.Concat(script.Env, env)
		return runScript(ctx, own, dir)
	}, log)
	if err != nil {
		return err
	}
	return volunteer.Volunteer{
		Peer:   func(ctx context.Context) error { return c.run(ctx, config, line) },
		Status: func(ctx context.Context) (trainer.Status, error) { return peerStatus(ctx, c.Dir) },
		Train:  train, Hours: c.Hours, Log: log,
	}.Run(ctx)
}

func scriptOf(command []string, output io.Writer) (script volunteer.Script, err error) {
	if script.Command, script.Output = command, output; command[0] == "--" {
		script.Command = command[1:]
	}
	if len(script.Command) == 0 {
		return script, errors.New("give the trainer's command last, such as: python train.py")
	}
	if _, err := exec.LookPath(script.Command[0]); err != nil {
		return script, fmt.Errorf("cannot start the trainer (%w): give its whole command, such as: python train.py", err)
	}
	// A script may print its environment, or send it to a logging service, and it has no need of the invite or the token.
	script.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "SWARMWEAVE_INVITE=") || strings.HasPrefix(variable, tokenVariable+"=")
	})
	return script, nil
}

// runScript takes the absolute path of the folder that has the script's socket.
func runScript(ctx context.Context, script volunteer.Script, dir string) error {
	script.Env = append(slices.Clip(script.Env), "SWARMWEAVE_PEER_DIR="+dir, "PYTHONUNBUFFERED=1")
	return script.Run(ctx)
}
