package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

type controlFlags struct {
	Dir string `required:"" type:"path" help:"The folder of any running coordinator."`
}

// pauseFlags take a volunteer's folder too.
type pauseFlags struct {
	Dir string `default:"swarmweave-peer" type:"path" help:"A volunteer's folder, for that machine; or any running coordinator's, for the whole run."`
}

type pauseCommand struct{ pauseFlags }

func (c pauseCommand) Run(ctx context.Context) error {
	if isPeers(c.Dir) {
		return pauseVolunteer(ctx, c.Dir, true)
	}
	return controlFlags(c.pauseFlags).change(ctx, controls.Change{State: pb.Controls_STATE_PAUSED.Enum()}, "The run pauses before")
}

type resumeCommand struct{ pauseFlags }

func (c resumeCommand) Run(ctx context.Context) error {
	if isPeers(c.Dir) {
		return pauseVolunteer(ctx, c.Dir, false)
	}
	return controlFlags(c.pauseFlags).change(ctx, controls.Change{State: pb.Controls_STATE_RUNNING.Enum()}, "The run goes on with")
}

type stopCommand struct{ controlFlags }

func (c stopCommand) Run(ctx context.Context) error {
	return c.change(ctx, controls.Change{State: pb.Controls_STATE_STOPPED.Enum()}, "The run ends before")
}

// A file or a variable that was meant for init must not change a run, so these flags have neither.
type setCommand struct {
	controlFlags
	Deadline           *time.Duration `env:"-" help:"How long a round waits for a straggler, from its first hand-in."`
	LearningRateFactor *float64       `env:"-" placeholder:"FACTOR" help:"Multiplies the learning rate that the recipe and its scheduler give. 1 undoes it."`
	Guard              *string        `env:"-" enum:"on,off" placeholder:"on|off" help:"Whether wild gradients are left out, and their peers are suspended. Off lifts every suspension."`
	Microbatches       *uint32        `env:"-" help:"How many go through all stages in each step."`
	Noise              *float64       `env:"-" placeholder:"SHARE" help:"As for init, in a run that was created with --noise or --target."`
	Target             *time.Duration `env:"-" help:"Likewise."`
	RecipeFrom         *string        `env:"-" placeholder:"PEER" help:"Begin a new edition, with the settings of the next script that is started at this peer. For published code, use publish."`
	Edition            *uint64        `env:"-" placeholder:"NUMBER" help:"Go on with the code and the recipe of an earlier edition, or call off the one that is coming."`
	LeastVersion       *string        `env:"-" placeholder:"VERSION" help:"Peers of an older release of swarmweave end, and say so."`
	Production         bool           `env:"-" help:"End a trial, or an earlier release's terms: a step then needs two disks, an export two computations, and code a key of its own."`
	// This one has, as init's settings often name it. It only confirms a number, and counts only with --production.
	Coordinators *uint32 `placeholder:"1" help:"With --production, in a run that has one: accept that receipts rest on its machine."`
	codeKeyFlag
}

func (c setCommand) Run(ctx context.Context, cli *kong.Context) error {
	change := controls.Change{
		Deadline: c.Deadline, LearningRateFactor: c.LearningRateFactor, Microbatches: c.Microbatches, Noise: c.Noise, Target: c.Target,
		BackTo: c.Edition, LeastVersion: c.LeastVersion,
	}
	if c.Production || slices.ContainsFunc(cli.Path, func(given *kong.Path) bool { return given.Flag != nil && given.Flag.Name == "coordinators" }) {
		change.Coordinators = c.Coordinators
	}
	if c.Production {
		change.Terms = pb.Terms_TERMS_PRODUCTION.Enum()
	}
	if c.RecipeFrom != nil {
		change.Edition = &controls.Edition{RecipeFrom: *c.RecipeFrom}
	}
	if c.Guard != nil {
		change.Unguarded = new(*c.Guard == "off")
	}
	if err := c.change(ctx, change, "That holds from"); err != nil || !c.Production {
		return err
	}
	if err := c.moveKeyOut(ctx); err != nil {
		return fmt.Errorf("the run is in production, but its coordinators can still sign code (%w): run `swarmweave rekey`", err)
	}
	return nil
}

// moveKeyOut does nothing if the run has a key for its code.
func (c setCommand) moveKeyOut(ctx context.Context) error {
	var handovers identity.Handovers
	if err := askCoordinator(ctx, c.Dir, coordinator.HandoversPath, &handovers); err != nil || len(handovers) > 0 {
		return err
	}
	return rekeyCommand{controlFlags: c.controlFlags, codeKeyFlag: c.codeKeyFlag}.Run(ctx)
}

// change prints its effect, and the step at which that begins.
func (f controlFlags) change(ctx context.Context, change controls.Change, effect string) error {
	if err := change.Check(); err != nil {
		return err
	}
	if _, err := ledger.ReadAddress(f.Dir); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var fromStep uint64
	if err := local.PostJSON(ctx, filepath.Join(f.Dir, coordinator.SocketName), coordinator.ControlsPath, change, &fromStep); err != nil {
		return err
	}
	if fromStep == 0 {
		fmt.Println(effect, "the next step, once a volunteer is there.")
		return nil
	}
	fmt.Printf("%s step %d.\n", effect, fromStep)
	return nil
}
