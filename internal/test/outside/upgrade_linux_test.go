package outside_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The folders in testdata remember this address, so their tests have a network of their own, with nothing but loopback.
const olderAddress = "127.0.0.1:7300"

// In each, ada and ben have trained for olderSteps. A backup was made at backupStep. Then all were killed.
const backupStep, olderSteps = 18, 21

func isOnOwnLoopback(t *testing.T) bool {
	if !isolated(t) {
		return false
	}
	testkit.Check(t, netlink.LinkSetUp(testkit.Must(netlink.LinkByName("lo"))))
	return true
}

// TestMakeOlderFolders is run by testdata/make.sh, with an older release's binary.
func TestMakeOlderFolders(t *testing.T) {
	to := os.Getenv("OUTSIDE_TEST_FOLDERS")
	if to == "" {
		t.Skip("it only makes test data")
	}
	if !isOnOwnLoopback(t) {
		return
	}
	s := newSwarm(t, olderAddress)
	archive, ada, ben := s.startArchive("0"), s.enlist("ada", 2), s.enlist("ben", 2)
	s.train(backupStep, ada, ben)
	s.awaitStatus("up to date, at step 18. An export would be of step 18.")
	s.say("backup", "--dir=run", "backup.zip")
	s.train(olderSteps-backupStep, ada, ben)
	s.awaitStatus("up to date, at step 21.")
	for _, p := range []*process{archive, ada.process, ben.process} {
		p.signal(syscall.SIGSTOP)
	}
	killAll(s.coordinator, archive, ada.process, ben.process)
	if s.wantTrue(ada, ben); s.truthAt(olderSteps) != 1+olderSteps*(olderSteps+1) {
		t.Fatal("a step has aborted")
	}
	testkit.Check(t, os.WriteFile(filepath.Join(s.dir, "invite"), []byte(s.invite), 0o600))
	testkit.Check(t, exec.Command("tar", "-czf", to, "-C", s.dir, "--exclude=*.sock", "--owner=0", "--group=0", "run", "archive", "ada", "ben", "backup.zip", "invite").Run())
}
