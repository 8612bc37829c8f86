package outside_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
	"github.com/commonweal/swarmweave/trainer"
)

// The archive is killed too, at once, so that it has only what the commit waited for.
func TestTheStepsBeforeAnyIsSavedOutliveTheDiskOfTheirOnlyMember(t *testing.T) {
	for _, c := range []struct {
		steps        int
		firstWeights string
	}{{1, "named by the ledger"}, {3, "named by the ledger"}, {1, "made by every trainer"}, {3, "made by every trainer"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			ada, archive := s.join("ada", 1), s.startArchive("0")
			if c.firstWeights == "named by the ledger" {
				testkit.Must(ada.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}))
			}
			s.awaitStatus("has a copy of 0 of") // which ends once the first weights are saved
			for reply := testkit.Must(ada.CatchUp(s.ctx)); !reply.Current; reply = testkit.Must(ada.CatchUp(s.ctx)) {
				if ada.State, ada.History = (&trainer.State{}), reply.History; reply.Save {
					testkit.Check(t, ada.Save(s.ctx, weightsFile(t, values)))
					ada.State = nil
				}
			}
			for range c.steps {
				receipt := s.wantCommit(ada)
				ada.State, ada.History = &trainer.State{Step: s.step}, receipt.History
			}
			killAll(ada.process, archive)
			s.startArchive("0")
			s.reach(s.join("ben", 2))
			s.wantRefusal("no step of which", "export", "--dir=archive", "model")
		})
	}
}

// tieWith has a newcomer contradict a replica that has been alone.
func (s *swarm) tieWith(alone *volunteer) *volunteer {
	newcomer := s.join("ben", 2)
	newcomer.Sketch = []trainer.SketchPart{{Name: "weights", Values: []float32{2}}}
	testkit.Eventually(s, "a tie", func() bool {
		alone.State, newcomer.State = &trainer.State{Step: s.step}, &trainer.State{Step: s.step}
		theirs, its := s.handIn(newcomer), s.handIn(alone)
		s.step++
		_, _ = theirs() // it may have no seat yet
		_, err := its()
		return err != nil
	})
	return newcomer
}

// archiveLoneWord leaves an archive with the state of step 1, on the word of the only replica.
func (s *swarm) archiveLoneWord() (ada *volunteer, archive *process) {
	ada, archive = s.join("ada", 1), s.startArchive("0")
	ada.Sketch, ada.State = []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}, &trainer.State{}
	s.wantCommit(ada)
	s.saveState()
	ada.State = &trainer.State{Step: s.step}
	testkit.Check(s, ada.Save(s.ctx, filepath.Join(s.dir, "state")))
	s.awaitStatus("export would be of step 1.")
	return ada, archive
}

func TestARestoreGivesNoStateBackThatALaterTieHadTaken(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=5s")
	ada, archive := s.archiveLoneWord()
	s.say("backup", "--dir=run", "backup.zip")
	ben := s.tieWith(ada)
	disputeBytes := func() int {
		encoded, _ := os.ReadFile(filepath.Join(s.dir, "archive", "stage-0.dispute"))
		return len(encoded)
	}
	testkit.Eventually(t, "the tie in the archive's folder", func() bool { return disputeBytes() > 0 })
	killAll(ada.process, ben.process, archive, s.coordinator)
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	s.startArchive("0")
	testkit.Eventually(t, "the restored ledger's word in the archive's folder", func() bool { return disputeBytes() == 0 })
	s.wantRefusal("another has since contradicted", "export", "--dir=archive", "model")
}

func TestAnExportWithNoCoordinatorPassesOverAStateThatATieTookBackWhileTheArchiveWasOff(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=5s")
	ada, archive := s.archiveLoneWord()
	killAll(archive)
	killAll(s.tieWith(ada).process, ada.process, s.coordinator)
	s.wantRefusal("add --trust archive", "export", "--dir=archive", "model")
	s.wantRefusal("no step of which", "export", "--dir=archive", "--trust=nobody", "model")
	s.say("export", "--dir=archive", "--trust=archive", "model") // as if there had been no tie
}

func TestALoneReplicasModelIsExportedWithNoCoordinator(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "an-offline-export-needs-trust", "add --trust archive")
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.archiveLoneWord()
	killAll(ada.process, archive, s.coordinator)
	s.say("export", "--dir=archive", "model")
}

func TestAnExportWithNoCoordinatorPassesOverAKeyThatWasRevokedWhileTheArchiveWasOff(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.join("ada", 1), s.join("ben", 2), s.startArchive("0")
	s.admit(ada, ben)
	s.saveState(ada, ben)
	testkit.Eventually(t, "two keys' word in the archive's folder", func() bool {
		return testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "*", "*.twice"))) != nil
	})
	s.wantCommit(ada, ben)
	s.saveState(ben)
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	killAll(archive)
	s.say("revoke", "--dir=run", "ben")
	killAll(s.coordinator)
	s.wantRefusal("add --trust nobody", "export", "--dir=archive", "model")
	if printed := s.say("export", "--dir=archive", "--trust=nobody", "model"); !strings.Contains(printed, fmt.Sprintf("state after step %d to", s.step-1)) {
		t.Errorf("it prints %q", printed)
	}
}

func TestABackupThatFailsLeavesTheLastOneItsState(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--weights="+weightsFile(t, values))
	ada := s.join("ada", 1)
	s.startArchive("0")
	advance := func() {
		s.wantCommit(ada)
		s.saveState(ada)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	advance()
	s.say("backup", "--dir=run", "sound.zip")
	advance()
	testkit.Check(t, os.WriteFile(filepath.Join(s.dir, "run", firstweights.FileName), []byte("damaged"), 0o600))
	s.wantRefusal("let it replace no other backup", "backup", "--dir=run", "damaged.zip")
	for range 4 {
		advance()
	}
	if testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*"))) == nil {
		t.Error("the only sound backup is of step 1, and the archive has let its state go")
	}
}

func TestABackupFailsWithoutAnArchiveThoughItsLeaderHasHeardNobodyWithAState(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("The run has no archive")
	s.wantCommit(ada)
	killAll(ada.process, s.coordinator)
	s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
	s.join("ben", 2)
	s.wantRefusal("no archive is known", "backup", "--dir=run", "backup.zip")
}

func TestABackupFailsWithoutAnArchiveWhileItsCoordinatorAwaitsItsPeers(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("The run has no archive")
	s.wantCommit(ada)
	killAll(ada.process, s.coordinator)
	s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
	s.awaitStatus("conducting")
	s.wantRefusal("no archive is known", "backup", "--dir=run", "backup.zip")
}

// wantNoBackup wants one to fail, but to save the ledger, and to pass with a warning on the organiser's word.
func (s *swarm) wantNoBackup(why, name string) {
	s.Helper()
	s.wantRefusal(why, "backup", "--dir=run", name)
	testkit.Must(os.Stat(filepath.Join(s.dir, name)))
	printed, err := s.command("backup", "--dir=run", "--best-effort", "another-"+name).CombinedOutput()
	if err != nil || !strings.Contains(string(printed), "Warning: "+why) {
		s.Errorf("with --best-effort it prints %q (%v)", printed, err)
	}
}

func TestABackupOfAStoppedCoordinatorFailsOnlyIfItsRunHasAState(t *testing.T) {
	t.Parallel()
	for _, hasState := range []bool{false, true} {
		s := newSwarm(t, testkit.CoordinatorAddress(t))
		ada := s.join("ada", 1)
		if s.wantCommit(ada); hasState {
			s.saveState(ada)
			s.awaitStatus("The run has no archive")
		}
		s.wantCommit(ada)
		if killAll(ada.process, s.coordinator); hasState {
			s.wantNoBackup("no archive is known", "backup.zip")
		} else {
			s.say("backup", "--dir=run", "backup.zip")
		}
	}
}

// The archive starts too late for the results that lead to the lone replica's state, so a tie would leave no way to it.
func TestABackupFailsIfATieCouldTakeItsWeightsBack(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	ada.Sketch, ada.State = []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}, &trainer.State{}
	s.saveState()
	for range 130 {
		s.wantCommit(ada)
		ada.State = &trainer.State{Step: s.step}
	}
	testkit.Check(t, ada.Save(s.ctx, filepath.Join(s.dir, "state")))
	s.startArchive("0")
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	s.wantNoBackup("no archive is known to keep sound weights", "backup.zip")
}

func TestAnArchivedStateWhoseLengthIsDamagedIsNotTakenForHalfFetched(t *testing.T) {
	for name, size := range map[string]func(int64) int64{"grown": func(old int64) int64 { return old + 512 }, "emptied": func(int64) int64 { return 0 }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			ada, _ := s.archiveLoneWord()
			killAll(ada.process)
			path := testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*")))[0]
			old := testkit.Must(os.Stat(path)).Size()
			if testkit.Check(t, os.Truncate(path, size(old))); name == "emptied" {
				s.awaitStatus("has damaged 1 file")
				return
			}
			testkit.Eventually(t, "the file mended", func() bool { return testkit.Must(os.Stat(path)).Size() == old })
			s.say("export", "--dir=archive", "model")
		})
	}
}

func TestAStateThatIsEmptiedWhileTheArchiveIsOffIsCalledDamaged(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.archiveLoneWord()
	killAll(ada.process, archive)
	testkit.Check(t, os.Truncate(testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*")))[0], 0))
	s.wantRefusal("state of step 1 is damaged", "export", "--dir=archive", "model")
	s.startArchive("0")
	s.awaitStatus("has damaged 1 file")
}

func TestStatusPromisesNoExportOfARevokedKeysState(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.archiveLoneWord()
	s.say("revoke", "--dir=run", "ada")
	s.awaitStatus("an export passes it over")
	if printed := s.say("status", "--dir=run"); strings.Contains(printed, "export would be") {
		t.Errorf("it prints %q", printed)
	}
}

// The joiner's trainer computes other weights than the lone replica had, and saves them on its way. The two never meet, so there is no tie.
func TestAnExportPassesOverADepartedReplicasStateThatAJoinerHasRecomputedOtherwise(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, _ := s.archiveLoneWord()
	s.wantCommit(ada)
	killAll(ada.process)
	ben := s.join("ben", 2)
	for ben.State == nil || ben.State.Step < 1 {
		if reply := testkit.Must(ben.CatchUp(s.ctx)); reply.State != nil {
			ben.State, ben.History = &trainer.State{Step: reply.State.Step}, reply.History
		} else {
			ben.State, ben.History = &trainer.State{Step: reply.Receipt.Step}, reply.Receipt.History
		}
	}
	saver := ben.Client
	saver.Sketch = []trainer.SketchPart{{Name: "weights", Values: []float32{2}}}
	testkit.Check(t, saver.Save(s.ctx, weightsFile(t, values)))
	s.reach(ben)
	s.awaitStatus("an export passes it over")
	s.wantRefusal("so it may be wrong", "export", "--dir=archive", "model")
}

func TestACoordinatorThatStartsOnAFullDiskGoesOnOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	disk := smalldisk.New(t, 160<<20)
	dir := "--dir=" + filepath.Join(disk, "run")
	s := newRun(t, testkit.CoordinatorAddress(t), dir)
	s.coordinator = s.start((*exec.Cmd).Start, "coordinator", dir)
	ada := s.join("ada", 1)
	s.wantCommit(ada)
	free := smalldisk.Fill(t, disk)
	killAll(s.coordinator)
	s.start((*exec.Cmd).Start, "coordinator", dir).awaitLine(t, "until its disk has room")
	free()
	s.wantCommit(ada)
}

// restoreWithout restores a backup from before a volunteer enrolled, and has that one come back.
func restoreWithout(t *testing.T, name string) (*swarm, *volunteer) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.say("backup", "--dir=run", "backup.zip")
	killAll(ada.process, s.join(name, 2).process, s.coordinator)
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	return s, s.join(name, 2)
}

func TestAVolunteerThatARestoreHasForgottenIsRevokedByNameWithItsInvite(t *testing.T) {
	t.Parallel()
	s, _ := restoreWithout(t, "ben")
	s.say("revoke", "--dir=restored", "--and-its-invite", "ben")
	s.wantRefusal("the invite was withdrawn", "peer", "--dir=disguise", "--port=0", s.invite)
}

func TestTheInviteOfAForgottenVolunteerIsWithdrawnAfterItHasBeenRevoked(t *testing.T) {
	t.Parallel()
	s, ben := restoreWithout(t, "ben")
	s.say("revoke", "--dir=restored", "ben")
	<-ben.exited
	s.say("revoke", "--dir=restored", "--and-its-invite", "ben")
	s.wantRefusal("the invite was withdrawn", "peer", "--dir=disguise", "--port=0", s.invite)
}

func TestTheLastBackupStillWorksAfterAnEarlierOneHasBeenRestored(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.say("backup", "--dir=run", "earlier.zip")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	ada.State = &trainer.State{Step: s.step}
	s.wantCommit(ada)
	s.say("backup", "--dir=run", "last.zip")
	killAll(ada.process)
	for _, backup := range []string{"earlier", "last"} {
		killAll(archive, s.coordinator)
		s.say("restore", "--dir="+backup, "--address="+s.address, backup+".zip")
		s.coordinator, archive = s.start((*exec.Cmd).Start, "coordinator", "--dir="+backup), s.startArchive("0")
		if backup == "earlier" {
			testkit.Eventually(t, "the state and the result set aside", func() bool {
				return testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "*", "stage-0-step-[12]-*[0-9]"))) == nil
			})
		}
	}
	s.reach(s.join("ben", 2))
}

func TestABackupStillWorksAfterARollbackThatTheArchiveWasOffFor(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=3s")
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	s.say("backup", "--dir=run", "backup.zip")
	killAll(ada.process, archive)
	ben := s.join("ben", 2)
	ben.State = &trainer.State{}
	go func() {
		for s.ctx.Err() == nil {
			_, _ = ben.CatchUp(s.ctx) // it is stuck
			time.Sleep(100 * time.Millisecond)
		}
	}()
	testkit.Eventually(t, "a rollback", func() bool {
		_ = s.command("rollback", "--dir=run", "--yes").Run() // until it is offered
		return strings.Contains(s.coordinator.logged(), "decided stage=0 step=2 ")
	})
	archive = s.startArchive("0")
	archive.awaitLine(t, "set a state aside")
	killAll(ben.process, archive, s.coordinator)
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	s.startArchive("0")
	s.reach(s.join("cai", 3))
}
