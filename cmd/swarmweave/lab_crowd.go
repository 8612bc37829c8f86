package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/lab/crowd"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// labCrowdCommands are the pieces that scripts/benchmarks/crowd puts together on one machine.
type labCrowdCommands struct {
	Join  crowdJoinCommand  `cmd:"" help:"Run volunteers that move no vectors in a new run, and print their record."`
	Watch crowdWatchCommand `cmd:"" help:"Measure one coordinator meanwhile, and print its record."`
	Judge crowdJudgeCommand `cmd:"" help:"Sum up the records."`
}

type crowdJoinCommand struct {
	Invite string `arg:"" help:"An invite that lists all the coordinators."`
	crowd.Script
	Parts int `default:"1" help:"The number of processes that share the volunteers."`
	Part  int `help:"Which of them this is, from 0."`
}

func (c *crowdJoinCommand) Run(ctx context.Context) error {
	invite, err := identity.ParseInvite(c.Invite)
	if err != nil {
		return err
	}
	if c.Part < 0 || c.Part >= c.Parts || c.Parts > c.Volunteers {
		return errors.New("--part must be from 0 to below --parts, and --parts at most --volunteers")
	}
	return printRecord(crowd.Join(ctx, c.Script, invite, c.Part, c.Parts))
}

type crowdWatchCommand struct {
	crowd.Script
	Dir        string `required:"" type:"path" help:"The coordinator's folder."`
	Pid        int    `required:"" help:"The coordinator's process."`
	FatalRound uint64 `help:"Kill it in this round, if it leads."`
}

func (c *crowdWatchCommand) Run(ctx context.Context) error {
	return printRecord(crowd.Watch(ctx, c.Script, c.Pid, c.Dir, c.FatalRound))
}

func printRecord(record crowd.Record, err error) error {
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(record))
}

type crowdJudgeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"What join and watch printed."`
}

func (c *crowdJudgeCommand) Run() error {
	records := make([]crowd.Record, len(c.Files))
	for i, file := range c.Files {
		data, err := os.ReadFile(file)
		if err = errors.Join(err, json.Unmarshal(data, &records[i])); err != nil {
			return fmt.Errorf("%s is no record (%w): see whether its process finished", file, err)
		}
	}
	return crowd.Judge(os.Stdout, records)
}
