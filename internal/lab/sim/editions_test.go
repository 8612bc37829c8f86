package sim

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestEditionSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, Training.LookingAhead().WithEditions(), *seeds/20)
	if s := runSeeds(t, States.WithEditions(), *seeds/25); min(s.Editions, s.Relaunches, s.Rewinds, s.Takeovers) == 0 {
		t.Errorf("the changes are too tame: %+v", s)
	}
}

func TestPlantedEditionBugs(t *testing.T) {
	plantAll(t, []plantedBug{{"a replay takes no heed of editions", []edit{
		{inReplica + "next.go", `receipt.Aborted == "" && !r.IsOf(receipt.Edition)`, "false"},
	}}}, Training.LookingAhead().WithEditions(), "^TestEditionSeeds$", onlyResults)
}

// intoAnEdition has something happen and an edition come once a run's third step is decided, and plays until that edition's first is.
func intoAnEdition(t *testing.T, settings *pb.Settings, machines int, happen func(*world)) *world {
	w := newScripted(Training, stormy, 0, settings)
	w.stateBytes, w.hasEditions, w.judge.disturbances = 3*int(w.layout.Bytes()), true, []span{{0, w.calmAt}}
	for range machines {
		m := w.newMachine()
		m.open, m.declared, m.habits = true, nil, habits{}
		m.boot()
	}
	await := func(isDone func() bool) {
		for until := w.now + 2*time.Minute; !isDone(); w.advance() {
			if w.now > until {
				t.Fatalf("the run stands at step %d, with %v", w.ledger.openStep(0), w.controls)
			}
		}
	}
	w.after(warmUp, w.openRound)
	await(func() bool { return w.ledger.lastStep(0) >= 3 })
	happen(w)
	w.changeEdition()
	await(func() bool { return w.controls.Coming == nil && w.ledger.lastStep(0) >= w.controls.Edition.FirstStep })
	return w
}

func TestWithOverlapAnEditionsFirstStepCommits(t *testing.T) {
	t.Parallel()
	pipeline := &pb.Pipeline{Microbatches: 8, ActivationBytes: 2560, Overlap: true}
	w := intoAnEdition(t, &pb.Settings{Stages: 2, DeadlineMs: 6000, Pipeline: pipeline}, 2, func(*world) {})
	if r := w.ledger.receipt(0, w.controls.Edition.FirstStep); r.Aborted != "" {
		t.Errorf("step %d was aborted: %s", r.Step, r.Aborted)
	}
}

func TestSeedsThatHaveFoundFaultsOfHaltsPass(t *testing.T) {
	t.Parallel()
	for seed, story := range map[uint64]Story{
		71: Training, 266: Training, 1238: States, 610010063: States.AsHeavy(), 610012785: Ties.AsHeavy(), 610012850: Disks.AsHeavy(),
	} {
		if v := Run(seed, nil, story.LookingAhead().WithEditions()).Violation; v != nil {
			t.Error(seed, v)
		}
	}
}

func TestASaveThatWasPutOffIsNoSecondComputation(t *testing.T) {
	if v := Run(7004, nil, Ties.AsHeavy().LookingAhead().WithEditions()).Violation; v != nil {
		t.Error(v)
	}
}

// Nobody comes, and the organiser calls nothing off.
func TestAProductionEditionBeginsThoughAStageIsDownToOneMachine(t *testing.T) {
	t.Parallel()
	settings := &pb.Settings{Stages: 2, DeadlineMs: 6000, Terms: pb.Terms_TERMS_PRODUCTION, Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: 2560}}
	w := intoAnEdition(t, settings, 6, func(w *world) {
		w.recruitedAt = w.calmAt
		for _, p := range w.crew(0)[1:] {
			p.gone = true
			p.stop()
		}
	})
	if len(w.machines) != 6 {
		t.Errorf("it took %d machines", len(w.machines))
	}
}
