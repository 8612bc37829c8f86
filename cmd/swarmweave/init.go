package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type initCommand struct {
	Dir          string         `required:"" type:"path" help:"The first coordinator's folder."`
	Address      string         `required:"" placeholder:"HOST:PORT" help:"Where others reach that coordinator. It uses PORT to PORT+2."`
	Weights      string         `type:"path" help:"A safetensors file of first weights, or a folder of them, such as an export. The default is: the first trainer's."`
	Values       uint64         `help:"The length of a stage's vector, in float32 values, for trainers that give no recipe. The default is: the first trainer's."`
	Coordinators uint32         `help:"How many the run will have: 3 survive a failure. It begins once all of 3, or 4 of 5, have joined. With 1, no other can join. A trial has 1 by default."`
	Trial        bool           `xor:"terms" help:"Let a step, a receipt or an export rest on one machine. This is the default at a loopback address."`
	Production   bool           `xor:"terms" help:"A step needs two disks, an export two computations, and you must give --coordinators. This is the default at any other address."`
	Name         string         `default:"swarmweave" help:"The run's name."`
	Unit         string         `default:"" enum:",tokens,samples" help:"What the trainers' weights count, for status and the page: tokens or samples."`
	Stages       uint32         `default:"1" help:"The number of pipeline stages."`
	GroupMin     uint32         `default:"16" help:"The fewest peers for which a stage forms another group."`
	GroupMax     uint32         `default:"64" help:"The most peers in a group."`
	Deadline     *time.Duration `help:"How long a round waits for a straggler, from its first hand-in. The default is: 2m, or twice the target if that is longer."`
	// Off by default, as it makes averages inexact. Turn it on when the slowest uplinks make a round too long. With 3m, 5 GB
	// among 64 peers took 180 s, where the floor without loss is 4,000 s (journal/77-judging-targets.md). A model of 10M
	// parameters ended with 0.12% more loss; none larger was compared (journal/74-training-at-mixed-precisions.md).
	Target time.Duration `help:"How long a round should take. Each peer then sends as finely as its link allows, from 1 bit a value up. The default is: lose nothing."`
	// Off by default, as it makes averages inexact. Turn it on, at 0.05, to train over home links: a round then moves a tenth
	// of the bytes, and nobody has to guess a target (journal/154-the-shortest-round.md).
	Noise float64 `help:"Make rounds as short as this much error allows, such as 0.05: an average's squared error over its squared norm. The default is: lose nothing."`
	// Equal slices are off by default, as they only give the baseline: weighted ones took 0.54 of their time on volunteers-16.
	// Choose them to compare (journal/15-the-baseline.md).
	Slices string `default:"weighted" enum:"weighted,equal" help:"Whether slices follow throughput (weighted) or not (equal)."`

	// Off by default, as nobody knows a good value before the run. It keeps one member from outweighing the rest. Set it once
	// you know your largest batch. Its gain was not measured (journal/44-safe-defaults.md).
	MaxWeight float64 `group:"Bounds" help:"The largest weight that a member may give its vector. The default leaves out only what is absurd beside the stage's."`
	// Off by default, as nobody knows a good value before the run (journal/44-safe-defaults.md), and it cost about 4% of a
	// short round. It bounds even a member that lies about its norm; what that gains in training was not measured. Set it when
	// you do not trust every volunteer, and know your gradients' norms (journal/24-hostile-members.md).
	MaxNorm float64 `group:"Bounds" help:"The largest Euclidean norm that a member's vector, and so an average, may have. The default leaves out only what is absurd beside the stage's."`

	// Off by default, as it needs trainers that cut the model into stages. Turn it on when the model is too large for one
	// volunteer. Its gain over a run that only averages was not measured (journal/13-the-pipeline.md).
	Microbatches    uint32 `group:"Pipeline" help:"How many go through all stages in each step. With 0 the run only averages."`
	Growth          growth `group:"Pipeline" placeholder:"STEP:COUNT,..." help:"Fewer at first: with 100:8,300:16 there are 8 up to step 100, and then 16 up to step 300."`
	ActivationBytes uint32 `group:"Pipeline" help:"The most that one microbatch sends from one stage to the next, and gets back."`
	UncodedBytes    uint32 `group:"Pipeline" help:"The same without a codec, so that later code may choose a finer one."`
	// Off by default, as trainers must be written for it, and one that gives a recipe turns it on itself. It about halves
	// the real job's step. Set it in a run with --values (journal/159-overlap.md).
	Overlap bool `group:"Pipeline" help:"Run each step's microbatches while the step before is averaged. A recipe can ask for this too."`
	// Equal shares are off by default, as they only give a baseline: weighted ones made pipeline-640 2.25 times as fast, with
	// peers placed by chance. Choose them to compare (journal/14-measuring-the-pipeline.md).
	Sharing string `group:"Pipeline" default:"weighted" enum:"weighted,equal" help:"Whether a peer's microbatches follow its capacity (weighted) or not (equal)."`
	// Off by default, as a step's gradient is then no longer that of one process. At 0.1 it gained 2 to 4 points of goodput among 640
	// simulated workers, and nothing among 32. Set it only to compare (journal/532-what-a-death-costs.md).
	Forgo float32 `hidden:"" group:"Pipeline" help:"The share of its microbatches that a stage may do without if a lost worker had counted them. The default is: repair them all."`
	// Chance is off by default, as its steps took 1.13 times as long on average (0.92 to 1.44, over twenty swarms). Choose it
	// to compare (journal/94-tenure-nat-and-the-crowd.md), or with equal shares, where planning did harm
	// (journal/14-measuring-the-pipeline.md).
	Placement string `group:"Pipeline" default:"planned" enum:"planned,random" help:"Whether peers get their stages by the cost model (planned) or by chance (random)."`

	// Off by default in production: see the flag of `invite`.
	Shared bool `group:"Invite" help:"In production, print an invite for anybody, as a trial does, and not one for your own machines."`
	inviteLimits
	codeKeyFlag
}

type growth []*pb.Pipeline_Phase

// UnmarshalText reads pairs of STEP:COUNT, with commas between them.
func (g *growth) UnmarshalText(text []byte) error {
	var phases growth
	for pair := range strings.SplitSeq(string(text), ",") {
		phase := &pb.Pipeline_Phase{}
		if _, err := fmt.Sscanf(pair+"\n", "%d:%d\n", &phase.LastStep, &phase.Microbatches); err != nil {
			return fmt.Errorf("%q is no STEP:COUNT, such as 100:8", pair)
		}
		phases = append(phases, phase)
	}
	*g = phases
	return nil
}

func (c *initCommand) Run(ctx context.Context) error {
	terms := c.terms()
	if terms == pb.Terms_TERMS_PRODUCTION && c.Coordinators == 0 {
		return cmp.Or(ledger.CheckAddress(c.Address), fmt.Errorf("say how many coordinators this run will have: --coordinators 3 survives the loss of any one. %s "+
			"To accept that, give --coordinators 1. If you only mean to try things out, give --trial", controls.LoneCoordinator))
	}
	deadline := cmp.Or(c.Deadline, new(max(2*time.Minute, 2*c.Target)))
	settings := &pb.Settings{
		Name: c.Name, Unit: c.Unit, Terms: terms, Coordinators: max(1, c.Coordinators), Values: c.Values, Stages: c.Stages, GroupMin: c.GroupMin, GroupMax: c.GroupMax,
		DeadlineMs: inMilliseconds(*deadline), TargetMs: inMilliseconds(c.Target), Noise: c.Noise, EqualSlices: c.Slices == "equal",
		Bounds: &pb.Bounds{Weight: c.MaxWeight, Norm: c.MaxNorm},
		Pipeline: &pb.Pipeline{
			Microbatches: c.Microbatches, Overlap: c.Overlap, ActivationBytes: c.ActivationBytes, UncodedBytes: c.UncodedBytes,
			EqualMicrobatches: c.Sharing == "equal", RandomPlacement: c.Placement == "random", Forgo: c.Forgo, Growth: c.Growth,
		},
	}
	if err := c.create(settings); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Created the run. %s\n%s\nStart it with:\n  swarmweave coordinator --dir %s\n",
		observe.Requirement(settings), observe.DescribeTerms(settings, nil).Text, c.Dir)
	if c.Coordinators > 1 {
		fmt.Fprintf(os.Stderr, "and each other coordinator with the TOKEN from `swarmweave invite --coordinator --dir %s`:\n"+
			"  swarmweave coordinator --dir DIR --address HOST:PORT --join TOKEN\n", c.Dir)
	}
	invite := inviteCommand{Dir: c.Dir, Shared: c.Shared || terms == pb.Terms_TERMS_TRIAL, inviteLimits: c.inviteLimits}
	if invite.Shared {
		fmt.Fprintln(os.Stderr, "Volunteers join with `swarmweave volunteer INVITE`, where INVITE is:")
	} else {
		invite.Person = new("organiser")
		fmt.Fprintf(os.Stderr, "Give each volunteer an invite of their own, from a list of their names:\n  swarmweave invite --dir %s --persons names.txt\n"+
			"Your own machines join as the person %q, with `swarmweave volunteer INVITE`, where INVITE is:\n", c.Dir, *invite.Person)
	}
	return invite.print(ctx)
}

func (c *initCommand) terms() pb.Terms {
	if c.Trial || ledger.IsLoopback(c.Address) && !c.Production {
		return pb.Terms_TERMS_TRIAL
	}
	return pb.Terms_TERMS_PRODUCTION
}

func inMilliseconds(d time.Duration) uint32 {
	return uint32(min(max(0, d.Milliseconds()), math.MaxUint32))
}

// found makes the ledger. In production, or if a file is named, code gets a key of its own.
func (c *initCommand) found(settings *pb.Settings) error {
	if _, err := ledger.ReadAddress(c.Dir); err == nil || settings.Terms != pb.Terms_TERMS_PRODUCTION && c.CodeKey == "" {
		return ledger.Init(c.Dir, c.Address, settings) // which refuses a folder that has a run
	}
	path, err := c.keyPath(c.Dir)
	if err = cmp.Or(err, checkVacant(path)); err != nil {
		return err
	}
	authority := identity.NewAuthority()
	key := authority.CodeKey().Next(nil)
	_ = os.MkdirAll(filepath.Dir(path), 0o700) // Save says what is wrong
	if err := key.Save(path); err != nil {
		return err
	}
	if err := ledger.InitAs(authority, key.Handovers, c.Dir, c.Address, settings); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	announceKey(key, path)
	return nil
}

// create makes the coordinator's folder, with the ledger and any first weights.
func (c *initCommand) create(settings *pb.Settings) error {
	if c.Weights == "" {
		return c.found(settings)
	}
	weights, err := firstweights.Open(c.Weights)
	if err != nil {
		return err
	}
	defer weights.Close()
	if settings.Weights, err = weights.Describe(io.Discard); err != nil {
		return err
	}
	if err := weights.AddDigests(settings.Weights); err != nil {
		return err
	}
	there, err := firstweights.Load(c.Dir, settings.Weights, io.Discard)
	if err == nil {
		there.Close() // it may be the organiser's own, with more in it than a copy would have
		return c.found(settings)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has other weights, or cannot be read: move it, or choose another --dir", filepath.Join(c.Dir, firstweights.FileName))
	}
	if err := c.found(settings); err != nil {
		return err
	}
	if err := weights.Save(c.Dir); err != nil {
		return fmt.Errorf("cannot copy the first weights (%w): free some space, and create the run again with another --dir", err)
	}
	return nil
}
