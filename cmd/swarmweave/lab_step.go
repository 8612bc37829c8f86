package main

import (
	"context"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/stepsim"
)

type labStepCommand struct {
	File  string `arg:"" optional:"" help:"A scenario of the real job, whose peers, sizes and churn are timed. Without one, each seed draws a small run with every kind of fault."`
	Seed  uint64 `default:"1" help:"The first seed."`
	Seeds int    `default:"1" help:"How many seeds to run."`
	// Off by default, as it runs one seed. Turn it on to read a seed that fails. There is no gain to measure (journal/531-searching-the-step.md).
	Verbose bool `short:"v" help:"Print what happens in the first seed."`

	Steps       *int     `group:"With a scenario" help:"How many steps to run, in place of its rounds."`
	Churn       *float64 `group:"With a scenario" help:"The percentage of workers that die in a minute, in place of its own."`
	Goodbyes    float64  `group:"With a scenario" help:"The percentage that say goodbye in a minute."`
	Slowdowns   float64  `group:"With a scenario" help:"The percentage whose trainers become 2 to 20 times slower for 20 s, in a minute."`
	Jams        float64  `group:"With a scenario" help:"The percentage whose uplinks do so, and unknown to the leader."`
	Depth       *int     `group:"With a scenario" help:"How many steps may be open: else 2 with overlap, and 1 without."`
	Notice      float64  `group:"With a scenario" default:"3" help:"The seconds after which a death is noticed."`
	Window      float64  `group:"With a scenario" default:"6" help:"The seconds of microbatches that may be under way."`
	Misjudged   float64  `group:"With a scenario" help:"The share by which the leader may misjudge each worker's rate."`
	Efficiency  float64  `group:"With a scenario" default:"1" help:"The share of each link's rate that the transport gets."`
	LeastUplink float64  `group:"With a scenario" help:"Peers below so many Mbit/s rest."`
	Forgo       float64  `group:"With a scenario" help:"The share of its cells that a stage may commit without, in place of repairing them."`
	WholeTrips  bool     `group:"With a scenario" help:"Have no worker keep parcels, and every stage draw dropout masks."`
}

func (c labStepCommand) Run(ctx context.Context) error {
	setup, err := c.setups()
	if err != nil {
		return err
	}
	var tally stepsim.Tally
	if c.Verbose {
		tally, err = stepsim.Run(setup(c.Seed), os.Stdout)
	} else {
		tally, err = stepsim.Sweep(ctx, c.Seed, c.Seeds, setup)
	}
	if err != nil {
		return fmt.Errorf("%w: add `--seed N -v` to see how", err)
	}
	_, err = fmt.Println(tally)
	return err
}

func (c labStepCommand) setups() (func(seed uint64) stepsim.Setup, error) {
	if c.File == "" {
		return stepsim.Storm, nil
	}
	sc, err := scenario.Load(c.File)
	if err != nil {
		return nil, err
	}
	s, err := stepsim.FromScenario(sc, c.LeastUplink, c.Efficiency)
	if err != nil {
		return nil, err
	}
	if c.Steps != nil {
		s.Steps = *c.Steps
	}
	if c.Depth != nil {
		s.Depth = *c.Depth
	}
	if c.Churn != nil {
		s.Deaths = *c.Churn / 100
	}
	s.Goodbyes, s.Slowdowns, s.Jams = c.Goodbyes/100, c.Slowdowns/100, c.Jams/100
	s.NoticeS, s.WindowS, s.Misjudged, s.Forgo = c.Notice, c.Window, c.Misjudged, c.Forgo
	if c.WholeTrips {
		for i := range s.Machines {
			s.Machines[i].HasMasks, s.Machines[i].KeptBytes = true, 0
		}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	fmt.Printf("%d workers, whose links and trainers need %.2f s a step\n", len(s.Machines), s.FloorS())
	return func(seed uint64) stepsim.Setup {
		seeded := s
		seeded.Seed = seed
		return seeded
	}, nil
}
