package outside_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestThePeerOfACopiedFolderExitsAndSaysWhy(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.admit(ada)
	testkit.Check(t, exec.Command("cp", "-a", filepath.Join(s.dir, "ada"), filepath.Join(s.dir, "copy")).Run())
	twin := s.startPeer((*exec.Cmd).Start, "copy", 2, "--port=0", "--name=ada")
	if <-twin.exited; twin.ProcessState.ExitCode() != 1 || !strings.Contains(twin.logged(), "its key is in use") {
		t.Errorf("the copy ended with %v", twin.ProcessState)
	}
	s.admit(ada)
	s.wantCommit(ada)
}

func TestTooFewOpenFilesAreNotCalledAFullDisk(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=2s")
	ada := s.join("ada", 1)
	s.admit(ada)
	open := uint64(len(testkit.Must(os.ReadDir(filepath.Join("/proc", strconv.Itoa(ada.Process.Pid), "fd")))))
	testkit.Check(t, unix.Prlimit(ada.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: open + 4, Max: open + 4}, nil))
	var said string
	testkit.Eventually(t, "an abort", func() bool {
		_, _ = s.handIn(ada)() // the receipt says how it went
		s.step++
		said = s.say("receipts", "--dir=run")
		return strings.Contains(said, "aborted")
	})
	if !strings.Contains(said, "open files") || strings.Contains(said, "free some space") {
		t.Errorf("the receipts say: %s", said)
	}
}
