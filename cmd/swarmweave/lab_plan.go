package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/planning"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

type planCommand struct {
	File   string        `arg:"" optional:"" help:"The scenario whose starting peers to place. Without one, give --links and --values."`
	Links  []string      `placeholder:"4x10/100" help:"Kinds of peer, as COUNTxUP/DOWN or COUNTxBOTH in Mbit/s."`
	Values float64       `help:"The length of a stage's vector, such as 125e6, instead of the scenario's."`
	Stages *int          `help:"The number of stages, instead of the scenario's."`
	Target time.Duration `help:"Say how finely each peer could send in this time, and which least link speed would lose nothing. The default is: the scenario's."`
	// Off by default, as people read text. Turn it on for a script, or for --previous. There is no gain to measure, and no
	// journal entry.
	JSON     bool     `help:"Print the plan as JSON."`
	Previous string   `placeholder:"PLAN.json" help:"Replan from this plan, moving as few peers as pays."`
	Without  []string `placeholder:"PEER" help:"Peers that have left."`
	Seed     *uint64  `help:"Seed of the search, instead of the scenario's."`
}

func (c *planCommand) Run() error {
	s, err := c.scenario()
	if err != nil {
		return err
	}
	problem, err := planning.NewProblem(s, c.Without)
	if err != nil {
		return err
	}
	var previous *planning.Report
	if c.Previous != "" {
		if previous, err = planning.Load(c.Previous); err != nil {
			return err
		}
	}
	report, err := problem.Plan(previous, s.Seed)
	if err != nil {
		return err
	}
	if err := problem.Advise(report, cmp.Or(max(0, c.Target.Seconds()), s.Work.TargetS)); err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	_, err = fmt.Print(report)
	return err
}

func (c *planCommand) scenario() (s *scenario.Scenario, err error) {
	switch {
	case c.File != "" && c.Links == nil:
		s, err = scenario.Load(c.File)
	case c.File == "" && c.Links != nil && c.Values != 0:
		s, err = planning.Sketch(c.Links)
	default:
		err = errors.New("give either a scenario file, or a swarm like this: --values 125e6 --links 4x10/100,12x400")
	}
	if err != nil {
		return nil, err
	}
	if c.Values != 0 {
		s.Work.VectorMB = 4 * c.Values / 1e6
	}
	override(&s.Work.Stages, c.Stages)
	override(&s.Seed, c.Seed)
	return s, s.Validate()
}
