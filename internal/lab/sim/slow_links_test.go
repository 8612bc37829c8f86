package sim

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Nobody is at fault, but parcels of 1 MB take uplinks of 2.5 Mbit/s. Churn's rules allow no abort, and no lost microbatch.
func TestSlowLinksCostTimeButNoStepOrMicrobatch(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isRelayed, isOverrated, overlap, ring bool
	}{
		"with overlap":      {overlap: true, isOverrated: true},
		"in a ring":         {ring: true},
		"through one relay": {isRelayed: true, isOverrated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const up = 2.5e6 / 8
			pipeline := &pb.Pipeline{Microbatches: 12, ActivationBytes: 1e6, Overlap: c.overlap, Ring: c.ring}
			w := newScripted(Churn, stormy, 0, &pb.Settings{Stages: 3, DeadlineMs: 30_000, Values: 512, Pipeline: pipeline})
			for i := range 6 {
				m := w.newMachine()
				m.declared, m.habits = nil, habits{}
				m.computeTakes, m.delay, m.up.rate, m.down.rate = 200*time.Millisecond, 10*time.Millisecond, up, 20*up
				if m.open = i == 0 || !c.isRelayed; c.isOverrated {
					m.up.rate *= 5
				}
				m.boot()
				m.peer.station.Trial(m.computeTakes)
			}
			w.play(warmUp)
			for _, m := range w.machines {
				m.up.rate = up
			}
			if playSlowly(t, w); w.tally.Repaired > 0 {
				t.Errorf("%+v", w.tally.PipelineTally)
			}
		})
	}
}

func TestPassesThatTakeLongerThanAStallAreNotTakenForOne(t *testing.T) {
	t.Parallel()
	pipeline := &pb.Pipeline{Microbatches: 12, ActivationBytes: 1024, Overlap: true}
	w := newScripted(Churn, stormy, 6, &pb.Settings{Stages: 3, DeadlineMs: 30_000, Values: 512, Pipeline: pipeline})
	for _, m := range w.machines {
		m.computeTakes, m.delay, m.up.rate, m.down.rate = 20*time.Second, 10*time.Millisecond, 20e3, 100e3
		m.peer.station.Trial(m.computeTakes)
	}
	w.play(warmUp)
	if playSlowly(t, w); w.tally.Repaired > 0 {
		t.Errorf("%+v", w.tally.PipelineTally)
	}
}

// playSlowly lets the microbatches of two steps take any time.
func playSlowly(t *testing.T, w *world) {
	t.Helper()
	always := []span{{0, w.calmAt}}
	w.judge.disturbances, w.judge.weather, w.judge.throttles = always, always, always
	if w.dealsLong = true; *tells {
		w.transcript = t.Output()
	}
	w.openRound()
	for w.ledger.lastStep(0) < 2 {
		if broken := w.play(w.now + time.Second); broken != nil || w.now > w.calmAt/2 {
			t.Fatalf("in step %d: %v", w.ledger.openStep(0), broken)
		}
	}
	if w.judge.lostTime != nil {
		t.Error(w.judge.lostTime)
	}
}

// Such a trainer gives its sum up if a neighbour sheds a cell that it has had a pass for.
func TestATrainerThatSlowsDownCostsScriptsThatCannotRepeatNothing(t *testing.T) {
	t.Parallel()
	w := newScripted(Churn, stormy, 4, &pb.Settings{Stages: 2, DeadlineMs: 30_000, Values: 512, Pipeline: &pb.Pipeline{Microbatches: 60, ActivationBytes: 1024}})
	for _, m := range w.machines {
		m.computeTakes, m.delay, m.up.rate, m.down.rate = 200*time.Millisecond, 10*time.Millisecond, 1e6, 1e6
		w.scripts[m.index] = script{handsInOnce: true, ignoresRepeats: true, hasDropout: true}
		m.peer.station.Trial(m.computeTakes)
	}
	w.play(warmUp)
	w.after(3*time.Second, func() { slower(w.byID[w.ledger.placed(0, 1)[0]], 8) })
	if playSlowly(t, w); w.tally.Repaired > 0 {
		t.Errorf("%+v", w.tally.PipelineTally)
	}
}
