package stepsim

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Each of these has one volunteer that is bad for good, and of whom the conductor knows nothing. The times are simulated.

// evenCrew has three stages of four like workers, whose calm step takes some 6 s. Slots 4 to 7 are the middle stage.
func evenCrew(depth int) Setup {
	s := Setup{
		Rules: Rules{step.Shape{Stages: 3, Microbatches: 200}, step.Config{Depth: depth, Patience: time.Minute}},
		Seed:  1, Steps: 23, OneWayS: [][]float64{{0.02}}, ActivationValues: 2e5, VectorValues: 1e6, StateBits: 2e9, NoticeS: 3, RetryS: 10, WindowS: 2,
	}
	for slot := range 12 {
		s.Machines = append(s.Machines, Machine{Config: worker.Config{KeptBytes: math.MaxInt32}, Stage: slot / 4, GPUs: 1, Up: 2e7, Down: 1e8, ComputeS: 0.1})
	}
	return s
}

func playScript(t *testing.T, setup Setup, script func(w *world)) Tally {
	t.Helper()
	w := newWorld(setup, nil)
	w.after(0, func() { script(w) })
	tally, err := w.play()
	testkit.Check(t, err)
	return tally
}

func TestOneBadVolunteerCostsLittleMoreThanItsShare(t *testing.T) {
	t.Parallel()
	always := func(mishap worker.Result) func(w *world) {
		return func(w *world) { w.slots[5].mishap, w.slots[5].mishaps = mishap, math.MaxInt }
	}
	calms := map[int]Tally{1: testkit.Must(Run(evenCrew(1), nil)), 2: testkit.Must(Run(evenCrew(2), nil))}
	for name, c := range map[string]struct {
		script func(w *world)
		most   float64 // times the calm step. Without the volunteer it would be 1.33.
	}{
		"a trainer 4 times slower":             {func(w *world) { w.slots[5].slowness = 4 }, 1.6},
		"a trainer 100 times slower":           {func(w *world) { w.slots[5].slowness = 100 }, 2},
		"an uplink 4 times slower":             {func(w *world) { w.slots[5].jam = 4 }, 1.6},
		"an uplink 10 times slower":            {func(w *world) { w.slots[5].jam = 10 }, 2},
		"a slow uplink, asked again and again": {func(w *world) { w.slots[5].jam, w.RetryS = 10, 0.2 }, 2},
		"out of memory":                        {always(worker.Result{IsLeftOut: true}), 2},
		"sends only NaNs":                      {always(worker.Result{Data: poison}), 2},
		"cut off from a neighbour":             {func(w *world) { w.slots[5].cutFrom, w.slots[5].cutUntil = 1, math.Inf(1) }, 2},
		"a break with an open sum":             {func(w *world) { w.after(33, func() { w.slots[5].breakFrom, w.slots[5].breakUntil = w.now, 1e4 }) }, 1.6},
	} {
		for depth, calm := range calms {
			tally := playScript(t, evenCrew(depth), c.script)
			times := tally.Seconds / calm.Seconds
			t.Logf("%s, depth %d: %.2f times the calm step of %.1f s, and %.1f s at most", name, depth, times, calm.Seconds/float64(calm.Steps), tally.LongestGapS)
			if tally.Commits != calm.Commits || tally.Microbatches != calm.Microbatches || times > c.most {
				t.Errorf("%s, depth %d: %v", name, depth, tally)
			}
		}
	}
}

func TestAStageWhoseTrainersAllPauseIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, lagS := range []float64{0, 0.05, 0.1, 0.3, 1} {
		tally := playScript(t, evenCrew(2), func(w *world) {
			for i, n := range w.slots[4:8] {
				w.after(31+float64(i)*lagS, func() { w.takeBreak(n, 0.5) })
			}
		})
		if len(tally.Aborts) > 0 || tally.LongestGapS < 15 {
			t.Errorf("with a lag of %v s: %v", lagS, tally)
		}
	}
}
