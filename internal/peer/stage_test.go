package peer

import (
	"context"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAStatusIsWordOfAMoveOnlyBeforeTheFirstStepIsOver(t *testing.T) {
	p := &Peer{}
	for _, told := range []struct {
		step          uint64
		stage, wanted int
	}{{1, 0, 0}, {1, 1, 1}, {2, 0, 1}} {
		asking := &call{Peer: p, emit: func(trainer.Reply) {}}
		asking.conclude(trainer.Reply{Status: &trainer.Status{Joined: true, Step: told.step, Stage: told.stage}}, nil)
		handIn := &call{Peer: p, Request: trainer.Request{Op: trainer.OpAverage, Weight: 1}}
		if handIn.presumeStage(); int(*handIn.Stage) != told.wanted {
			t.Errorf("after %+v, values are taken to be for stage %d", told, *handIn.Stage)
		}
	}
}

func TestAMoveThereAndBackIsAMoveToATrainerThatHasSeenIt(t *testing.T) {
	for _, isOnlooker := range []bool{false, true} {
		p := &Peer{}
		for stage := range 2 {
			asking := &call{Peer: p, Request: trainer.Request{Onlooker: isOnlooker}, emit: func(trainer.Reply) {}}
			asking.conclude(trainer.Reply{Status: &trainer.Status{Joined: true, Step: 2, Stage: stage}}, nil)
		}
		p.enterStage(0)
		for again := range 2 {
			handIn := &call{Peer: p, Request: trainer.Request{Op: trainer.OpAverage, Weight: 1}}
			handIn.presumeStage()
			if err := handIn.checkStageOf(0); (err == nil) != (isOnlooker || again > 0) {
				t.Errorf("back in stage 0, with an onlooker %v, hand-in %d gets: %v", isOnlooker, again, err)
			}
		}
	}
}

func TestAMoveThereAndBackIsAMoveThoughThePeerRestartsInBetween(t *testing.T) {
	testkit.KnownBug(t, "a-move-there-and-back-goes-unnoticed", "values for stage 1 count in stage 0")
	config := Config{Dir: t.TempDir()}
	living := &Peer{config: config}
	living.openDossier()
	ctx, stop := context.WithCancel(t.Context())
	living.running.Go(func() { living.fileDossier(ctx) })
	for stage := range 2 {
		asking := &call{Peer: living, emit: func(trainer.Reply) {}}
		asking.conclude(trainer.Reply{Status: &trainer.Status{Joined: true, Step: 2, Stage: stage}}, nil)
	}
	stop()
	living.running.Wait()
	handIn := &call{Peer: &Peer{config: config}, Request: trainer.Request{Op: trainer.OpAverage, Weight: 1}}
	handIn.openDossier()
	handIn.enterStage(0)
	if handIn.presumeStage(); handIn.checkStageOf(0) == nil {
		t.Error("values for stage 1 count in stage 0")
	}
}

func TestNeitherAnOnlookersStatusNorARestartIsWordOfAMove(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	living := &Peer{config: config}
	living.openDossier()
	ctx, stop := context.WithCancel(t.Context())
	living.running.Go(func() { living.fileDossier(ctx) })
	for stage, isOnlooker := range []bool{false, true} {
		asking := &call{Peer: living, Request: trainer.Request{Onlooker: isOnlooker}, emit: func(trainer.Reply) {}}
		asking.conclude(trainer.Reply{Status: &trainer.Status{Joined: true, Step: 1, Stage: stage}}, nil)
	}
	stop()
	living.running.Wait()
	restarted := &Peer{config: config}
	restarted.openDossier()
	for name, p := range map[string]*Peer{"living": living, "restarted": restarted} {
		handIn := &call{Peer: p, Request: trainer.Request{Op: trainer.OpAverage, Weight: 1}}
		if handIn.presumeStage(); handIn.Stage == nil || *handIn.Stage != 0 {
			t.Errorf("the %s peer does not hold values to stage 0, which their trainer was told", name)
		}
	}
}
