package stepsim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The crews here are not even, so a bad volunteer's mates depend on the same neighbours as it does, or wait long with no fault.

func asItIs(*Setup) {}

func oneIsFast(s *Setup) { s.Machines[5].ComputeS, s.Machines[5].Up = 0.02, 1e8 }

// oneFeeder leaves the first stage one fast worker, as the real job nearly does. The slots keep their numbers.
func oneFeeder(s *Setup) {
	s.Machines[0].ComputeS, s.Machines[0].Up = 0.02, 1e8
	for i := 1; i < 4; i++ {
		s.Machines[i].Stage = 2
	}
}

func TestUnevenCrewsLoseNoStepAndNoMicrobatch(t *testing.T) {
	t.Parallel()
	always := func(mishap worker.Result, slots ...int) func(w *world) {
		return func(w *world) {
			for _, slot := range slots {
				w.slots[slot].mishap, w.slots[slot].mishaps = mishap, math.MaxInt
			}
		}
	}
	longBreak := func(w *world) { w.after(33, func() { w.slots[5].breakFrom, w.slots[5].breakUntil = w.now, 1e4 }) }
	for name, c := range map[string]struct {
		crew   func(*Setup)
		script func(w *world)
	}{
		"one feeder, a trainer 100 times slower":  {oneFeeder, func(w *world) { w.slots[5].slowness = 100 }},
		"one feeder, a trainer 10 times slower":   {oneFeeder, func(w *world) { w.slots[5].slowness = 10 }},
		"one feeder, an uplink 10 times slower":   {oneFeeder, func(w *world) { w.slots[5].jam = 10 }},
		"one feeder, a long break":                {oneFeeder, longBreak},
		"one feeder, out of memory":               {oneFeeder, always(worker.Result{IsLeftOut: true}, 5)},
		"a downlink 50 times slower":              {asItIs, func(w *world) { w.slots[5].Down /= 50 }},
		"a first stage's trainer 10 times slower": {asItIs, func(w *world) { w.slots[1].slowness = 10 }},
		"a last stage's uplink 10 times slower":   {asItIs, func(w *world) { w.slots[9].jam = 10 }},
		"two are out of memory":                   {asItIs, always(worker.Result{IsLeftOut: true}, 5, 6)},
		"the fastest is out of memory":            {oneIsFast, always(worker.Result{IsLeftOut: true}, 5)},
		"one calls all its inputs bad":            {asItIs, always(worker.Result{IsInputBad: true}, 5)},
		"the fastest calls all its inputs bad":    {oneIsFast, always(worker.Result{IsInputBad: true}, 5)},
		"passes take 20 s": {func(s *Setup) {
			s.Microbatches, s.Patience, s.Steps, s.WindowS = 22, 10*time.Minute, 8, 100
			for i := range s.Machines {
				s.Machines[i].ComputeS = 20
			}
		}, func(*world) {}},
	} {
		for depth := 1; depth <= 2; depth++ {
			t.Run(fmt.Sprint(name, ", depth ", depth), func(t *testing.T) {
				t.Parallel()
				s := evenCrew(depth)
				s.Steps = 12
				c.crew(&s)
				calm, got := testkit.Must(Run(s, nil)), playScript(t, s, c.script)
				if calm.Fences > 0 || got.Commits != s.Steps || got.Microbatches != calm.Microbatches || got.Seconds > 3*calm.Seconds {
					t.Fatalf("calm:\n%v\nwith the volunteer:\n%v", calm, got)
				}
			})
		}
	}
}
