package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
)

// No file or variable may give up steps, so these flags have neither.
type rewindCommand struct {
	controlFlags
	To    uint64 `required:"" env:"-" placeholder:"STEP" help:"The step to go on from: one that the command checkpoints lists, or any since the last two of those."`
	Stage *int   `env:"-" help:"Only this stage, in a run whose stages are no pipeline."`
	// Off by default, as it gives up committed steps. There is no gain to measure. Give it once you have read what would go
	// (journal/130-checkpoints-that-the-ledger-names.md).
	Yes bool `env:"-" help:"Give the later steps up. Without this, nothing changes."`
}

func (c rewindCommand) Run(ctx context.Context) error {
	waivers, err := c.askForWaivers(ctx)
	if err != nil {
		return err
	}
	for _, w := range waivers {
		if w.Accepts {
			fmt.Printf("Stage %d's checkpoint of step %d rests on one machine, and the results that would check it are gone. All volunteers would load it.\n", w.Stage, w.ToStep)
		}
		fmt.Printf("Stage %d gives up %s, and goes on from step %d.\n", w.Stage, observe.StepsAfter(w.ToStep, w.LastStep), w.ToStep)
	}
	if !c.Yes {
		fmt.Println("Nothing has changed. To give those steps up, repeat this with --yes.")
		return nil
	}
	fmt.Printf("First a holder reads the files of step %d back.\n", c.To)
	if err := c.awaitOffers(ctx, waivers); err != nil {
		_ = c.withdraw(ctx, waivers) // or else the pins lapse by themselves
		return fmt.Errorf("nothing was given up, as %w", err)
	}
	return c.giveUp(ctx, waivers, c.lastingRefusal(waivers))
}

// An overview trails the ledger by less than this.
const someGlances = 3 * time.Second

// A rewindRefusal is the leader's.
type rewindRefusal struct{ error }

// lastingRefusal reports one only once it has stood for a while, as one may show beside a rollback that is being stored.
func (c rewindCommand) lastingRefusal(waivers []controls.Waiver) func(context.Context) error {
	unrefusedAt := time.Now()
	return func(ctx context.Context) error {
		if _, err := c.answersTo(ctx, waivers); !errors.As(err, new(rewindRefusal)) {
			unrefusedAt = time.Now()
		} else if time.Since(unrefusedAt) > someGlances {
			return err
		}
		return nil
	}
}

var errNoLaterStep = errors.New("there is nothing to give up")

// askForWaivers looks again if it finds no later step, as an overview trails the ledger by a glance.
func (c rewindCommand) askForWaivers(ctx context.Context) ([]controls.Waiver, error) {
	for began := time.Now(); ; time.Sleep(askAgainAfter) {
		all, overview, err := askForCheckpoints(ctx, c.Dir)
		if err != nil {
			return nil, err
		}
		if waivers, err := c.waivers(all, overview); !errors.Is(err, errNoLaterStep) || time.Since(began) > someGlances {
			return waivers, err
		}
	}
}

func (c rewindCommand) waivers(all []observe.Checkpoint, o observe.Overview) (waivers []controls.Waiver, _ error) {
	switch {
	case !o.InTouch:
		return nil, whyOutOfTouch(o)
	case len(o.Checkpoints) == 0:
		return nil, errors.New("the run's trainers save no state, so it has no checkpoints")
	case c.Stage != nil && (*c.Stage < 0 || *c.Stage >= len(o.Stages)):
		return nil, fmt.Errorf("--stage must be from 0 to %d", len(o.Stages)-1)
	case c.Stage != nil && o.Pipelined:
		return nil, errors.New("a pipeline's stages go back together: leave --stage out")
	}
	id := rand.Uint64() | 1
	for stage, shown := range o.Checkpoints {
		last := o.Stages[stage].Step - 1
		i := slices.IndexFunc(all, func(one observe.Checkpoint) bool { return one.Stage == stage && one.Step == c.To })
		switch mayBeHad := slices.Contains(shown.HeldSteps, c.To) || c.To > shown.FloorStep; {
		case c.Stage != nil && stage != *c.Stage:
			continue
		case c.To >= last:
			return nil, fmt.Errorf("stage %d has decided no step after %d, so %w", stage, c.To, errNoLaterStep)
		case i < 0 && !mayBeHad:
			return nil, fmt.Errorf("stage %d has no checkpoint of step %d: choose one that `swarmweave checkpoints` lists, or any step after %d", stage, c.To, shown.FloorStep)
		case !mayBeHad:
			return nil, fmt.Errorf("nobody who answers has stage %d's checkpoint of step %d: start the archive and let it read its disk, or choose one that `swarmweave checkpoints` lists", stage, c.To)
		}
		isUnchecked := i >= 0 && !all[i].Settled && c.To < shown.FloorStep
		waivers = append(waivers, controls.Waiver{ID: id, Stage: uint32(stage), ToStep: c.To, LastStep: last, Rewinds: true, Accepts: isUnchecked})
	}
	return waivers, nil
}

// awaitOffers has the way back proved, and names each stage's offer in its waiver. It waits for as long as a holder reads.
func (c rewindCommand) awaitOffers(ctx context.Context, waivers []controls.Waiver) error {
	if err := c.post(ctx, waivers); err != nil {
		return fmt.Errorf("the coordinator did not take the request (%w)", err)
	}
	for heardAt := time.Now(); time.Since(heardAt) < askPatience; time.Sleep(askAgainAfter) {
		answers, err := c.answersTo(ctx, waivers)
		if err != nil {
			return err
		}
		if len(answers) < len(waivers) {
			continue
		}
		if heardAt = time.Now(); !slices.ContainsFunc(answers, func(r observe.Rewind) bool { return r.OfferedAtMs == 0 }) {
			for i := range waivers {
				waivers[i].StalledAtMs = answers[i].OfferedAtMs
			}
			return nil
		}
	}
	return errors.New("no leader has taken the request up, or another command has withdrawn it: see `swarmweave status`, and repeat this")
}

// answersTo returns the leader's, for those waivers that it has heard of.
func (c rewindCommand) answersTo(ctx context.Context, waivers []controls.Waiver) (answers []observe.Rewind, _ error) {
	var o observe.Overview
	if err := askCoordinator(ctx, c.Dir, page.OverviewPath, &o); err != nil || !o.InTouch {
		return nil, err
	}
	for _, w := range waivers {
		if int(w.Stage) >= len(o.Checkpoints) {
			continue
		}
		switch answer := o.Checkpoints[w.Stage].Rewind; {
		case answer == nil || answer.ID != w.ID:
		case answer.Refusal != "":
			return nil, rewindRefusal{errors.New(answer.Refusal)}
		default:
			answers = append(answers, *answer)
		}
	}
	return answers, nil
}
