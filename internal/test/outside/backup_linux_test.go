package outside_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// restore replaces the coordinator by one from a backup of some step.
func (s *swarm) restore(backup string, step uint64) {
	if s.coordinator != nil {
		killAll(s.coordinator)
	}
	s.restored, s.step = filepath.Base(testkit.Must(os.MkdirTemp(s.dir, "run-"))), step
	s.say("restore", "--yes", "--dir="+s.restored, "--address="+s.address, backup)
	s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir="+s.restored)
}

func TestAnExportRefusesAStepThatARestoreHasLost(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.coordinator.awaitLine(t, "msg=serving")
	s.say("backup", "--dir=run", "backup.zip")
	ada, archive := s.archiveFirstStep()
	if printed := s.wantExport(1); strings.Contains(printed, "Warning") {
		t.Errorf("before the restore it prints %q", printed)
	}
	killAll(ada.process, archive)
	s.restore("backup.zip", 0)
	s.wantCommit(s.join("ben", 2))
	s.wantRefusal("not the run's step 1", "export", "--dir=archive", "model")
	s.wantRefusal("not the run's step 1", "export", "--dir=archive", "--step=1", "model")
}

// outgrow goes on until an archive that keeps no older checkpoints has let some go.
func (s *swarm) outgrow(all ...*learner) {
	s.Helper()
	passed := s.step + 1
	for range 4 {
		s.archiveSteps(1, all...)
	}
	testkit.Eventually(s, "a checkpoint deleted", func() bool { return s.archived(fmt.Sprint("checkpoints/stage-0-step-", passed)) == nil })
}

// outgrowBackup makes a backup at step 4, with a checkpoint of step 2, and kills all but the coordinator some steps later.
func (s *swarm) outgrowBackup() {
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0", "--history-gb=0")
	s.archiveSteps(2, ada, ben)
	s.train(1, ada, ben)
	s.noteTruth(s.wantCommit(ada.volunteer, ben.volunteer), []*learner{ada, ben})
	s.say("backup", "--dir=run", "backup.zip")
	s.outgrow(ada, ben)
	killAll(ada.process, ben.process, archive)
}

func TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.outgrowBackup()
	s.restore("backup.zip", 4)
	archive := s.startArchive("0", "--history-gb=0")
	archive.awaitLine(t, "set a state aside")
	cai, dov := s.wantNewcomerTrue("cai"), s.wantNewcomerTrue("dov")

	// It is still the last backup, though the restored ledger is from before it was made.
	s.train(32, cai, dov) // beyond what the backup had reserved
	s.outgrow(cai, dov)
	killAll(cai.process, dov.process, archive)
	s.restore("backup.zip", 4)
	s.startArchive("0")
	s.wantNewcomerTrue("eli")
}

// The files are where an older release puts them that starts thousands of steps later.
func TestARestoreDecidesWhatBecomesOfFilesThatWereTooOld(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.outgrowBackup()
	tooOld := filepath.Join(s.dir, "archive", "set-aside", "too-old")
	testkit.Check(t, os.MkdirAll(tooOld, 0o700))
	for _, folder := range []string{"checkpoints", "steps"} {
		testkit.Check(t, os.Rename(filepath.Join(s.dir, "archive", folder), filepath.Join(tooOld, folder)))
	}
	s.restore("backup.zip", 4)
	s.startArchive("0")
	s.finish(s.wantNewcomerTrue("cai"), s.wantNewcomerTrue("dov"))
	s.awaitExportable()
	s.wantExport(4)
}

// The first weights are a pipe, so copying them takes as long as the test likes.
func TestTheArchiveKeepsTheStateOfABackupThatIsSlow(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0", "--history-gb=0")
	s.archiveSteps(2, ada, ben)
	path := filepath.Join(s.dir, "run", firstweights.FileName)
	testkit.Check(t, syscall.Mkfifo(path, 0o600))
	s.start((*exec.Cmd).Start, "backup", "--dir=run", "backup.zip")
	testkit.Eventually(t, "the ledger copied", func() bool {
		weights, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0) // it fails until there is a reader
		if err == nil {
			t.Cleanup(func() { weights.Close() })
		}
		return err == nil
	})
	// Another backup fails meanwhile, and takes back no reservation but its own.
	s.wantRefusal("choose another name", "backup", "--dir=run", "ada")
	s.train(64, ada, ben)
	s.archiveSteps(0, ada, ben)
	testkit.Eventually(t, "a checkpoint deleted", func() bool {
		return s.archived("checkpoints/stage-0-step-[34][0-9]") == nil || s.archived("steps/stage-0-step-40") == nil
	})
	s.wantExport(2, "--step=2")
}

func TestABackupThatFailsLeavesTheLastOneItsState(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--weights="+weightsFile(t, values))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0", "--history-gb=0")
	s.archiveSteps(2, ada, ben)
	s.say("backup", "--dir=run", "sound.zip")
	s.archiveSteps(1, ada, ben)
	testkit.Check(t, os.WriteFile(filepath.Join(s.dir, "run", firstweights.FileName), []byte("damaged"), 0o600))
	s.wantRefusal("let it replace no other backup", "backup", "--dir=run", "damaged.zip")
	if s.outgrow(ada, ben); s.archived("checkpoints/stage-0-step-2") == nil {
		t.Error("the only sound backup is of step 2, and the archive has let its state go")
	}
}

func TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0", "--history-gb=0")
	s.archiveSteps(2, ada, ben)
	if printed := string(testkit.Must(s.command("backup", "--dir=run", "first.zip").CombinedOutput())); strings.Contains(printed, "Warning") {
		t.Errorf("beside the archive it prints %q", printed)
	}
	s.archiveSteps(1, ada, ben)
	archive.signal(syscall.SIGTERM)
	s.awaitStatus("The archive does not answer")
	s.train(1, ada, ben)
	s.noteTruth(s.wantCommit(ada.volunteer, ben.volunteer), []*learner{ada, ben})
	s.wantRefusal("no archive is known", "backup", "--dir=run", "second.zip")
	<-archive.exited
	archive = s.startArchive("0", "--history-gb=0")
	s.awaitStatus("up to date, at step 5.")
	s.outgrow(ada, ben)
	killAll(ada.process, ben.process)
	for backup, step := range map[string]uint64{"first.zip": 2, "second.zip": 5} {
		killAll(archive)
		s.restore(backup, step)
		archive = s.startArchive("0")
		killAll(s.wantNewcomerTrue(fmt.Sprint("new", step)).process)
	}
}

// The archive's folder is gone too, so all that is left of the weights is what the trainers have.
func TestTrainersThatBringTheirOwnWeightsOfABackupsStepLetTheRunGoOn(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.train(3, ada, ben)
	testkit.Check(t, s.command("backup", "--dir=run", "--best-effort", "backup.zip").Run())
	killAll(ada.process, ben.process)
	s.restore("backup.zip", 3)
	cai, dov := s.enlist("cai", 1), s.enlist("dov", 3)
	for _, l := range []*learner{cai, dov} {
		l.move(ada.State, ada.History, ada.weight)
	}
	s.train(2, cai, dov)
	s.finish(cai, dov)
	s.wantNewcomerTrue("eli")
}

func TestABackupOfALoneVolunteersStepsLetsANewcomerRecomputeThem(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.enlist("ada", 1), s.startArchive("0", "--history-gb=0")
	s.follow(ada)
	ada.lie = 666
	s.train(3, ada)
	s.say("backup", "--dir=run", "backup.zip")
	killAll(ada.process, archive)
	s.restore("backup.zip", 3)
	s.startArchive("0")
	s.wantNewcomerTrue("ben")
}

func TestABackupFailsWithoutAnArchiveThoughItsLeaderHasHeardNobodyWithAState(t *testing.T) {
	t.Parallel()
	for _, hasPeer := range []bool{false, true} {
		t.Run(fmt.Sprint(hasPeer), func(t *testing.T) {
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			ada := &learner{volunteer: s.join("ada", 1)}
			s.train(1, ada)
			s.finish(ada)
			s.awaitStatus("The run has no archive")
			s.train(1, ada)
			killAll(ada.process, s.coordinator)
			if s.start((*exec.Cmd).Start, "coordinator", "--dir=run"); hasPeer {
				s.join("ben", 2)
			} else {
				s.awaitStatus("conducting")
			}
			s.wantRefusal("no archive is known", "backup", "--dir=run", "backup.zip")
		})
	}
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
	for _, hasState := range []bool{false, true} {
		s := newSwarm(t, testkit.CoordinatorAddress(t))
		ada := &learner{volunteer: s.join("ada", 1)}
		if hasState {
			s.train(1, ada)
			s.finish(ada)
			s.awaitStatus("The run has no archive")
		}
		s.wantCommit(ada.volunteer)
		if killAll(ada.process, s.coordinator); hasState {
			s.wantNoBackup("no archive is known", "backup.zip")
		} else {
			s.say("backup", "--dir=run", "backup.zip")
		}
	}
}

// restoreWithout restores a backup from before a volunteer enrolled, and has that one come back.
func restoreWithout(t *testing.T, name string) (*swarm, *volunteer) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.say("backup", "--dir=run", "backup.zip")
	killAll(ada.process, s.join(name, 2).process, s.coordinator)
	s.say("restore", "--yes", "--dir=restored", "--address="+s.address, "backup.zip")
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
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.coordinator.awaitLine(t, "msg=serving")
	s.say("backup", "--dir=run", "earlier.zip")
	ada, archive := s.archiveFirstStep()
	s.train(1, ada)
	s.say("backup", "--dir=run", "last.zip")
	killAll(ada.process, archive)

	s.restore("earlier.zip", 0)
	archive = s.startArchive("0")
	testkit.Eventually(t, "the state and the results set aside", func() bool { return s.archived("*/stage-0-step-[12]") == nil })
	ben := s.enlist("ben", 2)
	ben.lie = 666 // so the first weights are others
	s.follow(ben)
	s.wantCommit(ben.volunteer)
	testkit.Eventually(t, "the first weights set aside", func() bool { return s.archived("set-aside/lost/checkpoints/stage-0-step-0") != nil })
	killAll(ben.process, archive)

	s.restore("last.zip", 2)
	s.startArchive("0")
	s.wantNewcomerTrue("cai")
}

func TestABackupStillWorksAfterARollbackThatTheArchiveWasOffFor(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=3s")
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	s.archiveSteps(2, ada, ben)
	s.archiveSteps(1, ada, ben)
	s.say("backup", "--dir=run", "backup.zip")
	killAll(archive)
	s.rewind(2)
	if printed := s.wantExport(2); strings.Contains(printed, "has reached") || !strings.Contains(printed, "gave up step 3") {
		t.Errorf("it prints %q", printed)
	}
	archive = s.startArchive("0")
	archive.awaitLine(t, "set a state aside")
	killAll(ada.process, ben.process, archive)
	s.restore("backup.zip", 3)
	s.startArchive("0")
	s.wantNewcomerTrue("cai")
}
