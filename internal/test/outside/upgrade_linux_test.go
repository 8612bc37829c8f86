package outside_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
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

func (s *swarm) isOf(release string) bool { return strings.HasSuffix(s.Name(), release) }

// loseArchive deletes its folder. A ledger that counts on it waits until the organiser revokes it.
func (s *swarm) loseArchive() {
	folder := filepath.Join(s.dir, "archive")
	if s.isOf("009f696a") {
		s.coordinator.awaitLine(s.T, "msg=serving")
		s.say("revoke", "--dir=run", identity.FormatID(testkit.Must(identity.Load(folder)).ID))
	}
	testkit.Check(s, os.RemoveAll(folder))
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
		// No word pardons anything here, so all that the peers have kept must bear the ledger out.
		"in_place_and_into_production": func(s *swarm) {
			testkit.Check(s, os.RemoveAll(filepath.Join(s.dir, "run", ledger.BirthmarkFile)))
			s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
			s.startArchive("0")
			ben := &learner{volunteer: s.startPeer((*exec.Cmd).Start, "ben", 3, "--port=0")} // the roll call seats neither without the other
			ada := s.enlist("ada", 1)
			s.await(ben.volunteer, "placed", func(status trainer.Status) bool { return status.Joined })
			testkit.Must(ben.CheckRecipe(s.ctx, learnersRecipe))
			s.follow(ada, ben)
			s.awaitStatus("keeps the terms of the release that made it")
			s.train(1, ada, ben)
			s.say("set", "--dir=run", "--production", "--coordinators=1")
			s.awaitStatus("is in production")
			s.train(3, ada, ben)
			s.finish(ada, ben)
			s.wantTrue(ada, ben)
		},
		"volunteers": func(s *swarm) {
			start(s)
			s.loseArchive()
			s.wantToGoOn("ada", "ben")
			s.wantNewcomerTrue("cai")
			s.startArchive("0")
		},
		"one_volunteer_and_a_newcomer": func(s *swarm) {
			start(s)
			s.loseArchive()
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
			flags := scriptWith(0)
			if s.isOf("15125bd6") { // its archive has deleted the first results, so a script that comes late cannot audit them
				flags = append([]string{fmt.Sprint("--trust-step=", backupStep)}, flags...)
			}
			s.startArchive("0", flags...)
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
		for _, release := range []string{"394f3b0", "4ce75f1", "6bd6e28e", "15125bd6", "009f696a"} {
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
