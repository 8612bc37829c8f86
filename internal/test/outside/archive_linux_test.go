package outside_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// startArchive takes flags, and then a script.
func (s *swarm) startArchive(port string, more ...string) *process {
	token := s.say("invite", "--dir="+s.runDir(), "--coordinator")
	return s.start((*exec.Cmd).Start, append([]string{"archive", "--dir=archive", token, "--port=" + port}, more...)...)
}

func (s *swarm) runDir() string { return cmp.Or(s.restored, "run") }

func (s *swarm) statusHas(words string) bool {
	printed, _ := s.command("status", "--dir="+s.runDir()).Output()
	return strings.Contains(string(printed), words)
}

func (s *swarm) awaitStatus(words string) {
	s.Helper()
	testkit.Eventually(s, "a status with "+words, func() bool { return s.statusHas(words) })
}

// finish has the learners do what a checkpoint of the last step needs, as at the end of a script.
func (s *swarm) finish(all ...*learner) {
	s.Helper()
	s.follow(all...)
	together(all, func(l *learner) {
		if err := l.catchUp(s.ctx, trainer.Client.Finish); err != nil {
			s.Errorf("%s cannot finish: %v", l.name, err)
		}
	})
}

// archiveSteps has the learners train and finish, and waits until the archive has a checkpoint of that step.
func (s *swarm) archiveSteps(steps int, all ...*learner) {
	s.Helper()
	s.train(steps, all...)
	s.finish(all...)
	s.awaitExportable()
}

func (s *swarm) awaitExportable() {
	s.Helper()
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
}

// archived finds files by a pattern such as "checkpoints/stage-0-step-1".
func (s *swarm) archived(pattern string) []string {
	return testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", pattern+"-*")))
}

// wantNewcomerTrue has one reach the last step.
func (s *swarm) wantNewcomerTrue(name string) *learner {
	s.Helper()
	l := s.enlist(name, 2)
	s.follow(l)
	s.wantTrue(l)
	return l
}

func killAll(all ...*process) {
	for _, p := range all {
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
}

func TestAnArchiveCopiesAStageThatIsWhollyBehindNAT(t *testing.T) {
	if !isolated(t) {
		return
	}
	router, s := newRouter(t, "neither", 7300, 7500, 7600), newSwarm(t, serverIP+":7300", "--trial")
	s.startArchive("7600")
	// It owns the vector, but has no state.
	server := s.startPeer((*exec.Cmd).Start, "server", 2, "--port=7500")
	s.await(server, "reachable", isReachable)
	home := &learner{volunteer: s.startPeer(router.startAtHome, "home", 2, "--no-ask-router"), isUnsketched: true}
	s.await(home.volunteer, "placed", func(status trainer.Status) bool { return status.Joined })
	for committed := 0; committed < 3; {
		s.follow(home)
		theirs, ours := s.handIn(server), s.handIn(home.volunteer)
		s.step++
		s.truth[s.step] = s.truthAt(s.step - 1)
		if reply, err := ours(); err == nil { // the server may have no seat yet
			testkit.Check(t, home.heed(s.ctx, reply))
			s.truth[s.step], committed = update(s.truth[s.step], 2, s.step), committed+1
		}
		_, _ = theirs()
	}
	s.finish(home)
	s.awaitStatus(fmt.Sprintf("up to date, at step %d. An export would be of step %[1]d.", s.step))
	s.wantExport(s.step)
}

// The archive is killed too, at once, so that it has only what the commit waited for.
func TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		checkpointed, steps int
		hasRecipe           bool
	}{{0, 1, true}, {0, 3, true}, {0, 1, false}, {0, 3, false}, {1, 1, true}, {1, 3, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			enlist := func(name string) *learner {
				if c.hasRecipe {
					return s.enlist(name, 2)
				}
				return &learner{volunteer: s.join(name, 2)}
			}
			ada, archive := enlist("ada"), s.startArchive("0")
			if s.awaitStatus("has a copy of 0 of"); c.checkpointed > 0 {
				s.archiveSteps(c.checkpointed, ada)
			}
			s.train(c.steps, ada)
			killAll(ada.process, archive)
			if s.archived(fmt.Sprint("[ds]*/stage-0-step-", s.step)) == nil {
				t.Fatal("the last step is confirmed, and is on one disk")
			}
			s.startArchive("0")
			ben := enlist("ben")
			s.follow(ben)
			s.wantTrue(ben)
		})
	}
}

// An archive that cannot write is waited for neither by small stages nor by peers that part.
func TestNoClaimMakesAnArchiveDoubtItsDisk(t *testing.T) {
	s := newQuietSiege(t)
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	s.train(2, ada, ben)
	huge := madeUp(1)
	huge.Step, huge.SizeBytes, huge.History = s.step, 1<<40, number(ada.History)
	s.play(s.enrol("mallory"), func(report *pb.Report, _ *pb.Schedule) {
		report.Standing = &pb.Standing{Saved: []*pb.Snapshot{huge}, Saves: []*pb.Save{{Snapshot: huge}}, Computes: true}
	}).await(t, "mallory placed", func(order *pb.Order) bool { return order.Advice != nil })
	s.finish(ada, ben)
	s.awaitExportable()
	if strings.Contains(archive.logged(), "cannot write") || len(s.archived("checkpoints/stage-0-step-2")) != 1 {
		t.Error("the archive says that it cannot write, or has begun her file")
	}
}

// The stage has no volunteer left when the run ends, and none had saved the last step.
func TestALastStateThatNobodyHasSavedFailsTheExportUntilTwoNewcomersReplayIt(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.enlist("ada", 1)
	s.startArchive("0")
	s.archiveSteps(1, ada)
	s.noteTruth(s.wantCommit(ada.volunteer), []*learner{ada})
	killAll(ada.process)
	s.awaitStatus("No peer is here") // a glance from before her first step shows no live run either
	testkit.Eventually(t, "the run to be seen to have ended", func() bool { return s.command("export", "--dir=archive", t.TempDir()).Run() != nil })
	s.wantRefusal("two new trainers", "export", "--dir=archive", "model")
	s.wantExport(1, "--step=1")
	s.finish(s.enlist("ben", 2), s.enlist("cai", 3))
	s.awaitExportable()
	s.wantExport(2)
}

func TestAnArchivesFolderSaysIfItsStagesAreNoPipeline(t *testing.T) {
	for refusal, flags := range map[string][]string{"no step of which": nil, "leave --latest out": {"--microbatches=4", "--activation-bytes=64"}} {
		s := newSwarm(t, testkit.CoordinatorAddress(t), append(flags, "--stages=2")...)
		s.startArchive("0")
		testkit.Eventually(t, "the refusal "+refusal, func() bool {
			printed, _ := s.command("export", "--dir=archive", "--latest", "model").CombinedOutput()
			return strings.Contains(string(printed), refusal)
		})
	}
}

func TestALoneReplicasModelIsExportedWithNoCoordinator(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.enlist("ada", 1), s.startArchive("0")
	s.archiveSteps(2, ada)
	killAll(ada.process, archive, s.coordinator)
	s.wantRefusal("no coordinator answers", "export", "--dir=archive", "model")
	if printed := s.wantExport(2, "--offline"); !strings.Contains(printed, "rests on one volunteer") {
		t.Errorf("it prints %q", printed)
	}
}

func TestAPeerThatIsStoppedAsTheArchiveStartsHandsItsStateOver(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.enlist("ada", 1)
	s.train(1, ada)
	s.finish(ada)
	s.startArchive("0").awaitLine(t, "msg=started")
	testkit.Check(t, ada.Process.Signal(os.Interrupt))
	ada.awaitLine(t, "msg=left")
	s.wantExport(1)
}

// A sparse file keeps the archive reading for minutes, unless it is cut off.
func TestALeaverWaitsForAnArchiveThatIsReadingItsFolder(t *testing.T) {
	const hugeBytes = 1 << 39
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.archiveFirstStep()
	archive.signal(syscall.SIGTERM)
	<-archive.exited
	s.train(2, ada)
	s.finish(ada)
	huge := filepath.Join(s.dir, "archive", "deposits", fmt.Sprintf("stage-0-step-1-bytes-%d-%064d-history-0-fetched-1", hugeBytes, 0))
	testkit.Check(t, os.WriteFile(huge, nil, 0o600))
	testkit.Check(t, os.Truncate(huge, hugeBytes))
	s.startArchive("0").awaitLine(t, "others can dial this peer")
	ada.signal(os.Interrupt)
	select {
	case <-ada.exited:
		t.Fatal("she has left, and the archive has of her last step only", s.archived("*/stage-0-step-3"))
	case <-time.After(3 * time.Second):
	}
	testkit.Check(t, os.Truncate(huge, 0))
	ada.awaitLine(t, "msg=left")
	s.awaitExportable()
	s.wantExport(3)
}

func TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.enlist("ada", 1)
	s.train(5, ada)
	s.finish(ada)
	s.startArchive("0")
	s.awaitExportable()
	testkit.Check(t, ada.Process.Signal(os.Interrupt))
	ada.awaitLine(t, "msg=left")
	if ben := s.wantNewcomerTrue("ben"); slices.Max(ben.loaded) > 0 {
		t.Errorf("it is given the states of steps %v", ben.loaded)
	}
}

func TestFirstWeightsReachTheArchiveBeforeTheyAreFixed(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.enlist("ada", 1), s.startArchive("0")
	s.awaitStatus("has a copy of 0 of")
	s.say("pause", "--dir=run")
	s.follow(ada)
	s.handIn(ada.volunteer)
	killAll(ada.process, archive)
	s.startArchive("0")
	if reply := testkit.Must(s.join("ben", 2).CatchUp(s.ctx)); reply.State == nil || reply.State.Path == "" {
		t.Errorf("it is given the state %+v", reply.State)
	}
}

func TestALoneMembersModelIsNotExportedOnceANewcomerHasComputedAnother(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.startArchive("0")
	eve := s.enlist("eve", 1)
	eve.drift = 1
	s.archiveSteps(2, eve)
	ben := s.enlist("ben", 3)
	s.follow(ben)
	testkit.Check(t, ben.save(s.ctx))
	s.awaitStatus("have differed")
	killAll(eve.process, ben.process)
	testkit.Eventually(t, "the refusal", func() bool {
		printed, err := s.command("export", "--dir=archive", t.TempDir()).CombinedOutput()
		return err != nil && strings.Contains(string(printed), "the ledger no longer names it")
	})
}

func TestALoneMembersNextTrainerComputesAWithdrawnCheckpointAgain(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.startArchive("0")
	ada := s.enlist("ada", 1)
	s.archiveSteps(2, ada)
	eve := s.enlist("eve", 3)
	eve.drift = 1
	s.follow(eve)
	testkit.Check(t, eve.save(s.ctx))
	s.awaitStatus("weights of ada are in doubt")
	s.awaitStatus("An export needs your word")
	s.say("revoke", "--dir=run", "eve")
	ada.forget()
	ada.loaded = nil
	if s.follow(ada); slices.Contains(ada.loaded, s.step) {
		t.Fatalf("the trainer is given the states %v, of which the last is the one in doubt", ada.loaded)
	}
	s.archiveSteps(0, ada)
	s.wantExport(2)
}
