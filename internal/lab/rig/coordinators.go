package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

const coordinatorPatience = time.Minute

// await tries until it succeeds, or a coordinator has had long enough.
func (r *Rig) await(ctx context.Context, what string, try func() error) error {
	var err error
	if wait.Until(ctx, coordinatorPatience, func() bool { err = try(); return err == nil }) {
		return nil
	}
	return cmp.Or(context.Cause(ctx), fmt.Errorf("waited %v for %s (see the logs in %s): %w", coordinatorPatience, what, r.Logs, err))
}

// CoordinatorStatus fails if the coordinator is down, paused or still catching up.
func (r *Rig) CoordinatorStatus(ctx context.Context, host int) (status coordinator.Status, err error) {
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
		var checkpoints []observe.Checkpoint
		if err := errors.Join(r.get(ctx, host, "/receipts", timeout, &receipts), r.get(ctx, host, "/plans", timeout, &plans),
			r.get(ctx, host, coordinator.CheckpointsPath, timeout, &checkpoints)); err != nil {
			return err
		}
		record.WriteLedger(name, receipts, plans)
		for _, c := range checkpoints {
			record.Write(history.Event{Kind: history.LedgerCheckpoint, Name: name, Stage: c.Stage, Step: c.Step, Message: c.Basis})
		}
		return nil
	})
}

func (r *Rig) coordinatorSocket(host int) string {
	return filepath.Join(r.folder(host), coordinator.SocketName)
}

func (r *Rig) get(ctx context.Context, host int, path string, timeout time.Duration, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return local.GetJSON(ctx, r.coordinatorSocket(host), path, answer)
}

// CoordinatorSockets lists where the coordinators answer, when they do.
func (r *Rig) CoordinatorSockets() (sockets []string) {
	for host := range r.Scenario.CoordinatorSites {
		sockets = append(sockets, r.coordinatorSocket(host))
	}
	return sockets
}

// SavedPage returns a coordinator's page as one file, once that shows a step's end or has had the time to.
func (r *Rig) SavedPage(ctx context.Context, host int, step uint64) ([]byte, error) {
	const catchUp, timeout = 3 * time.Second, 15 * time.Second
	wait.Until(ctx, catchUp, func() bool {
		var overview observe.Overview
		if r.get(ctx, host, page.OverviewPath, lookTimeout, &overview) != nil {
			return false
		}
		for _, stage := range overview.Stages {
			if stage.Last == nil || stage.Last.Step < step {
				return false
			}
		}
		return overview.InTouch
	})
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return local.Get(ctx, r.coordinatorSocket(host), page.SavedPath)
}
