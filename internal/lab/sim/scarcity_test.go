package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// scarce plays a production pipeline with a long deadline until its third step is decided.
func scarce(t *testing.T, stages uint32, machines int, hasArchive, overlaps bool, changes ...func(*world)) *world {
	t.Helper()
	pipeline := &pb.Pipeline{Microbatches: 8, ActivationBytes: 2560, Overlap: overlaps}
	w := newScripted(Training, stormy, 0, &pb.Settings{Stages: stages, DeadlineMs: 120_000, Terms: pb.Terms_TERMS_PRODUCTION, Pipeline: pipeline})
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
				stage := uint32(0)
				if len(w.crew(stage)) > 2 {
					stage = 1
				}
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
	for seed, story := range map[uint64]Story{146: Scarcity, 23: Scarcity.LookingAhead().WithEditions()} { // a peer outlives its trainer
		if v := Run(seed, nil, story.InProduction()).Violation; v != nil {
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
