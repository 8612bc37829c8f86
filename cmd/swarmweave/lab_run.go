package main

import (
	"context"
	"os"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/span"
	"github.com/commonweal/swarmweave/internal/lab/sweep"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

type labRunCommand struct {
	File string `arg:"" help:"The scenario."`
	Out  string `required:"" placeholder:"DIR" help:"Where to write the history, the logs and the report. The processes' disks go under TMPDIR."`
	// Equal slices are off by default, and only for comparison: see init's flag, and journal/15-the-baseline.md.
	Slices string `enum:"weighted,equal" default:"weighted" help:"weighted, or equal for the unweighted butterfly."`

	// Chance and equal shares are off by default, and only for comparison: see init's flags, and
	// journal/14-measuring-the-pipeline.md.
	Placement    string `group:"For comparison" enum:"planned,random" default:"planned" help:"planned, or random to place the peers by chance."`
	Microbatches string `group:"For comparison" enum:"weighted,equal" default:"weighted" help:"weighted, or equal to give all peers of a stage as many."`
	Product      string `group:"For comparison" placeholder:"FILE" help:"Run the peers, coordinators and archive of another build of swarmweave, with this one's trainers and judge."`

	Scale       *float64 `group:"Instead of the scenario's" help:"How many times as large the true sizes and rates are. Only slow_share depends on it."`
	Seed        *uint64  `group:"Instead of the scenario's" help:"The seed."`
	MTU         *int     `group:"Instead of the scenario's" help:"The largest packet, in bytes."`
	LossPercent *float64 `group:"Instead of the scenario's" help:"The loss on every path, each way."`
	TargetS     *float64 `group:"Instead of the scenario's" name:"target-s" help:"How long a round should take, in seconds. 0: lose nothing."`
	Churn       *float64 `group:"Instead of the scenario's" placeholder:"PERCENT" help:"How many peers in a hundred die each minute."`
	// Off unless the scenario says otherwise: see NoBarrier there, and journal/45-judging-the-hard-end.md.
	NoBarrier       *bool           `group:"Instead of the scenario's" help:"Each trainer hands in pause_s after its own result, without waiting for the others."`
	StateMB         *float64        `group:"Instead of the scenario's" name:"state-mb" help:"The size of a stage's state. 0: none."`
	Noise           *float64        `group:"Instead of the scenario's" help:"The most error that a round may have. 0: no limit."`
	Overlap         *bool           `group:"Instead of the scenario's" help:"A step's microbatches may run while the last step is averaged."`
	Depth           *int            `group:"Instead of the scenario's" help:"How many steps may then be open: 2 or 3."`
	ActivationCodec *scenario.Codec `group:"Instead of the scenario's" xor:"activations" placeholder:"float32" help:"Send activation_values uncoded."`
	ActivationMB    *float64        `group:"Instead of the scenario's" xor:"activations" name:"activation-mb" help:"Send so many plain bytes for a microbatch, in place of activation_values."`
	Rounds          *int            `group:"Instead of the scenario's" help:"The number of rounds. Later faults and joins are left out."`

	Hosts     []string `group:"On several machines" help:"The machines. Start the same command on each; the first writes the report."`
	HostIndex int      `group:"On several machines" help:"This machine's place in --hosts, from 0."`
	HostsPort int      `group:"On several machines" default:"7600" help:"The first of the ports that they use: one, and one more for each machine."`
	// Off by default, as the run then proves nothing. Set it to free rented machines: a step of the real job at true size
	// takes the judge minutes of a core (journal/760-a-cheaper-lab.md).
	Unjudged bool `group:"On several machines" help:"End with the history. Judge it later, on any machine, with 'swarmweave lab check'."`
}

func (c labRunCommand) Run(ctx context.Context) error {
	s, err := scenario.Load(c.File)
	if err != nil {
		return err
	}
	override(&s.Seed, c.Seed)
	override(&s.Scale, c.Scale)
	override(&s.Network.MTU, c.MTU)
	override(&s.Network.LossPercent, c.LossPercent)
	override(&s.Work.TargetS, c.TargetS)
	override(&s.Churn.PercentPerMinute, c.Churn)
	override(&s.Work.NoBarrier, c.NoBarrier)
	override(&s.Work.StateMB, c.StateMB)
	override(&s.Work.Noise, c.Noise)
	override(&s.Work.Overlap, c.Overlap)
	override(&s.Work.Depth, c.Depth)
	override(&s.Work.ActivationCodec, c.ActivationCodec)
	if c.ActivationMB != nil {
		s.Work.ActivationMB, s.Work.ActivationValues = *c.ActivationMB, 0
	}
	if c.Rounds != nil {
		s.SetRounds(*c.Rounds)
	}
	return runLab(ctx, lab.Run{
		Scenario: s, Out: c.Out, Product: c.Product, IsUnjudged: c.Unjudged,
		Handicaps: []string{"--slices", c.Slices, "--placement", c.Placement, "--sharing", c.Microbatches},
		Machines:  span.Machines{Hosts: c.Hosts, Index: c.HostIndex, Port: c.HostsPort},
	})
}

func override[T any](value, flag *T) {
	if flag != nil {
		*value = *flag
	}
}

func runLab(ctx context.Context, run lab.Run) error {
	if err := run.Scenario.Validate(); err != nil {
		return err
	}
	if err := wan.Enter(); err != nil {
		return err
	}
	run.Progress = os.Stdout
	if run.Machines.Index == 0 {
		var err error
		if run.Window, err = lab.OpenWindow(run.Progress); err != nil {
			return err
		}
		defer run.Window.Close()
	}
	_, err := run.Judge(ctx)
	return err
}

type labSweepCommand struct{}

func (labSweepCommand) Run() error { return sweep.Serve(os.Stdin, os.Stdout) }
