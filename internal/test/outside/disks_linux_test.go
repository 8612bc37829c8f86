package outside_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/archivestore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
)

// archiveFirstStep leaves an archive with a checkpoint of step 1.
func (s *swarm) archiveFirstStep() (ada *learner, archive *process) {
	ada, archive = s.enlist("ada", 1), s.startArchive("0")
	s.archiveSteps(1, ada)
	return ada, archive
}

func TestAnArchivedStateWhoseLengthIsDamagedIsNotTakenForHalfFetched(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]func(int64) int64{"grown": func(old int64) int64 { return old + 512 }, "emptied": func(int64) int64 { return 0 }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			ada, _ := s.archiveFirstStep()
			killAll(ada.process)
			path := testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*")))[0]
			old := testkit.Must(os.Stat(path)).Size()
			if testkit.Check(t, os.Truncate(path, size(old))); name == "emptied" {
				s.awaitStatus("has damaged 1 file")
				return
			}
			testkit.Eventually(t, "the file mended", func() bool { return testkit.Must(os.Stat(path)).Size() == old })
			s.wantExport(1)
		})
	}
}

func TestAStateThatIsEmptiedWhileTheArchiveIsOffIsCalledDamaged(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.archiveFirstStep()
	killAll(ada.process, archive)
	testkit.Check(t, os.Truncate(testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", "stage-0-step-1-*")))[0], 0))
	s.wantRefusal("state of step 1 is damaged", "export", "--dir=archive", "model")
	s.startArchive("0")
	s.awaitStatus("has damaged 1 file")
}

func TestWhatTheArchivesDiskDamagesIsSetAsideAndFetchedAgain(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.archiveFirstStep()
	for _, pattern := range []string{"checkpoints/stage-0-step-1", "steps/stage-0-step-1", "checkpoint-records/step-1"} {
		for _, path := range s.archived(pattern) {
			file := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
			testkit.Must(file.WriteAt([]byte("rot"), 20))
			testkit.Check(t, file.Close())
		}
	}
	s.awaitStatus("has damaged 2 files. It has replaced what it needs")
	s.awaitStatus("up to date, at step 1. An export would be of step 1.")
	if s.wantExport(1); len(s.archived("set-aside/damaged/*/stage-0-step-1")) != 2 {
		t.Error("the damaged files are not kept")
	}
}

func TestAnOlderCheckpointThatIsDamagedIsFoundAndNotExported(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0")
	for range 4 {
		s.archiveSteps(2, ada, ben)
	}
	testkit.Check(t, os.Truncate(s.archived("checkpoints/stage-0-step-2")[0], 100))
	s.wantRefusal("state of step 2 is damaged", "export", "--dir=archive", "--step=2", "model")
	s.awaitStatus("has damaged 1 file")
	s.wantExport(s.step)
}

func TestAStateWhoseRecordIsDamagedWhileTheArchiveIsOffIsNotDeleted(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	for range 4 {
		s.archiveSteps(2, ada, ben)
	}
	killAll(archive)
	for _, path := range s.archived("checkpoint-records/step-2") {
		testkit.Check(t, os.Truncate(path, 9))
	}
	s.startArchive("0").awaitLine(t, "cannot read a checkpoint's record")
	if s.archiveSteps(2, ada, ben); s.archived("checkpoints/stage-0-step-2") == nil {
		t.Error("it is deleted")
	}
}

func TestAnArchiveWhoseDiskIsFullSaysSoKeepsItsOlderCheckpointsAndGoesOn(t *testing.T) {
	disk := smalldisk.New(t, 16<<20)
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	testkit.Check(t, os.Symlink(disk, filepath.Join(s.dir, "archive")))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0")
	for range 4 {
		s.archiveSteps(2, ada, ben)
	}
	free := smalldisk.Fill(t, disk)
	for !s.statusHas("The archive cannot write") {
		s.train(1, ada, ben)
	}
	free()
	s.archiveSteps(1, ada, ben)
	s.wantExport(s.step)
	s.wantExport(2, "--step=2")
}

func TestASmallStageWaitsForAsLongAsItsArchiveStaysFull(t *testing.T) {
	disk := smalldisk.New(t, 16<<20)
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=3s")
	testkit.Check(t, os.Symlink(disk, filepath.Join(s.dir, "archive")))
	ada, _ := s.archiveFirstStep()
	free := smalldisk.Fill(t, disk)
	for !s.statusHas("The archive cannot write") {
		s.train(1, ada)
	}
	s.follow(ada)
	await, answered := s.handIn(ada.volunteer), make(chan error, 1)
	go func() {
		_, err := await()
		answered <- err
	}()
	select {
	case err := <-answered:
		t.Fatalf("a second step is decided: %v", err)
	case <-time.After(30 * time.Second): // a failed write is forgotten sooner, and a deadline passes
	}
	free()
	testkit.Check(t, <-answered)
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

func TestAnArchiveThatIsKilledBeforeItHasSealedTheLastCopyGivesItToANewcomer(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	s.archiveSteps(2, ada, ben)
	killAll(archive, ada.process, ben.process)
	store := archivestore.Store{Dir: filepath.Join(s.dir, "archive")}
	testkit.Check(t, os.RemoveAll(store.Results().Dir))
	for _, sealed := range store.Snapshots().Files() {
		unsealed := testkit.Must(store.Snapshots().Create(sealed.Snapshot))
		for chunk := range sealed.Layout.Chunks() {
			data := make([]byte, sealed.Layout.Size(chunk))
			testkit.Must(sealed.ReadAt(data, sealed.Layout.Offset(chunk)))
			testkit.Must(unsealed.WriteAt(data, sealed.Layout.Offset(chunk)))
		}
		testkit.Check(t, errors.Join(unsealed.Close(), sealed.Close(), os.Remove(sealed.Name())))
	}
	s.startArchive("0")
	s.wantNewcomerTrue("joe")
	s.wantExport(2)
}
