package outside_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/commonweal/swarmweave/internal/coordinator"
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
	// A lone coordinator notes there how far its run has come, and these tests are copies of one run.
	if err := syscall.Mount("tmpfs", coordinator.MemoryDir, "tmpfs", 0, ""); err != nil {
		t.Skip("this system gives no memory folder of its own:", err)
	}
	return true
}

// upgrade unpacks what an older release has left.
func upgrade(t *testing.T, release string) *swarm {
	s := newRun(t, olderAddress)
	testkit.Check(t, os.RemoveAll(filepath.Join(s.dir, "run")))
	testkit.Check(t, exec.Command("tar", "-xzf", filepath.Join("testdata", release+".tar.gz"), "-C", s.dir).Run())
	s.invite, s.step = string(testkit.Must(os.ReadFile(filepath.Join(s.dir, "invite")))), olderSteps
	for step := range uint64(olderSteps) {
		s.truth[step+1] = update(s.truthAt(step), 2, step+1)
	}
	return s
}

// wantToGoOn has two learners train from the last step.
func (s *swarm) wantToGoOn(names ...string) {
	s.Helper()
	one, other := s.enlist(names[0], 1), s.enlist(names[1], 3)
	s.follow(one, other)
	s.wantTrue(one, other)
	s.train(3, one, other)
	s.finish(one, other)
	s.wantTrue(one, other)
}

func TestWhatOlderReleasesHaveStoredGoesOnFromItsLastStep(t *testing.T) {
	t.Parallel()
	start := func(s *swarm) { s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run", "--force") } // its files are a copy
	for name, goOn := range map[string]func(*swarm){
		"everything": func(s *swarm) {
			start(s)
			s.startArchive("0")
			s.wantToGoOn("ada", "ben")
		},
		"volunteers": func(s *swarm) {
			testkit.Check(s, os.RemoveAll(filepath.Join(s.dir, "archive")))
			start(s)
			s.wantToGoOn("ada", "ben")
			s.wantNewcomerTrue("cai")
			s.startArchive("0")
		},
		"one_volunteer_and_a_newcomer": func(s *swarm) {
			testkit.Check(s, os.RemoveAll(filepath.Join(s.dir, "archive")))
			start(s)
			s.wantToGoOn("ada", "cai")
			s.startArchive("0")
		},
		"archive": func(s *swarm) {
			start(s)
			s.startArchive("0")
			s.wantToGoOn("cai", "dov")
		},
		"computing_archive": func(s *swarm) {
			start(s)
			s.startArchive("0", scriptWith(0)...)
			s.awaitExportable()
			s.wantExport(olderSteps)
			s.wantToGoOn("cai", "dov")
		},
		"backup": func(s *swarm) {
			s.restore("backup.zip", backupStep)
			s.startArchive("0")
			s.wantToGoOn("cai", "dov")
		},
	} {
		for _, release := range []string{"394f3b0", "4ce75f1", "6bd6e28e"} {
			t.Run(name+"_of_"+release, func(t *testing.T) {
				if !isOnOwnLoopback(t) {
					return
				}
				s := upgrade(t, release)
				s.wantExport(backupStep, fmt.Sprint("--step=", backupStep)) // with nothing running
				goOn(s)
				s.awaitExportable()
				s.wantExport(s.step)
			})
		}
	}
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
