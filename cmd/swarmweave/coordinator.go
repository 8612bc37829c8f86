package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/ledger"
)

type coordinatorCommand struct {
	Dir     string `required:"" type:"path" help:"The coordinator's folder: one made by init, or an empty one to join with."`
	Address string `placeholder:"HOST:PORT" help:"Where others reach this coordinator, when it joins. It uses PORT to PORT+2."`
	Join    string `placeholder:"TOKEN" help:"Join a run, with the token from 'invite --coordinator'. Ignored once it has joined."`
	// Off by default, as it can lose confirmed receipts. It ends a wait for disks that will not return, which has no other end,
	// so there is no figure for its gain. Give it once, and only when they are gone for good (journal/06-the-ledger.md,
	// journal/bugs/lone-old-disk-carries-on.md).
	Force bool `help:"After an outage, start from a bare majority's disks without waiting for the rest, and give up whatever the peers have seen that they lack. May lose receipts. It holds for one start."`
	// Off by default, as the disks that are waited for may have steps which no witness has. Give it before --force is thought of
	// (journal/690-witnesses-give-back.md). There is no gain to measure.
	Recover bool `help:"After an outage, start from a bare majority's disks as --force does, but give nothing up: 'swarmweave recover' then takes back what the peers have seen. It holds for one start."`
	// Off by default, as an old disk would then decide steps again until a witness returns. It ends a wait that has no other end,
	// so there is no figure for its gain. Give it when you know that no disk was put back (journal/307-words-that-hold-once.md).
	UpToDate  bool    `help:"Say that this folder is the newest, so that it waits for no peer or coordinator that is gone. A peer that has seen more still stops the run. It holds for one start."`
	Page      string  `placeholder:"HOST:PORT" help:"Where to serve the read-only page, /metrics, /healthz and /readyz, or 'off'. The default is PORT+2, on 127.0.0.1, and on Linux has the page for this user and root alone."`
	RelayMbit float32 `default:"200" help:"The most that it passes on between peers that cannot connect directly. With 0 it helps no two peers to connect."`
	// Off, as only the supervisor may turn it on, for its child. A crash of etcd then ends the child alone. The gain was not
	// measured (journal/40-a-ledger-that-rots.md).
	Worker bool `hidden:"" env:"-" help:"Do the work in this process. The coordinator starts its child so."`
	// Off likewise. With it, a worker whose first tick takes up to three minutes gets through that (journal/bugs/a-slow-leader-restarts-for-ever.md).
	Restarted bool `hidden:"" env:"-" help:"The worker before this one has crashed."`
}

func (c coordinatorCommand) Run(ctx context.Context, log *slog.Logger, cli *kong.Context) error {
	if !(c.RelayMbit >= 0 && c.RelayMbit <= 1e6) {
		return errors.New("--relay-mbit must be from 0 to a million")
	}
	asDaemon(log)
	if c.Worker {
		return c.work(ctx, log)
	}
	return c.supervise(ctx, log, cli)
}

// supervise runs this command again as a child, because etcd crashes the process in which it reads a damaged page,
// and a coordinator that is stuck ends its own.
func (c coordinatorCommand) supervise(ctx context.Context, log *slog.Logger, cli *kong.Context) error {
	program, err := os.Executable()
	if err != nil {
		return fmt.Errorf("cannot find this program's file (%w): start it by its full path", err)
	}
	code, err := supervisor.Job{
		Command: func(restarted bool) *exec.Cmd {
			worker := exec.Command(program, append(withoutToken(os.Args[1:], c.Join), "--worker", "--tethered", fmt.Sprint("--restarted=", restarted))...) //nolint:gosec,noctx // ourselves
			worker.Env = append(os.Environ(), tokenVariable+"="+c.Join)
			return worker
		},
		Recoverable: func(report string) bool { return coordinator.ExplainCrash(c.Dir, report, log) },
		Stderr:      cli.Stderr,
	}.Run(ctx)
	if err != nil {
		return fmt.Errorf("cannot start the coordinator's worker (%w): check that %s is still there", err, program)
	}
	if code > supervisor.Signalled && ctx.Err() == nil {
		log.Error("the coordinator's worker was killed; check the machine's memory", "signal", code-supervisor.Signalled)
	}
	if code != 0 {
		cli.Exit(code)
	}
	return nil
}

func (c coordinatorCommand) work(ctx context.Context, log *slog.Logger) error {
	config := ledger.Config{Dir: c.Dir, Address: c.Address, JoinToken: c.Join, MemoryDir: coordinator.MemoryDir, Log: log}
	config.Force, config.Recover, config.UpToDate = c.Force, c.Recover, c.UpToDate
	config.RelayRate, config.HasRestarted = float64(c.RelayMbit)*1e6/8, c.Restarted
	unlock, err := ledger.LockFolder(config)
	if err != nil {
		return err
	}
	defer unlock()
	closePage, err := c.openPage(log)
	if err != nil {
		return err
	}
	defer closePage()
	return coordinator.Run(ctx, config)
}
