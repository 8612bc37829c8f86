package outside_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestARestoreNeedsAWordThoughTheRunIsSilent(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.coordinator.awaitLine(t, "msg=serving")
	s.say("backup", "--dir=run", "backup.zip")
	s.wantRefusal("still answers at "+s.address, "restore", "backup.zip", "--dir=one", "--address="+s.address)
	s.say("restore", "backup.zip", "--dir=one", "--address="+s.address, "--yes")
	s.say("restore", "backup.zip", "--dir=two", "--address="+s.address, "--trial")
	killAll(s.coordinator) // to a restore, this is as if it had moved or were cut off
	s.wantRefusal("add --yes", "restore", "backup.zip", "--dir=three", "--address="+s.address)
	s.restore("backup.zip", 0)
}

func TestAPeerGoesOnAfterARestoreThatHasLostOnlyPlans(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	s.wantCommit(ada)
	s.say("backup", "--dir=run", "backup.zip")
	for range 5 {
		s.say("set", "--dir=run", "--deadline=100s")
	}
	s.say("pause", "--dir=run")
	s.await(ada, "paused", func(status trainer.Status) bool { return status.Paused })
	s.restore("backup.zip", 1)
	if _, err := s.handIn(ada)(); err != nil && !strings.Contains(err.Error(), "was aborted") { // that step may have begun under a plan which it refuses
		t.Fatal(err)
	}
	s.step++
	s.wantCommit(ada)
}

func TestForceHoldsForOneStart(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.wantCommit(s.join("ada", 1))
	for _, start := range [][2]string{{"--force", "last_step=1"}, {"--force", "so it is ignored"}, {"--force=false", "msg=serving"}, {"--force", "last_step=1"}} {
		killAll(s.coordinator)
		s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run", start[0])
		s.coordinator.awaitLine(t, start[1])
		s.coordinator.awaitLine(t, "msg=serving")
	}
}
