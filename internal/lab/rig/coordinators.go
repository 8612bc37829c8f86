package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/local"
	"github.com/commonweal/swarmweave/trainer"
)

// CoordinatorStatus is what a coordinator that has caught up says of itself.
type CoordinatorStatus struct {
	Leading bool `json:"leading"`
	Voters  int  `json:"voters"`
	Peers   int  `json:"peers"`
}

// Found creates the run as an operator would: init, then the coordinators. It returns the peers' invite.
// Only the rig of machine 0 has coordinators.
func (r *Rig) Found(ctx context.Context, slices string, handicaps []string) (invite string, err error) {
	work, coordinators := r.Scenario.Work, len(r.Scenario.CoordinatorSites)
	if _, err := r.output(append([]string{"init", "--dir", r.folder(0), "--address", r.network.coordinatorAddress(0),
		"--coordinators", fmt.Sprint(coordinators),
		"--name=" + r.Scenario.Name, "--values", fmt.Sprint(work.Values()), "--stages", fmt.Sprint(work.Stages),
		"--group-min", fmt.Sprint(work.GroupSize[0]), "--group-max", fmt.Sprint(work.GroupSize[1]),
		"--deadline", scenario.Seconds(work.DeadlineS).String(), "--slices", slices, "--codec", string(work.Codec),
		"--microbatches", fmt.Sprint(work.Microbatches), "--activation-bytes", fmt.Sprint(work.ActivationBytes())}, handicaps...)...); err != nil {
		return "", err
	}
	if err := r.renewToken(); err != nil {
		return "", err
	}
	for host := range coordinators {
		if err := r.start(host); err != nil {
			return "", err
		}
	}
	for host := range coordinators {
		if err := r.await(ctx, r.Cast[host].Name+" to vote", func() error { return r.voting(ctx, host, coordinators) }); err != nil {
			return "", err
		}
		r.tell(history.Event{Kind: history.Ready, Name: r.Cast[host].Name})
	}
	if err := r.await(ctx, "an invite", func() (err error) {
		invite, err = r.inviteToAll(coordinators)
		return err
	}); err != nil {
		return "", err
	}
	return invite, r.renewToken() // one that loses its disk must know where the others are
}

func (r *Rig) voting(ctx context.Context, host, coordinators int) error {
	status, err := r.CoordinatorStatus(ctx, host)
	if err == nil && status.Voters < coordinators {
		return fmt.Errorf("it counts %d voters, not %d", status.Voters, coordinators)
	}
	return err
}

func (r *Rig) inviteToAll(coordinators int) (string, error) {
	text, err := r.output("invite", "--dir", r.folder(0))
	if err != nil {
		return "", err
	}
	invite, err := identity.ParseInvite(text)
	if err == nil && len(invite.Coordinators) < coordinators {
		return "", fmt.Errorf("it lists %d of the %d coordinators", len(invite.Coordinators), coordinators)
	}
	return text, err
}

func (r *Rig) renewToken() error {
	token, err := r.output("invite", "--dir", r.folder(0), "--coordinator")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.token = token
	return err
}

// output runs a short command on the first coordinator's host.
func (r *Rig) output(arguments ...string) (string, error) {
	var out, problems strings.Builder
	cmd := r.command(arguments...)
	cmd.Stdout, cmd.Stderr = &out, &problems
	err := r.network.Start(0, cmd)
	if err == nil {
		defer r.sweeper.Watch(cmd.Process.Pid)()
		err = cmd.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("swarmweave %s: %w: %s", arguments[0], err, strings.TrimSpace(problems.String()))
	}
	return strings.TrimSpace(out.String()), nil
}

const coordinatorPatience = time.Minute

// await tries until it succeeds, or a coordinator has had long enough.
func (r *Rig) await(ctx context.Context, what string, try func() error) error {
	var err error
	if Poll(ctx, coordinatorPatience, func() bool { err = try(); return err == nil }) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("waited %v for %s (see the logs in %s): %w", coordinatorPatience, what, r.Logs, err))
}

// CoordinatorStatus fails if the coordinator is down, paused or still catching up.
func (r *Rig) CoordinatorStatus(ctx context.Context, host int) (status CoordinatorStatus, err error) {
	err = r.get(ctx, host, "/status", lookTimeout, &status)
	return status, err
}

// HasPlanAfter reports whether a coordinator answers, and holds a plan that begins after a step.
func (r *Rig) HasPlanAfter(ctx context.Context, host int, step uint64) bool {
	var plans []trainer.Plan
	return r.get(ctx, host, "/plans", lookTimeout, &plans) == nil && len(plans) > 0 && plans[len(plans)-1].FirstStep > step
}

// RecordLedger waits for a coordinator to come up, and records all that it holds.
func (r *Rig) RecordLedger(ctx context.Context, host int, record *history.Writer) error {
	const timeout = 15 * time.Second
	name := r.Cast[host].Name
	return r.await(ctx, "the ledger of "+name, func() error {
		var receipts []trainer.Receipt
		var plans []trainer.Plan
		err := errors.Join(r.get(ctx, host, "/receipts", timeout, &receipts), r.get(ctx, host, "/plans", timeout, &plans))
		if err == nil {
			record.WriteLedger(name, receipts, plans)
		}
		return err
	})
}

func (r *Rig) coordinatorSocket(host int) string {
	return filepath.Join(r.folder(host), "coordinator.sock")
}

func (r *Rig) get(ctx context.Context, host int, path string, timeout time.Duration, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return local.GetJSON(ctx, r.coordinatorSocket(host), path, answer)
}
