package main

import (
	"context"
	"os"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

type labExecCommand struct {
	File    string   `arg:"" help:"The scenario. Its rounds and faults are not played."`
	Command []string `arg:"" help:"After --: the command. It gets RANK, WORLD_SIZE, MASTER_ADDR, MASTER_PORT, LAB_NAME, LAB_ADDRESS, LAB_WEIGHT, LAB_COMPUTE, LAB_UP_MBIT, LAB_PEER_DIR and LAB_OUT."`
	Out     string   `required:"" type:"path" placeholder:"DIR" help:"Where to write the logs. The command may write there too."`
	// Off by default, as a rival needs the links alone. Turn it on when the command is a trainer of ours. There is no gain to
	// measure (journal/21-against-gloo.md).
	Swarm bool `help:"Start the scenario's coordinators and peers first, so that the command can be their trainer."`
	// Off by default, as it makes the scenario kinder than it is. Turn it on for a rival that cannot pass NAT. Its gain was not
	// measured (journal/21-against-gloo.md).
	NoNAT bool `name:"no-nat" help:"Make every peer reachable, for a command that cannot run otherwise."`
}

func (c labExecCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.File)
	if err != nil {
		return err
	}
	for i := range s.Entries {
		if c.NoNAT {
			s.Entries[i].Reachable, s.Entries[i].NAT = true, ""
		}
	}
	if err := wan.Enter(); err != nil {
		return err
	}
	return lab.Run{Scenario: s, Out: c.Out, Progress: os.Stdout}.Exec(ctx, c.Command, c.Swarm)
}
