package lab

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/rig"
	"github.com/commonweal/swarmweave/internal/lab/span"
)

// Exec runs a command on each of the scenario's starting peers, in place of the lab's trainers, rounds and faults.
// With swarm, the coordinators and the peers are started first. Without, the command has the links to itself.
func (run Run) Exec(ctx context.Context, command []string, swarm bool) (err error) {
	config, err := run.rigConfig()
	if err != nil {
		return err
	}
	record, err := history.Create(filepath.Join(run.Out, history.FileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()

	d := newDirector(ctx, run, config.Cast, record)
	defer d.stop(nil)
	config.Record, config.NoTrainers = d.observe, true
	if d.own, err = abandonable(ctx, rig.New, config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.own.Close()) }()

	if d.rigs = []span.Obeyer{d.own}; swarm {
		if err := d.gather(); err != nil {
			return err
		}
	}
	err = d.own.Exec(d.ctx, d.cast.JoiningAt(1), command, "LAB_OUT="+run.Out)
	if d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	d.say("done; %.2f%% of the packets were late (above 1%%, times mean nothing)", d.own.LatePercent())
	return err
}
