package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
)

func (s *swarm) fileAt(step uint64, stage int) *pb.Snapshot {
	f := s.written[slices.IndexFunc(s.written, func(c *pb.Checkpoint) bool { return c.Step == step })].Files[stage]
	return &pb.Snapshot{Stage: f.Stage, Step: step, History: f.History, Digest: f.Digest, SizeBytes: f.SizeBytes}
}

// comeBack adds a volunteer that has restarted with its own save of an old checkpoint, and knows it for none.
func (s *swarm) comeBack(step uint64, stage int) *peer {
	p := s.join(stage)
	p.Standing, p.idle = &pb.Standing{Saves: []*pb.Save{{Snapshot: s.fileAt(step, stage)}}}, true
	return p
}

func (s *swarm) mayDelete(p *peer, step uint64) bool {
	advice := s.advice(p)
	return checkpoint.Proof(advice.ReplacedBelow[p.Stage]).Replaces(step) || advice.SafeStep > step
}

func TestAVolunteerThatReturnsDeletesItsOldFilesOnlyIfOthersStillHaveNewer(t *testing.T) {
	for _, areLost := range []bool{true, false} {
		s := newSwarm(t, 3)
		s.train(70)
		back := s.comeBack(16, 0)
		if s.pass(3 * time.Second); s.mayDelete(back, 16) {
			t.Error("it goes by reports that may be from before its return")
		}
		for _, p := range s.peers[:3] {
			p.dead = areLost
		}
		s.pass(registrar.UnheardAfter)
		if listed := listedSteps(s.advice(back)); s.mayDelete(back, 16) == areLost || slices.Contains(listed, 16) != areLost {
			t.Errorf("that the others are lost is %v, and its advice is %v", areLost, s.advice(back))
		}
	}
}

func TestAPipelineThatHasLostOneStageKeepsTheOldCheckpointOfEveryStage(t *testing.T) {
	s := newSwarm(t, 2, 2)
	s.train(70)
	s.peers[2].dead, s.peers[3].dead = true, true
	back := s.comeBack(16, 0)
	back.hold(s.fileAt(64, 0))
	if s.pass(2 * registrar.UnheardAfter); s.mayDelete(back, 16) {
		t.Errorf("its advice is %v", s.advice(back))
	}
	s.comeBack(16, 1)
	if s.pass(beat); s.mayDelete(back, 16) || listedSteps(s.advice(back))[0] != 16 {
		t.Errorf("with the other stage's file back, its advice is %v", s.advice(back))
	}
}

func TestTheCheckpointsOfStallsPushNoRegularOneOut(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(51)
	s.pass(10 * time.Second)
	s.train(2)
	s.pass(10 * time.Second)
	if advice := s.advice(s.peers[0]); !slices.Equal(listedSteps(advice), []uint64{32, 48, 51, 53}) || advice.SafeStep != 32 {
		t.Errorf("it keeps %v, and the results after step %d", listedSteps(advice), advice.SafeStep)
	}
	s.train(30)
	if listed := listedSteps(s.advice(s.peers[0])); !slices.Equal(listed, []uint64{64, 80}) {
		t.Errorf("later it keeps %v", listed)
	}
}

// awayArchive has computed step 16, and has missed the steps up to 84.
func awayArchive(t *testing.T) (s *swarm, archive *peer) {
	s = newSwarm(t, 3)
	archive = s.archive(true)
	s.train(20)
	archive.dead = true
	s.train(64)
	return s, archive
}

func TestResultsAreHeldBackFromWhatAnArchiveHasSavedAndNotFromWhatItsScriptRemembers(t *testing.T) {
	s, archive := awayArchive(t)
	archive.dead, archive.Trainer.Step = false, 60
	if s.pass(time.Second); s.advice(s.peers[0]).SafeStep != 16 {
		t.Errorf("the results up to step %d may go", s.advice(s.peers[0]).SafeStep)
	}
	s.save(archive, 48)
	if s.pass(beat); s.advice(s.peers[0]).SafeStep != 48 {
		t.Errorf("after its save, the results up to step %d may go", s.advice(s.peers[0]).SafeStep)
	}
}

func TestNoResultsAreHeldBackFromAStepThatWasGivenUp(t *testing.T) {
	s, _ := awayArchive(t) // which has come to step 16
	s.decide(func(r *pb.Receipt) { r.Aborted, r.Rollbacks = "so", []*pb.Rollback{{ToStep: 0, AtStep: r.Step}} })
	s.train(60)
	if held := s.advice(s.peers[0]).HeldBack; held == nil || held.FromStep != 0 {
		t.Errorf("it is to fetch %v", held)
	}
}

func TestResultsAreHeldBackForEachOfTwoArchives(t *testing.T) {
	s, _ := awayArchive(t)
	s.archive(true)
	if s.train(40); s.advice(s.peers[0]).SafeStep != 16 {
		t.Errorf("the results up to step %d may go", s.advice(s.peers[0]).SafeStep)
	}
}

func TestWithoutAnArchiveTheVolunteersKeepTheCheckpointsOnWhichTheLastEditionsBegan(t *testing.T) {
	s := newSwarm(t, 3)
	s.controls = &pb.Controls{Boundaries: []uint64{16, 32}}
	s.train(100)
	advice := s.advice(s.peers[0])
	if len(advice.Boundaries) != 2 || !checkpoint.Same(advice.Boundaries[0].Source.Snapshot, s.fileAt(16, 0)) || advice.SafeStep != 80 {
		t.Errorf("it is to keep %v, and the results after step %d", advice.Boundaries, advice.SafeStep)
	}
}

func TestTheLedgerKeepsTheRecordsOfWhatAnAbsentArchiveHas(t *testing.T) {
	s := newSwarm(t, 2)
	s.config.Last, s.config.Interval = make([]*pb.Receipt, 128), 2 // so that each stage has room for 16
	s.takeOver()
	s.train(30)
	archive, kept := s.archive(false), s.written[2].Step
	archive.hold(s.fileAt(kept, 0))
	s.pass(beat)
	archive.dead = true
	s.train(300)
	archive.dead = false
	if s.pass(beat); s.forgotten == 0 || !slices.Contains(s.Glance(0).HeldSteps, kept) {
		t.Errorf("%d records have gone, and step %d is not among %v", s.forgotten, kept, s.Glance(0).HeldSteps)
	}
}

func TestANewLeaderHoldsResultsBackForTheArchiveThatMadeTheFirstWeights(t *testing.T) {
	s := newSwarm(t, 3)
	s.FirstWeights([]*pb.FirstWeights{{Snapshot: &pb.Snapshot{SizeBytes: s.stateBytes}, Author: "archive", AuthorId: 9}})
	if s.train(70); s.advice(s.peers[0]).SafeStep != 0 {
		t.Errorf("the results up to step %d may go", s.advice(s.peers[0]).SafeStep)
	}
}
