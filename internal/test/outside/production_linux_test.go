package outside_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// No step and no export of a production run rests on one machine.

func newProduction(t *testing.T) *swarm {
	return newSwarm(t, testkit.CoordinatorAddress(t), "--production", "--coordinators=1")
}

// trainLater begins a step that is to wait, and returns what ends it.
func (s *swarm) trainLater(l *learner) (awaitCommit func(others ...*learner)) {
	s.follow(l)
	reply := s.handIn(l.volunteer)
	return func(others ...*learner) {
		s.Helper()
		var replies []func() error
		for _, other := range others {
			s.follow(other)
			theirs := s.handIn(other.volunteer)
			replies = append(replies, func() error {
				got, _ := s.awaitOutcome(other, theirs) // it may have come too late, and catches up
				return other.heed(s.ctx, got)
			})
		}
		got, err := s.awaitOutcome(l, reply)
		testkit.Check(s, err)
		testkit.Check(s, l.heed(s.ctx, got))
		for _, await := range replies {
			testkit.Check(s, await())
		}
		s.step++
		s.noteTruth(got.Receipt, append(others, l))
	}
}

func TestAStageOfOneWaitsWhileItsArchiveIsStoppedAndLosesNothingWithItsDisk(t *testing.T) {
	s := newProduction(t)
	archive := s.startArchive("0", scriptWith(0)...)
	s.awaitStatus("up to date, at step 0")
	ada := s.enlist("ada", 2)
	s.train(3, ada)
	archive.signal(syscall.SIGTERM)
	<-archive.exited
	s.awaitStatus("Stage 0 waits before step 4, as a production run keeps each step on two disks, and the stage has no second: add a volunteer, or start an archive")
	awaitCommit := s.trainLater(ada)
	s.startArchive("0", scriptWith(0)...)
	awaitCommit()
	killAll(ada.process)
	testkit.Check(t, os.RemoveAll(filepath.Join(s.dir, "ada")))
	s.wantNewcomerTrue("ben")
}

func TestANewcomerGivesAStageItsSecondDiskAndItsExport(t *testing.T) {
	s := newProduction(t)
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.train(3, ada, ben)
	killAll(ben.process)
	s.awaitStatus("the stage has no second")
	awaitCommit := s.trainLater(ada)
	cyd := s.enlist("cyd", 5)
	awaitCommit(cyd)
	s.startArchive("0")
	s.archiveSteps(3, ada, cyd)
	s.wantTrue(ada, cyd)
	s.wantExport(s.step)
}

// The archive only stores, so it is a second disk and no second computation.
func TestALoneMemberWaitsForASecondComputer(t *testing.T) {
	s := newProduction(t)
	s.startArchive("0")
	ada := s.enlist("ada", 1)
	s.awaitStatus("has a copy of")
	awaitCommit := s.trainLater(ada)
	s.awaitStatus("Stage 0 waits before step 1, as a production run trains only on weights that two computers agree on")
	ben := s.enlist("ben", 3)
	awaitCommit(ben)
	s.train(2, ada, ben)
	s.wantTrue(ada, ben)
}

func TestALoneMemberWithoutSketchesHasItsStateNeitherExportedNorGivenToANewcomer(t *testing.T) {
	s := newProduction(t)
	s.startArchive("0")
	eve := s.enlist("eve", 1)
	eve.drift, eve.isUnsketched = 0.5, true
	s.awaitStatus("has a copy of")
	s.train(130, eve) // a trial believes her after 112
	s.finish(eve)
	s.awaitStatus("Its trainers send no sketches")
	testkit.Eventually(t, "her file in the archive", func() bool { return s.archived("checkpoints/stage-0-step-130") != nil })
	s.wantRefusal("a production run needs two", "export", "--dir=archive", "model")
	killAll(eve.process)
	if ben := s.wantNewcomerTrue("ben"); slices.Max(append(ben.loaded, 0)) > 0 {
		t.Errorf("a newcomer is given the states of steps %v", ben.loaded)
	}
}

// She has made her steps while the run was a trial.
func TestALoneMembersWrongStateIsNeitherExportedNorGivenToANewcomer(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--trial", "--coordinators=1")
	s.startArchive("0")
	eve := s.enlist("eve", 1)
	eve.drift = 0.5
	s.awaitStatus("has a copy of")
	s.train(40, eve)
	s.say("set", "--dir=run", "--production", "--coordinators=1", "--code-key=code-key")
	s.finish(eve)
	s.awaitStatus("Only one machine has computed stage 0's checkpoint of step 40")
	testkit.Eventually(t, "her file in the archive", func() bool { return s.archived("checkpoints/stage-0-step-40") != nil })
	s.wantRefusal("a production run needs two", "export", "--dir=archive", "model")
	s.wantRefusal("a production run needs two", "export", "--dir=archive", "model", "--offline")
	killAll(eve.process)
	ben, cyd := s.wantNewcomerTrue("ben"), s.wantNewcomerTrue("cyd")
	if slices.Max(append(ben.loaded, 0)) > 0 {
		t.Errorf("a newcomer is given the states of steps %v", ben.loaded)
	}
	s.finish(ben, cyd)
	s.awaitStatus("found that step 2 was computed on wrong weights")
	testkit.Eventually(t, "their file in the archive", func() bool {
		return s.command("export", "--dir=archive", "--step=40", t.TempDir()).Run() == nil
	})
	if s.statusHas("An export would be") {
		t.Error("status promises an export")
	}
	s.wantRefusal("wrong weights", "export", "--dir=archive", "model")
	if printed := s.wantExport(s.step, "--step=40"); !strings.Contains(printed, "computed on wrong weights") {
		t.Errorf("export says only: %s", printed)
	}
	s.say("rewind", "--dir=run", "--to=1", "--yes")
	s.say("resume", "--dir=run")
	s.step++
	s.truth[s.step] = s.truth[1]
	s.wantNewcomerTrue("dan")
}

func TestAStateThatATrialHasBelievedIsNotGivenToANewcomerInProduction(t *testing.T) {
	testkit.KnownBug(t, "a-trials-lone-steps-stay-in-production", "ben has the weight")
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--trial", "--coordinators=1")
	s.startArchive("0")
	eve := s.enlist("eve", 1)
	eve.drift = 0.5
	s.awaitStatus("has a copy of")
	s.train(130, eve) // a trial believes her after 112
	s.finish(eve)
	s.awaitStatus("export would be of step")
	s.say("set", "--dir=run", "--production", "--coordinators=1", "--code-key=code-key")
	killAll(eve.process)
	s.wantNewcomerTrue("ben")
}

func TestTwoPeersOnOneComputerWaitForAnother(t *testing.T) {
	if !isolated(t) {
		return
	}
	m := newMachines(t, 3)
	s := newRun(t, m[0].at(7300), "--coordinators=1")
	s.coordinator = s.start(m[0].start, "coordinator", "--dir=run")
	enlist := func(on *machine, name, port string) *learner {
		l := &learner{volunteer: s.startPeer(on.start, name, 2, "--port="+port, "--no-ask-router")}
		s.await(l.volunteer, "placed", func(status trainer.Status) bool { return status.Joined && status.Reachable })
		testkit.Must(l.CheckRecipe(s.ctx, learnersRecipe))
		return l
	}
	ada, ben := enlist(m[1], "ada", "7400"), enlist(m[1], "ben", "7401")
	s.follow(ben)
	awaitCommit := s.trainLater(ada)
	s.awaitStatus("all that could keep this one share one")
	cyd := enlist(m[2], "cyd", "7400")
	awaitCommit(ben, cyd)
	s.train(2, ada, ben, cyd)
	s.wantTrue(ada, ben, cyd)
}

func TestAMemberAndTheArchivesScriptAreTwoComputations(t *testing.T) {
	s := newProduction(t)
	s.startArchive("0", scriptWith(0)...)
	s.awaitStatus("up to date, at step 0")
	ada := s.enlist("ada", 1)
	ada.rounding = 1
	s.archiveSteps(20, ada)
	s.wantExport(20)
}

func TestAnArchivesErrorThatOnlyItsOneMemberCanSeeIsNotExported(t *testing.T) {
	s := newProduction(t)
	s.startArchive("0", slices.Insert(scriptWith(0), 1, errorVariable+"=1")...)
	s.awaitStatus("up to date, at step 0")
	ada := s.enlist("ada", 1)
	s.train(3, ada)
	testkit.Eventually(t, "their disagreement", func() bool {
		s.follow(ada)
		return s.statusHas("have differed")
	})
	s.wantRefusal("archive", "export", "--dir=archive", "model")
	killAll(ada.process)
	s.wantRefusal("archive", "export", "--dir=archive", "model", "--offline")
}
