package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"time"

	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/storage/archivestore"
)

type scheduleFlags struct {
	// Off by default, as the exports take a model's room each. Set it to see a held-out loss, or to publish the model as it
	// learns. It gains no speed (journal/220-the-model-comes-out.md).
	ExportEvery time.Duration `group:"Exports" help:"Export the newest checkpoint's model this often, such as 6h, if there is a new one. The default is: never."`
	ExportTo    string        `group:"Exports" type:"path" placeholder:"DIR" help:"Where each gets a folder. The default is: exports, in the archive's folder."`
	KeepExports int           `group:"Exports" default:"3" help:"How many of those folders stay."`
	Evaluate    string        `group:"Exports" placeholder:"COMMAND" help:"A shell command that writes evaluation.json, with a loss, into the folder $SWARMWEAVE_EXPORT."`
	Publish     string        `group:"Exports" placeholder:"COMMAND" help:"A shell command that then publishes $SWARMWEAVE_EXPORT. It is tried again if it fails."`
}

// exporter is nil without a schedule.
func (f scheduleFlags) exporter(dir string, log *slog.Logger, output io.Writer) (e *exporter.Exporter, err error) {
	switch {
	case f.KeepExports < 1:
		err = errors.New("--keep-exports must be 1 or more")
	case f.ExportEvery > 0:
		e = &exporter.Exporter{
			Store: archivestore.Store{Dir: dir}, Ledger: ledgerOf(dir), To: cmp.Or(f.ExportTo, filepath.Join(dir, "exports")), Every: f.ExportEvery, Keep: f.KeepExports,
			Evaluate: inShell(f.Evaluate, output), Publish: inShell(f.Publish, output), Log: log,
		}
	case f != scheduleFlags{KeepExports: f.KeepExports}:
		err = errors.New("say how often to export, such as: --export-every 6h")
	}
	return e, err
}

// inShell passes the folder in a variable, so that no character of its name is taken for a part of the command.
func inShell(line string, output io.Writer) exporter.Command {
	if line == "" {
		return nil
	}
	command := []string{"/bin/sh", "-c", line}
	if runtime.GOOS == "windows" {
		command = []string{"powershell", "-NoProfile", "-Command", line}
	}
	return func(ctx context.Context, export string) error {
		script, err := scriptOf(command, output)
		if err != nil {
			return err
		}
		script.Env = append(script.Env, "SWARMWEAVE_EXPORT="+export)
		ctx, cancel := context.WithTimeoutCause(ctx, 24*time.Hour, errors.New("the command has taken a day")) // or the last export would never be published
		defer cancel()
		err = script.Run(ctx)
		return cmp.Or(context.Cause(ctx), err)
	}
}
