package lab

import (
	"context"
)

// Exec runs a command on each of the scenario's starting peers, in place of the lab's trainers, rounds and faults.
// With swarm, the coordinators and the peers are started first. Without, the command has the links to itself.
func (run Run) Exec(ctx context.Context, command []string, swarm bool) error {
	config, err := run.rigConfig()
	if err != nil {
		return err
	}
	config.NoTrainers = true
	return run.withDirector(ctx, config, func(d *director) error {
		if swarm {
			if err := d.gather(); err != nil {
				return err
			}
		}
		err := d.own.Exec(d.ctx, d.cast.JoiningAt(1), command, "LAB_OUT="+run.Out)
		d.say("done; %.2f%% of the packets were late (above 1%%, times mean nothing)", d.own.Lateness().Percent())
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		return err
	})
}
