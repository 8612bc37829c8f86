// Package lab runs a scenario as real processes on an emulated network, and records what the trainers saw.
//
// A director decides when rounds open and whom faults hit. It gives orders to one rig on each machine, and learns
// what happened only from the events of the history. Package check judges that history afterwards.
package lab

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/span"
	"github.com/commonweal/swarmweave/internal/observe/page"
)

// A Run is a scenario and how to run it.
type Run struct {
	Scenario *scenario.Scenario
	// Out is the folder for the scenario as it was run, the history and the logs.
	Out string
	// Product, if set, is the swarmweave whose peers, coordinators and archive run in place of this build's.
	Product string
	// Handicaps are flags for `swarmweave init` that turn off a part of the system for comparison.
	Handicaps []string
	// Limit, if above 0, makes the round that is open after that time the last.
	Limit    time.Duration
	Machines span.Machines
	// Loopback runs without the emulator, under the peers' own limits. It allows no faults.
	Loopback bool
	// IsUnjudged leaves the history to `lab check`.
	IsUnjudged bool
	Progress   io.Writer
	// Window, if set, is turned to the run's coordinators.
	Window *page.Window
}

// Judge carries out the run, checks it and prints its table. It returns an error unless every round committed and no
// promise was broken. Of several machines, only the first gets a report, and an unjudged run gets none.
func (run Run) Judge(ctx context.Context) (*check.Report, error) {
	err := run.record(ctx)
	if run.Machines.Index > 0 || run.IsUnjudged || err != nil && !errors.Is(err, errStuck) {
		return nil, err
	}
	fmt.Fprintf(run.Progress, "\nChecking %s\n\n", filepath.Join(run.Out, history.FileName))
	report, checkErr := Check(ctx, run.Out, 0)
	if checkErr != nil {
		return nil, errors.Join(err, checkErr)
	}
	fmt.Fprint(run.Progress, report.Table())
	return report, errors.Join(err, report.Err())
}

// Check is check.Folder, until ctx ends.
func Check(ctx context.Context, dir string, only uint64) (*check.Report, error) {
	return abandonable(ctx, func(dir string) (*check.Report, error) { return check.Folder(dir, only) }, dir)
}

// record plays this machine's part of the run.
func (run Run) record(ctx context.Context) error {
	switch {
	case run.Machines.Index < 0 || run.Machines.Index >= run.Machines.Count():
		return fmt.Errorf("--host-index must be this machine's place in --hosts, from 0 to %d", run.Machines.Count()-1)
	case run.Machines.Index > 0:
		return run.follow(ctx)
	}
	return run.lead(ctx)
}

func (run Run) follow(ctx context.Context) error {
	config, err := run.rigConfig()
	if err != nil {
		return err
	}
	outbox := span.NewOutbox()
	config.Record = outbox.Record
	own, err := abandonable(ctx, rig.New, config)
	if err != nil {
		return err
	}
	fmt.Fprintf(run.Progress, "Running this machine's share. %s shows the progress and writes the report.\n", run.Machines.Hosts[0])
	return errors.Join(run.Machines.Follow(ctx, run.fingerprint(), own, outbox), own.Close())
}

func (run Run) lead(ctx context.Context) error {
	config, err := run.rigConfig()
	if err != nil {
		return err
	}
	if err := errors.Join(run.forgetVerdict(), run.saveScenario()); err != nil {
		return err
	}
	return run.withDirector(ctx, config, func(d *director) error {
		if run.Window != nil {
			run.Window.Show(d.own.CoordinatorSockets()...)
		}
		remotes, err := run.Machines.Lead(ctx, run.fingerprint())
		for _, remote := range remotes {
			defer remote.Close()
		}
		if err != nil {
			return err
		}
		err = d.direct(remotes)
		if run.Limit > 0 && d.round.step > 0 {
			run.Scenario.SetRounds(int(d.round.step))
			err = errors.Join(err, run.saveScenario())
		}
		return err
	})
}

// withDirector starts the history and this machine's rig, gives use their director, and then takes both down.
func (run Run) withDirector(ctx context.Context, config rig.Config, use func(*director) error) (err error) {
	record, err := history.Create(filepath.Join(run.Out, history.FileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()

	d := newDirector(ctx, run, config.Cast, record)
	defer d.stop(nil)
	config.Record = d.observe
	if d.own, err = abandonable(ctx, rig.New, config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.own.Close()) }()
	d.rigs = []span.Obeyer{d.own}
	return use(d)
}

func (run Run) rigConfig() (rig.Config, error) {
	binary, err := os.Executable()
	if err != nil {
		return rig.Config{}, fmt.Errorf("find this program, to run it as peers: %w", err)
	}
	product, err := exec.LookPath(cmp.Or(run.Product, binary))
	if err != nil {
		return rig.Config{}, fmt.Errorf("--product must name a build of swarmweave: %w", err)
	}
	config := rig.Config{
		Scenario: run.Scenario, Cast: cast.New(run.Scenario, run.Machines.Count()),
		Binary: binary, Product: product, Logs: filepath.Join(run.Out, "logs"),
		Tunnels: run.Machines.Tunnels(), Machine: run.Machines.Index, Loopback: run.Loopback,
	}
	if err := os.MkdirAll(config.Logs, 0o750); err != nil {
		return rig.Config{}, fmt.Errorf("choose another --out: %w", err)
	}
	return config, nil
}

// forgetVerdict keeps an earlier run's from passing for this one's.
func (run Run) forgetVerdict() error {
	return errors.Join(os.RemoveAll(filepath.Join(run.Out, check.ReportName)), os.RemoveAll(filepath.Join(run.Out, PageName)))
}

func (run Run) saveScenario() error {
	return run.Scenario.Save(filepath.Join(run.Out, scenario.FileName))
}

// fingerprint sums up all that the machines of a run must agree on.
func (run Run) fingerprint() string {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode([]any{run.Scenario, run.Machines.Count()}) // a valid scenario has no NaN
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// abandonable lets Ctrl-C through a long call that knows no context. The call then ends with the process.
func abandonable[A, R any](ctx context.Context, call func(A) (*R, error), argument A) (*R, error) {
	var result *R
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call(argument)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
