package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/planning"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

type planCommand struct {
	File     string         `arg:"" optional:"" help:"The scenario whose starting peers to place. Without one, give --links, and --model or --values."`
	Links    []string       `placeholder:"4x10/100" help:"Kinds of peer, as COUNTxUP/DOWN or COUNTxBOTH in Mbit/s. Add @80 for a GPU that sustains 80 TFLOP/s and not 40, and :nat if nothing can dial it."`
	Model    string         `xor:"size" placeholder:"1.3B" help:"The number of a transformer's parameters, or its config.json."`
	Sequence planning.Count `default:"2048" help:"With --model: the tokens of one microbatch."`
	Batch    planning.Count `default:"4M" help:"With --model: the tokens of one step."`
	Codec    string         `default:"float32" enum:"float32,bfloat16,int8,compact" help:"With --model: how activations cross between stages."`
	Tokens   planning.Count `default:"100B" help:"The tokens of the whole run."`
	Noise    *float64       `xor:"loss" help:"The error that a round may have, as for init, instead of the scenario's."`
	Overlap  *bool          `negatable:"" help:"Run microbatches while the last step is averaged, whatever the scenario says."`
	Values   float64        `xor:"size" help:"The length of a stage's vector, such as 125e6, instead of the scenario's."`
	Stages   *int           `help:"The number of stages, instead of the scenario's."`
	Target   time.Duration  `xor:"loss" help:"Plan for rounds of this time. Say how finely each peer could send, and which least link speed would lose nothing. The default is: the scenario's."`
	// Off by default, as people read text. Turn it on for a script, or for --previous. There is no gain to measure, and no
	// journal entry.
	JSON     bool     `help:"Print the plan as JSON."`
	Previous string   `placeholder:"PLAN.json" help:"Replan from this plan, moving as few peers as pays."`
	Without  []string `placeholder:"PEER" help:"Peers that have left."`
	Seed     *uint64  `help:"Seed of the search, instead of the scenario's."`
}

func (c *planCommand) Run() error {
	s, model, err := c.scenario()
	if err != nil {
		return err
	}
	problem, err := planning.NewProblem(s, c.Without)
	if err != nil {
		return err
	}
	problem.Work.Ring = model.Tied && s.Work.Stages > 1
	if c.Target > 0 {
		problem.Work.TargetS, problem.Work.Noise = c.Target.Seconds(), 0
	} else if c.Noise != nil {
		problem.Work.TargetS, problem.Work.Noise = 0, *c.Noise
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
	if err := problem.Advise(report, problem.Work.TargetS); err != nil {
		return err
	}
	problem.Foresee(report, c.Tokens)
	report.Parameters = model.Parameters
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	_, err = fmt.Print(report)
	return err
}

func (c *planCommand) scenario() (s *scenario.Scenario, model planning.Model, err error) {
	switch {
	case c.Noise != nil && !(*c.Noise >= 0 && *c.Noise <= 1):
		err = fmt.Errorf("--noise is %v: give one from 0 to 1, like 0.05", *c.Noise)
	case c.File != "" && c.Links == nil:
		s, err = scenario.Load(c.File)
	case c.File == "" && c.Links != nil && (c.Values != 0 || c.Model != ""):
		s, err = planning.Sketch(c.Links)
	default:
		err = errors.New("give either a scenario file, or a swarm like this: --model 125M --links 4x10/100,12x400")
	}
	if err != nil {
		return nil, model, err
	}
	if c.Values != 0 {
		s.Work.VectorMB = 4 * c.Values / 1e6
	}
	override(&s.Work.Stages, c.Stages)
	override(&s.Seed, c.Seed)
	if override(&s.Work.Overlap, c.Overlap); c.Model != "" {
		if model, err = planning.ReadModel(c.Model); err == nil {
			err = model.Train(&s.Work, c.Sequence, c.Batch, c.Codec)
		}
	}
	if err != nil {
		return nil, model, err
	}
	return s, model, s.Validate()
}
