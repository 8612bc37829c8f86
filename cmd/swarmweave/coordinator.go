package main

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"syscall"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
)

type coordinatorCommand struct {
	Dir     string `required:"" type:"path" help:"The coordinator's folder: one made by init, or an empty one to join with."`
	Address string `placeholder:"HOST:PORT" help:"Where others reach this coordinator, when it joins. It uses PORT to PORT+2."`
	Join    string `placeholder:"TOKEN" help:"Join a run, with the token from 'invite --coordinator'. Ignored once it has joined."`
	Force   bool   `help:"After an outage, start from a bare majority's disks without waiting for the rest. May lose receipts."`
	Page    string `placeholder:"HOST:PORT" help:"Where to serve the read-only page, /metrics, /healthz and /readyz, or 'off'. The default is PORT+2, on 127.0.0.1."`
}

func (c coordinatorCommand) Run(ctx context.Context, log *slog.Logger) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300) // a collection scans five stacks a volunteer, and commits wait meanwhile
	}
	closePage, err := c.openPage(log)
	if err != nil {
		return err
	}
	defer closePage()
	return coordinator.Run(ctx, ledger.Config{Dir: c.Dir, Address: c.Address, JoinToken: c.Join, Force: c.Force, Log: log, Restart: restart})
}

// restart runs this command again in the same process. It returns only if that fails, as it does on Windows.
func restart() {
	if program, err := os.Executable(); err == nil {
		_ = syscall.Exec(program, append(os.Args, "--force=false"), os.Environ()) // --force is the operator's word for one outage
	}
}
