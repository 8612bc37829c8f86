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
	Links    []string       `placeholder:"4x10/100" help:"Kinds of peer, as COUNTxUP/DOWN or COUNTxBOTH in Mbit/s. Add @80 for a GPU that sustains 80 TFLOP/s and not 40, :12GB for its memory, and :nat if nothing can dial it."`
	Model    string         `xor:"size" placeholder:"1.3B" help:"The number of a transformer's parameters, or its config.json."`
	Sequence planning.Count `default:"2048" help:"With --model: the tokens of one microbatch."`
	Batch    planning.Count `default:"4M" help:"With --model: the tokens of one step."`
	Codec    string         `default:"float32" enum:"float32,bfloat16,int8,compact" help:"With --model: how activations cross between stages."`
	Shorter  *float64       `placeholder:"8" help:"With --model: how many times shorter the vectors are. The default is: whole ones."`
	Boundary planning.Count `placeholder:"128" help:"With --model: the values for a token at a narrow boundary. The default is: the model's width."`
	Tokens   planning.Count `default:"100B" help:"The tokens of the whole run."`
	Noise    *float64       `xor:"loss" help:"The error that a round may have, as for init, instead of the scenario's."`
	Overlap  *bool          `negatable:"" help:"Run microbatches while the last step is averaged, whatever the scenario says."`
	Values   float64        `xor:"size" help:"The length of a stage's vector, such as 125e6, instead of the scenario's."`
	Stages   *int           `help:"The number of stages, instead of the scenario's."`
	Target   time.Duration  `xor:"loss" help:"Plan for rounds of this time. Say how finely each peer could send, and which least link speed would lose nothing. The default is: the scenario's."`
	// Off by default, as people read text. Turn it on for a script, or for --previous. There is no gain to measure, and no
	// journal entry.
	JSON bool `help:"Print the plan as JSON."`
	// Off by default, as it makes a plan for each design, and explains none. Turn it on to choose one (journal/792-plan-compares.md).
	Compare  bool     `xor:"previous" help:"With --model: compare numbers of stages and lengths of vector, unless those are given."`
	Previous string   `xor:"previous" placeholder:"PLAN.json" help:"Replan from this plan, moving as few peers as pays."`
	Without  []string `placeholder:"PEER" help:"Peers that have left."`
	Seed     *uint64  `help:"Seed of the search, instead of the scenario's."`

	scenario *scenario.Scenario
	model    planning.Model
}

func (c *planCommand) Run() error {
	if err := c.load(); err != nil {
		return err
	}
	training := planning.Training{Stages: c.scenario.Work.Stages, Sequence: c.Sequence, Batch: c.Batch, Codec: c.Codec, Overlap: c.scenario.Work.Overlap, Shorter: 1, Boundary: c.Boundary}
	if c.Compare {
		training.Stages, training.Shorter = 0, 0
	}
	override(&training.Stages, c.Stages)
	override(&training.Shorter, c.Shorter)

	var answer fmt.Stringer
	var err error
	if c.Compare {
		answer, err = planning.Compare(c.model, training, c.problem, c.scenario.Seed)
	} else {
		answer, err = c.plan(training)
	}
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(answer)
	}
	_, err = fmt.Print(answer)
	return err
}

func (c *planCommand) load() (err error) {
	switch {
	case c.Noise != nil && !(*c.Noise >= 0 && *c.Noise <= 1):
		err = fmt.Errorf("--noise is %v: give one from 0 to 1, like 0.05", *c.Noise)
	case c.Model == "" && (c.Compare || c.Shorter != nil || c.Boundary > 0):
		err = errors.New("--compare, --shorter and --boundary need --model")
	case c.File != "" && c.Links == nil:
		c.scenario, err = scenario.Load(c.File)
	case c.File == "" && c.Links != nil && (c.Values != 0 || c.Model != ""):
		c.scenario, err = planning.Sketch(c.Links, 0, 0)
	default:
		err = errors.New("give either a scenario file, or a swarm like this: --model 125M --links 4x10/100,12x400")
	}
	if err != nil {
		return err
	}
	if c.Values != 0 {
		c.scenario.Work.VectorMB = 4 * c.Values / 1e6
	}
	override(&c.scenario.Work.Stages, c.Stages)
	override(&c.scenario.Work.Overlap, c.Overlap)
	override(&c.scenario.Seed, c.Seed)
	if c.Model != "" {
		c.model, err = planning.ReadModel(c.Model)
	}
	return err
}

func (c *planCommand) problem(training planning.Training) (*planning.Problem, error) {
	s := *c.scenario
	if c.Model != "" {
		if err := c.model.Train(&s.Work, training); err != nil {
			return nil, err
		}
		if c.Links != nil {
			fitting, err := planning.Sketch(c.Links, training.Stages, c.model.MemoryGB(training))
			if err != nil {
				return nil, err
			}
			s.Entries = fitting.Entries
		}
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	problem, err := planning.NewProblem(&s, c.Without)
	if err != nil {
		return nil, err
	}
	problem.Work.Ring = c.model.Tied && s.Work.Stages > 1
	if c.Target > 0 {
		problem.Work.TargetS, problem.Work.Noise = c.Target.Seconds(), 0
	} else if c.Noise != nil {
		problem.Work.TargetS, problem.Work.Noise = 0, *c.Noise
	}
	return problem, nil
}

func (c *planCommand) plan(training planning.Training) (*planning.Report, error) {
	problem, err := c.problem(training)
	if err != nil {
		return nil, err
	}
	var previous *planning.Report
	if c.Previous != "" {
		if previous, err = planning.Load(c.Previous); err != nil {
			return nil, err
		}
	}
	report, err := problem.Plan(previous, c.scenario.Seed)
	if err != nil {
		return nil, err
	}
	if err := problem.Advise(report, problem.Work.TargetS); err != nil {
		return nil, err
	}
	problem.Foresee(report, c.Tokens)
	report.Parameters = c.model.Parameters
	return report, nil
}
