package outside_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func (s *swarm) startArchive(port string) *process {
	return s.start((*exec.Cmd).Start, "archive", "--dir=archive", "--port="+port, s.say("invite", "--dir=run", "--coordinator"))
}

// saveState has the volunteers save the same state after the last step.
func (s *swarm) saveState(all ...*volunteer) {
	s.Helper()
	state := safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "w", Type: "U8", Shape: []uint64{1}, Data: io.NewSectionReader(strings.NewReader("w"), 0, 1)},
	}}
	path := filepath.Join(s.dir, "state")
	testkit.Check(s, os.WriteFile(path, testkit.Must(io.ReadAll(state.Encode())), 0o600))
	for _, v := range all {
		testkit.Check(s, trainer.Client{Socket: v.Socket, State: &trainer.State{Step: s.step}}.Save(s.ctx, path))
	}
}

func (s *swarm) awaitStatus(words string) {
	s.Helper()
	testkit.Eventually(s, "a status with "+words, func() bool {
		printed, _ := s.command("status", "--dir=run").Output()
		return strings.Contains(string(printed), words)
	})
}

func TestAnArchiveCopiesAStageThatIsWhollyBehindNAT(t *testing.T) {
	if !isolated(t) {
		return
	}
	router, s := newRouter(t, "neither", 7300, 7500, 7600), newSwarm(t, serverIP+":7300")
	s.startArchive("7600")
	// It owns the vector, but has no state, and so the archive is not sent to it.
	server := s.startPeer((*exec.Cmd).Start, "server", 1, "--port=7500")
	s.await(server, "reachable", isReachable)
	home := s.startPeer(router.startAtHome, "home", 2, "--no-ask-router")
	s.await(home, "placed", func(status trainer.Status) bool { return status.Joined })
	s.admit(server, home)
	s.saveState(home)
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	home.State = &trainer.State{Step: s.step}
	s.wantCommit(server, home)
	s.awaitStatus(fmt.Sprintf("up to date, at step %d.", s.step))
}

func TestAnExportWarnsOfAStepThatARestoreHasLost(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.say("backup", "--dir=run", "backup.zip")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	if printed := s.say("export", "--dir=archive", "before"); strings.Contains(printed, "Warning") {
		t.Errorf("before the restore it prints %q", printed)
	}
	killAll(ada.process, archive, s.coordinator)
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	s.step = 0
	s.wantCommit(s.join("ben", 2))
	if printed := s.say("export", "--dir=archive", "after"); !strings.Contains(printed, "not the run's step 1") {
		t.Errorf("it prints %q", printed)
	}
}

func TestAnExportPassesOverAStateThatRestsOnARevokedKey(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.join("ada", 1), s.join("ben", 2), s.startArchive("0")
	s.admit(ada, ben)
	for _, saver := range []*volunteer{ada, ben} {
		s.wantCommit(ada, ben)
		s.saveState(saver)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	killAll(archive) // so that only the ledger knows
	s.say("revoke", "--dir=run", "ben")
	if printed := s.say("export", "--dir=archive", "earlier"); !strings.Contains(printed, fmt.Sprintf("after step %d ", s.step-1)) {
		t.Errorf("it prints %q", printed)
	}
	s.say("revoke", "--dir=run", "ada")
	refusal, err := s.command("export", "--dir=archive", "none").CombinedOutput()
	_, id, found := strings.Cut(strings.TrimSpace(string(refusal)), "--trust ")
	if err == nil || !found {
		t.Fatalf("with both revoked, it prints %q", refusal)
	}
	if printed := s.say("export", "--dir=archive", "--trust="+id, "last"); !strings.Contains(printed, fmt.Sprintf("after step %d ", s.step)) {
		t.Errorf("when it is asked for, it prints %q", printed)
	}
}

// outgrowBackup makes a backup at step 2, of which there is no state, and kills the run at step 6.
func (s *swarm) outgrowBackup() {
	ada, archive := s.join("ada", 1), s.startArchive("0")
	for range 6 { // enough for the archive to let its first states go
		s.wantCommit(ada)
		if s.step == 2 {
			s.awaitStatus("up to date, at step 2.")
			s.say("backup", "--dir=run", "backup.zip")
			continue
		}
		s.saveState(ada)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	killAll(ada.process, archive, s.coordinator)
}

func killAll(all ...*process) {
	for _, p := range all {
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
}

// wantToGoOnFromBackup restores the run, and has a newcomer reach step 2.
func (s *swarm) wantToGoOnFromBackup(name string) (newcomer *volunteer, archive *process) {
	testkit.Check(s, os.RemoveAll(filepath.Join(s.dir, "run")))
	s.say("restore", "--dir=run", "--address="+s.address, "backup.zip")
	s.coordinator, s.step = s.start((*exec.Cmd).Start, "coordinator", "--dir=run"), 2
	archive = s.startArchive("0")
	archive.awaitLine(s.T, "set a state aside")
	v := s.join(name, 2)
	s.reach(v)
	return v, archive
}

func TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.outgrowBackup()
	ben, archive := s.wantToGoOnFromBackup("ben")

	// It is still the last backup, though the restored ledger is from before it was made.
	ben.State, ben.History = nil, ""
	for range 5 {
		s.wantCommit(ben)
		testkit.Check(t, trainer.Client{Socket: ben.Socket, State: &trainer.State{Step: s.step}, History: s.historyAt(ben)}.Save(s.ctx, filepath.Join(s.dir, "state")))
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	killAll(ben.process, archive, s.coordinator)
	s.wantToGoOnFromBackup("cai")
}

func (s *swarm) historyAt(v *volunteer) string {
	return testkit.Must(v.Result(s.ctx, s.step)).Receipt.History
}

// The files are where an archive puts them that starts thousands of steps later.
func TestARestoreDecidesWhatBecomesOfFilesThatWereTooOld(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.outgrowBackup()
	tooOld := filepath.Join(s.dir, "archive", "set-aside", "too-old")
	testkit.Check(t, os.MkdirAll(tooOld, 0o700))
	for _, folder := range []string{"checkpoints", "steps"} {
		testkit.Check(t, os.Rename(filepath.Join(s.dir, "archive", folder), filepath.Join(tooOld, folder)))
	}
	s.wantToGoOnFromBackup("ben")
	if printed := s.say("export", "--dir=archive", "model"); !strings.Contains(printed, "after step 1 ") {
		t.Errorf("a lost step hides the run's own model: %s", printed)
	}
}

// The first weights are a pipe, so copying them takes as long as the test likes.
func TestTheArchiveKeepsTheStateOfABackupThatIsSlow(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.startArchive("0")
	advance := func() {
		s.wantCommit(ada)
		s.saveState(ada)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	advance()
	path := filepath.Join(s.dir, "run", "first-weights.safetensors")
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
	s.wantRefusal("choose another name", "backup", "--dir=run", "state")
	for range 30 {
		if advance(); testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*"))) == nil {
			t.Fatal("the backup is of step 1, and the archive has let its state go")
		}
	}
}

// reach has a newcomer follow its peer's lead to the swarm's last step.
func (s *swarm) reach(v *volunteer) {
	s.Helper()
	testkit.Eventually(s, fmt.Sprint("a newcomer at step ", s.step), func() bool {
		reply, _ := v.CatchUp(s.ctx) // it may ask before the archive is back
		if reply.State != nil {
			v.State, v.History = &trainer.State{Step: reply.State.Step}, reply.History
		} else if reply.Receipt != nil {
			v.State, v.History = &trainer.State{Step: reply.Receipt.Step}, reply.Receipt.History
		}
		return reply.Current && v.State.Step == s.step
	})
}

func TestAConfirmedStepOutlivesTheDiskOfItsOnlyMember(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	for range 3 {
		ada.State = &trainer.State{Step: s.step}
		s.wantCommit(ada)
	}
	killAll(ada.process, archive) // which has perhaps yet to hear of that commit
	if kept := testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "*", "stage-0-step-4-*"))); kept == nil {
		t.Fatal("step 4 is confirmed, and is on one disk")
	}
	s.startArchive("0")
	s.reach(s.join("ben", 2))
}

func TestTheLastStepOfAKilledRunIsExportedOnlyOnTheOrganisersWord(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.join("ada", 1), s.join("ben", 2)
	s.startArchive("0")
	s.admit(ada, ben)
	s.saveState(ada, ben)
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	s.wantCommit(ada, ben)
	killAll(ben.process)
	sketch := []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
	testkit.Check(t, trainer.Client{Socket: ada.Socket, State: &trainer.State{Step: s.step}, Sketch: sketch}.Save(s.ctx, filepath.Join(s.dir, "state")))

	var printed string
	tries := 0
	testkit.Eventually(t, "the survivor's state in the archive", func() bool {
		tries++
		printed = s.say("export", "--dir=archive", fmt.Sprint("model-", tries))
		return strings.Contains(printed, "--trust ")
	})
	if !strings.Contains(printed, fmt.Sprintf("state after step %d to", s.step-1)) {
		t.Errorf("unasked, it prints %q", printed)
	}
	_, id, _ := strings.Cut(printed, "--trust ")
	testkit.Eventually(t, "an export of the last step", func() bool { // the file is named before it is whole
		tries++
		return strings.Contains(s.say("export", "--dir=archive", "--trust="+id[:16], fmt.Sprint("model-", tries)), fmt.Sprintf("state after step %d to", s.step))
	})
}

// An archive that cannot write is waited for neither by small stages nor by peers that part.
func TestNoClaimMakesAnArchiveDoubtItsDisk(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t)
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.wantCommit(ada)
	empty := madeUp(1)
	empty.Step, empty.SizeBytes, empty.Sketch = s.step, 0, &pb.Sketch{}
	s.seat("mallory", empty)
	time.Sleep(3 * time.Second) // for the stage to come to rest
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	if strings.Contains(archive.logged(), "cannot write") {
		t.Error("the archive says that it cannot write")
	}
}

// The stage has no volunteer left when the run ends, and none had saved the last step.
func TestALastStateThatNobodyHasSavedIsMissedByTheExportUntilTwoNewcomersReplayIt(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.startArchive("0")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	ada.State = &trainer.State{Step: s.step}
	s.wantCommit(ada)
	killAll(ada.process)
	if printed := s.say("export", "--dir=archive", "early"); !strings.Contains(printed, "after step 1 ") || !strings.Contains(printed, "two new trainers") {
		t.Errorf("it prints %q", printed)
	}
	for _, newcomer := range []*volunteer{s.join("ben", 2), s.join("cai", 3)} {
		s.reach(newcomer)
		testkit.Check(t, newcomer.Save(s.ctx, filepath.Join(s.dir, "state")))
	}
	s.awaitStatus("export would be of step 2.")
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

func TestTheStepThatFollowsAStagesFirstStateAtOnceIsOnTwoDisks(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.wantCommit(ada)
	s.awaitStatus("has a copy of 0 of")
	s.saveState(ada)
	ada.State = &trainer.State{Step: s.step}
	s.wantCommit(ada)
	killAll(ada.process, archive)
	if kept := testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "*", "stage-0-step-2-*"))); kept == nil {
		t.Error("step 2 is confirmed, and is on one disk")
	}
}

func TestABackupThatIsMadeWhileTheArchiveIsAwaySaysSoAndLosesNothing(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	backUp := func(name string) string {
		return string(testkit.Must(s.command("backup", "--dir=run", name).CombinedOutput()))
	}
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	if printed := backUp("first.zip"); strings.Contains(printed, "Warning") {
		t.Errorf("beside the archive it prints %q", printed)
	}
	advance := func() {
		s.wantCommit(ada)
		s.saveState(ada)
	}
	advance()
	s.awaitStatus("export would be of step 2.")
	archive.signal(syscall.SIGTERM)
	s.awaitStatus("The archive does not answer")
	s.wantCommit(ada)
	s.wantCommit(ada)
	s.wantRefusal("no archive is known", "backup", "--dir=run", "second.zip")
	advance()
	<-archive.exited
	s.startArchive("0")
	for range 4 {
		advance()
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	for _, name := range []string{"checkpoints/stage-0-step-1", "checkpoints/stage-0-step-2", "steps/stage-0-step-3", "steps/stage-0-step-4"} {
		if testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", name+"-*"))) == nil {
			t.Errorf("the backups are of steps 1 and 4, and the archive lacks %s", name)
		}
	}
}

func TestAnExportWithNoCoordinatorPassesOverAStateThatATieHasTakenBack(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=5s")
	ada, archive := s.join("ada", 1), s.startArchive("0")
	ada.Sketch = []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
	ada.State = &trainer.State{}
	s.wantCommit(ada)
	s.saveState()
	ada.State = &trainer.State{Step: s.step}
	testkit.Check(t, ada.Save(s.ctx, filepath.Join(s.dir, "state")))
	s.awaitStatus("export would be of step 1.")
	ben := s.join("ben", 2)
	ben.Sketch = []trainer.SketchPart{{Name: "weights", Values: []float32{2}}}
	testkit.Eventually(t, "a tie", func() bool {
		ada.State, ben.State = &trainer.State{Step: s.step}, &trainer.State{Step: s.step}
		bens, adas := s.handIn(ben), s.handIn(ada)
		s.step++
		_, _ = bens() // it may have no seat yet
		_, err := adas()
		return err != nil
	})
	testkit.Eventually(t, "the tie in the archive's folder", func() bool {
		return testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "*.dispute"))) != nil
	})
	killAll(ada.process, ben.process, archive, s.coordinator)
	s.wantRefusal("another has since contradicted", "export", "--dir=archive", "model")
}
