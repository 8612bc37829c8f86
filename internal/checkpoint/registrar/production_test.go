package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func newProduction(t *testing.T, members ...int) *swarm {
	s := newSwarm(t, members...)
	s.view.IsProduction = true
	return s
}

func (s *swarm) expectNoneSettled() {
	s.Helper()
	if i := slices.IndexFunc(s.written, (*pb.Checkpoint).GetSettled); i >= 0 {
		s.Fatalf("it has settled %v", s.written[i])
	}
}

func TestALoneMemberIsNeverSettledAndWaitsOnceItsResultsHavePiledUp(t *testing.T) {
	s := newProduction(t, 2, 1)
	for !s.AwaitsSecond(1) && s.step() < 1000 {
		s.train(1)
	}
	s.takeOver()
	s.view.AtBoundary = true
	s.pass(time.Hour)
	if s.expectNoneSettled(); s.step() < 384 || s.step() > 410 || !s.AwaitsSecond(1) || s.AwaitsSecond(0) || s.IsAtCheckpoint() {
		t.Fatalf("at step %d, the lone stage waits: %v", s.step(), s.AwaitsSecond(1))
	}
}

func TestANewcomerOrAScriptSecondsALoneMemberWithoutAStep(t *testing.T) {
	for _, isScript := range []bool{false, true} {
		s := newProduction(t, 1)
		s.train(420)
		s.pass(time.Minute)
		if isScript {
			s.archive(true)
		} else {
			s.join(0)
		}
		if s.pass(time.Minute); s.AwaitsSecond(0) || s.SettledStep(0) != 420 || len(s.newest().Files[0].ComputedBy) != 2 {
			t.Errorf("with a script: %v, the newest is %v", isScript, s.newest())
		}
	}
}

func TestAnArchivesErrorThatNoSketchShowsIsNotSettledBesideOneMember(t *testing.T) {
	s := newProduction(t, 1)
	s.archive(true).wrong = true
	s.train(40)
	s.pass(10 * time.Minute)
	if s.expectNoneSettled(); len(s.Glance(0).Disagreeing) != 2 {
		t.Errorf("the organiser is shown %v", s.Glance(0))
	}
	s.peers[0].dead = true
	s.takeOver()
	s.pass(10 * time.Minute)
	s.expectNoneSettled()
	s.join(0)
	s.join(0)
	if s.pass(10 * time.Minute); s.SettledStep(0) != 40 {
		t.Errorf("beside two newcomers, the newest is %v", s.newest())
	}
}

func TestAnArchiveWhoseMembersAreKilledWritesOneMachinesCheckpoint(t *testing.T) {
	s := newProduction(t, 2)
	s.archive(true)
	s.train(20)
	s.peers[0].dead, s.peers[1].dead = true, true
	s.pass(time.Minute)
	s.peers[0].dead = false
	s.pass(time.Minute)
	s.expect("16 ARCHIVE", "20 SINGLE?", "20 ARCHIVE")
}

func TestANewLeaderDoesNotBelieveALoneMemberFromWhichANewcomerHasDiffered(t *testing.T) {
	s := newProduction(t, 2)
	s.peers[0].wrong, s.peers[1].idle = true, true
	s.train(3)
	s.pass(time.Minute)
	s.expect()
	s.peers[1].dead = true
	s.peers[0].wrong = false // its error recurs, so it agrees with itself
	s.takeOver()
	s.train(300)
	s.pass(5 * time.Minute)
	s.expectNoneSettled()
}

func TestPeersOnOneComputerAreOneComputation(t *testing.T) {
	for _, hasScript := range []bool{false, true} {
		s := newProduction(t, 3)
		if hasScript {
			s.archive(true)
		}
		for _, p := range s.peers {
			p.Host = &pb.Host{Kernel: 7, System: 8}
		}
		s.train(420)
		s.pass(time.Minute)
		if s.expectNoneSettled(); !s.AwaitsSecond(0) || len(s.newest().Files[0].ComputedBy) != 1 || s.newest().Files[0].ComputedBy[0].Host.GetKernel() != 7 {
			t.Fatalf("with a script: %v, the newest is %v", hasScript, s.newest())
		}
		other := s.join(0)
		s.pass(time.Minute)
		isOther := func(c *pb.Checkpoint_Computer) bool { return c.Id == other.Holder.Id }
		if s.SettledStep(0) != 420 || !slices.ContainsFunc(s.newest().Files[0].ComputedBy, isOther) {
			t.Errorf("with a script: %v, and a second computer, the newest is %v", hasScript, s.newest())
		}
	}
}

func TestItTakesTwoMachinesToFindStepsAstray(t *testing.T) {
	for finders := range 3 {
		s := newProduction(t, 2)
		for _, p := range s.peers[:finders] {
			p.lie = func(save *pb.Save) { save.Sketch.AstrayStep = 5 }
		}
		s.train(20)
		s.takeOver()
		if harm := s.Astray(nil); (harm.GetGoodStep() == 4) != (finders == 2) || s.Astray(harm) != nil {
			t.Errorf("on the word of %d, it has found %v", finders, harm)
		}
		if harm := s.Astray(&pb.Harm{Step: 6}); (harm.GetGoodStep() == 4) != (finders == 2) {
			t.Errorf("on the word of %d, it has found %v after the guard's pause", finders, harm)
		}
	}
}

// ended is a production run whose last stage had one member, and whose volunteers have all left their files with an archive.
func ended(t *testing.T, members ...int) *swarm {
	s := newProduction(t, members...)
	author := s.peers[len(s.peers)-1]
	author.Host = &pb.Host{Kernel: 1, System: 1}
	volunteers := slices.Clone(s.peers)
	for stage := range members {
		s.archive(false).Stage = stage
	}
	s.train(20)
	s.pass(time.Minute)
	for _, p := range volunteers {
		p.dead = true
	}
	s.takeOver()
	s.pass(time.Minute)
	return s
}

func TestOneLatecomerSecondsTheLastCheckpointOfAMemberThatHasLeft(t *testing.T) {
	for _, members := range [][]int{{1}, {2, 1}} {
		s, last := ended(t, members...), len(members)-1
		if s.IsChecked(last) || last > 0 && !s.IsChecked(0) {
			t.Fatalf("the run has ended with %v", s.newest())
		}
		s.join(last).Host = &pb.Host{Kernel: 2, System: 2}
		if s.pass(time.Minute); s.SettledStep(last) != 20 || !s.IsChecked(last) {
			t.Errorf("with stages of %v, the newest is %v", members, s.newest())
		}
	}
}

func TestALatecomerSecondsNeitherItsOwnComputerNorAnotherState(t *testing.T) {
	rebooted := ended(t, 1)
	rebooted.join(0).Host = &pb.Host{Kernel: 2, System: 1}
	rebooted.pass(10 * time.Minute)
	rebooted.expectNoneSettled()

	wrong := ended(t, 1)
	wrong.join(0).wrong = true
	wrong.pass(10 * time.Minute)
	wrong.expectNoneSettled()
}

func TestLatecomersCheckAPipelinesStagesOneAfterAnother(t *testing.T) {
	testkit.KnownBug(t, "latecomers-check-several-stages-only-together", "the last step is not settled")
	s := ended(t, 1, 1)
	for stage := range 2 {
		late := s.join(stage)
		s.pass(time.Minute)
		late.dead = true
	}
	if s.SettledStep(0) != 20 {
		t.Errorf("the last step is not settled: %v", s.newest())
	}
}

func TestLatecomersCheckAPipelinesStagesTogether(t *testing.T) {
	s := ended(t, 1, 1)
	s.join(0)
	s.join(1)
	if s.pass(time.Minute); s.SettledStep(0) != 20 {
		t.Errorf("the newest is %v", s.newest())
	}
}

// Such a peer stays a member, and goes on reporting its trainer's last state.
func TestALoneSaverWaitsForNoPeerWhoseTrainerHasEnded(t *testing.T) {
	s := newSwarm(t, 2)
	s.train(15)
	ended := s.peers[1]
	ended.lazy, ended.Unattended, ended.CannotReplay = true, true, true
	for range 200 {
		s.train(1)
		ended.Trainer.Step = 15
	}
	if len(s.written) == 0 {
		t.Error("200 steps have no checkpoint")
	}
}
