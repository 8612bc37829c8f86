package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// scarce plays a production pipeline with a long deadline until its third step is decided.
func scarce(t *testing.T, stages uint32, machines int, hasArchive, overlaps bool, changes ...func(*world)) *world {
	t.Helper()
	pipeline := &pb.Pipeline{Microbatches: 8, ActivationBytes: 2560, Overlap: overlaps}
	return scarceUnder(t, &pb.Settings{Stages: stages, Pipeline: pipeline}, machines, hasArchive, changes...)
}

func scarceUnder(t *testing.T, settings *pb.Settings, machines int, hasArchive bool, changes ...func(*world)) *world {
	t.Helper()
	settings.DeadlineMs, settings.Terms = 120_000, pb.Terms_TERMS_PRODUCTION
	w := newScripted(Training, stormy, 0, settings)
	w.stateBytes, w.judge.disturbances, w.recruitedAt = 3*int(w.layout.Bytes()), []span{{0, w.calmAt}}, w.calmAt
	for _, change := range changes {
		change(w)
	}
	for range machines {
		m := w.newMachine()
		m.open, m.declared, m.habits, m.computeTakes = true, nil, habits{}, 100*time.Millisecond
		m.up.rate, m.down.rate = 1e6, 1e6
		m.boot()
	}
	if hasArchive {
		w.brewArchive(false)
	}
	w.after(warmUp, w.openRound)
	w.within(t, time.Minute, func() bool { return w.ledger.lastStep(0) >= 3 })
	return w
}

func (w *world) within(t *testing.T, limit time.Duration, isDone func() bool) {
	t.Helper()
	for until := w.now + limit; !isDone(); w.advance() {
		if w.now > until {
			t.Fatalf("after %v the run stands at step %d, with the plan %v", limit, w.ledger.openStep(0), w.ledger.plans[len(w.ledger.plans)-1].StagesByPeer())
		}
	}
}

// Nobody comes, and nobody waits for the deadline of two minutes.
func TestAStageThatFallsToOneTrainerAmidAStepSoonHasASecond(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*machine){
		"dies":              func(m *machine) { m.gone = true; m.stop() },
		"loses its trainer": func(m *machine) { loseTrainer(m.w, m, 0) },
	}
	for name, lose := range losses {
		for variant := range 4 {
			hasArchive, overlaps := variant&1 > 0, variant&2 > 0
			t.Run(fmt.Sprintf("one %s, archive %v, overlap %v", name, hasArchive, overlaps), func(t *testing.T) {
				t.Parallel()
				w := scarce(t, 2, 5, hasArchive, overlaps)
				stage := smallest(w)
				victim := w.crew(stage)[1]
				w.within(t, time.Minute, victim.station.HasStake)
				lose(victim.machine)
				aborts := w.tally.Aborts
				w.within(t, 45*time.Second, func() bool {
					last := w.ledger.receipt(int(stage), w.ledger.lastStep(stage))
					working := 0
					for _, m := range last.Members {
						if m.Id != victim.id && m.Weight > 0 {
							working++
						}
					}
					return working == 2
				})
				if lost := (w.tally.Aborts - aborts) / 2; lost > 1+variant/2 {
					t.Errorf("it cost %d steps, more than were open", lost)
				}
			})
		}
	}
}

func TestNobodyMovesForEverInARunThatIsShortOfAMachine(t *testing.T) {
	t.Parallel()
	w := scarce(t, 3, 6, false, false)
	victim := w.crew(1)[1]
	victim.gone = true
	victim.stop()
	moves := w.tally.Moves
	if broken := w.play(w.now + 5*time.Minute); broken != nil || w.tally.Moves != moves {
		t.Errorf("there were %d moves, and it has broken %v", w.tally.Moves-moves, broken)
	}
}

func TestScarcitySeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Scarcity.InProduction(), *seeds/8); s.Moves == 0 {
		t.Errorf("nobody had to move: %+v", s.TrainingTally)
	}
	runSeeds(t, Scarcity.LookingAhead().WithEditions().InProduction(), *seeds/40)
	for seed, story := range map[uint64]Story{ // halts beside peers that have outlived their trainers
		23: Scarcity.LookingAhead().WithEditions().InProduction(), 2010: Scarcity.WithEditions().InProduction(), 2011: Scarcity.WithEditions(),
	} {
		if v := Run(seed, nil, story).Violation; v != nil {
			t.Error(seed, v)
		}
	}
}

// Without sketches, a peer that has lost its trainer can still be a stage's second disk.
func TestTwoTrainersAndTwoMoreDisksKeepTwoStagesGoing(t *testing.T) {
	t.Parallel()
	w := scarce(t, 2, 4, false, false, func(w *world) { w.isOpaque = true })
	for _, p := range w.crew(1) {
		loseTrainer(w, p.machine, 0)
	}
	commits := w.tally.Commits
	w.within(t, 3*w.deadline(), func() bool { return w.tally.Commits >= commits+10 })
}

func smallest(w *world) (stage uint32) {
	if len(w.crew(1)) < len(w.crew(0)) {
		return 1
	}
	return 0
}

// Its request for the step ahead stays open, and says that it is alive.
func TestATrainerThatHangsBetweenTwoStepsIsSoonReplaced(t *testing.T) {
	t.Parallel()
	w := scarce(t, 2, 5, false, true, func(w *world) {
		for i := range w.scripts {
			w.scripts[i].beatsWhileHung = true
		}
	})
	stage := smallest(w)
	victim, step := w.crew(stage)[1], w.ledger.lastStep(stage)
	w.within(t, time.Minute, func() bool {
		return w.ledger.lastStep(stage) > step && len(victim.trainer.ahead) > 0 && victim.trainer.ahead[0].asking != nil
	})
	victim.habits.hungUntil = never
	w.within(t, 45*time.Second, func() bool { return len(w.ledger.placed(int(stage), math.MaxInt64)) > 2 })
	commits := w.tally.Commits
	w.within(t, w.deadline()+time.Minute, func() bool { return w.tally.Commits >= commits+10 })
}

func TestATieThatRecursGetsAThirdReplicaFromAnotherStage(t *testing.T) {
	t.Parallel()
	w := scarce(t, 2, 5, false, false, func(w *world) { w.isScarce = true })
	w.crew(smallest(w))[1].habits.faultyUntil = never
	w.within(t, 2*w.deadline(), func() bool { return w.tally.Tied > 1 })
	commits := w.tally.Commits
	if w.within(t, 3*w.deadline(), func() bool { return w.tally.Commits >= commits+10 }); w.tally.Revoked > 0 {
		t.Error("it took the organiser")
	}
}

// Here the other stage's trainers wait for it, as those of a pipeline of the user's own would.
func TestAStageThatOnlyAveragesGetsTrainersOnceItsOwnHaveLongBeenSilent(t *testing.T) {
	t.Parallel()
	w := scarceUnder(t, &pb.Settings{Stages: 2}, 8, false)
	for _, p := range w.crew(1) {
		loseTrainer(w, p.machine, 0)
	}
	w.within(t, time.Minute, func() bool { return w.ledger.lastStep(0) > w.ledger.lastStep(1) })
	step := w.ledger.lastStep(0)
	w.within(t, 30*time.Minute, func() bool {
		last := w.ledger.receipt(1, w.ledger.lastStep(1))
		return last.Step > step && last.Aborted == ""
	})
}

// About one seed in fifty shows it, so some will after a change that moves them all.
func TestAStageWhoseLastLiveTrainerIsMovedSoonHasAnother(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "a-plan-takes-a-stages-last-live-trainer", string(progress))
	for seed := uint64(2016); seed < 2416; seed++ {
		if v := Run(seed, nil, Scarcity.WithEditions()).Violation; v != nil && v.Promise == progress {
			t.Fatalf("seed %d fails %v", seed, v)
		}
	}
}
