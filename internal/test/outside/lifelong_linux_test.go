package outside_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/trainer"
)

// addCoordinator returns one that joins, and its address.
func (s *swarm) addCoordinator(dir string) (*process, string) {
	address := testkit.CoordinatorAddress(s)
	return s.start((*exec.Cmd).Start, "coordinator", "--dir="+dir, "--address="+address, "--join="+s.say("invite", "--dir=run", "--coordinator")), address
}

// stepUntil has the members commit one step after another until something holds, and then one more.
func (s *swarm) stepUntil(what string, members []*volunteer, holds func() bool) {
	s.Helper()
	testkit.Eventually(s, what, func() bool {
		s.wantCommit(members...)
		return holds()
	})
	s.wantCommit(members...)
}

func haveLogged(words string, all ...*process) func() bool {
	return func() bool {
		return !slices.ContainsFunc(all, func(p *process) bool { return !strings.Contains(p.logged(), words) })
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func TestALiveRunGainsCoordinatorsAndShedsItsFirst(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	members := []*volunteer{s.join("ada", 1), s.join("ben", 3)}
	s.admit(members...)
	s.wantRefusal("from 1 to 9", "resize", "--dir=run", "0")
	s.say("resize", "--dir=run", "4")
	s.stepUntil("status names the wait", members, func() bool {
		status, _ := s.command("status", "--dir=run").Output() // for a moment, nobody answers
		return strings.Contains(string(status), "is to have 4 coordinators, and has 1")
	})
	var others []*process
	var addresses []string
	for _, dir := range []string{"b", "c", "d"} {
		p, address := s.addCoordinator(dir)
		others, addresses = append(others, p), append(addresses, address)
	}
	s.stepUntil("four serve", members, haveLogged("msg=serving", others...))
	members = append(members, s.join("cai", 5)) // by the invite that names only the first
	s.admit(members...)

	s.wantRefusal("--without", "resize", "--dir=b", "3")
	s.say("resize", "--dir=b", "3", "--without="+s.address)
	s.stepUntil("the first has ended", members, s.coordinator.hasExited)
	s.coordinator.awaitLine(t, "has shed this coordinator")
	slices.Sort(addresses)
	testkit.Eventually(t, "the new addresses on a peer's disk", func() bool {
		known, _ := os.ReadFile(filepath.Join(s.dir, "ada", "swarmweave-coordinators.txt"))
		return slices.Equal(strings.Fields(string(known)), addresses)
	})

	// One is lost, and a second restarts. Its machine's memory bears its disk out.
	others[2].signal(syscall.SIGKILL)
	s.wantCommit(members...)
	others[1] = s.restartWith(os.Getenv(binaryVariable), others[1])
	s.wantCommit(members...)
}

// restartWith stops a process, and starts it again from some build.
func (s *swarm) restartWith(binary string, p *process) *process {
	p.signal(syscall.SIGTERM)
	<-p.exited
	return s.start(func(cmd *exec.Cmd) error {
		cmd.Path = binary
		return cmd.Start()
	}, p.Args[1:]...)
}

func TestASwarmGoesOnToTheNextProtocolMachineByMachine(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--coordinators=3")
	next := filepath.Join(s.dir, "next")
	const ahead = "-ldflags=-X github.com/commonweal/swarmweave/internal/transport/wire.testLevels=1"
	if printed, err := exec.CommandContext(s.ctx, "go", "build", ahead, "-o", next, "../../../cmd/swarmweave").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	b, _ := s.addCoordinator("b")
	c, _ := s.addCoordinator("c")
	coordinators, members := []*process{s.coordinator, b, c}, []*volunteer{s.join("ada", 1), s.join("ben", 3)}
	s.admit(members...)
	upgradeCoordinator := func(i int) {
		coordinators[i] = s.restartWith(next, coordinators[i])
		s.stepUntil("it serves", members, haveLogged("msg=serving", coordinators[i]))
	}
	upgradePeer := func(v *volunteer) {
		v.process = s.restartWith(next, v.process)
		s.await(v, "placed", func(status trainer.Status) bool { return status.Joined && status.Reachable })
		s.admit(members...)
	}
	upgradeCoordinator(1)
	upgradePeer(members[0])
	upgradeCoordinator(0)
	upgradeCoordinator(2)
	level := wire.Spoken.Newest + 1
	s.stepUntil("the laggard named", members, func() bool {
		return strings.Contains(s.say("status", "--dir=b"), fmt.Sprintf("upgraded to protocol %d: ben.", level))
	})
	hasRisen := func() bool {
		return slices.ContainsFunc(coordinators, func(p *process) bool { return strings.Contains(p.logged(), fmt.Sprint("in_force=", level)) })
	}
	if hasRisen() {
		t.Fatal("the level has risen without half of the stage")
	}
	wantLevel := func(want int) {
		for _, v := range members {
			s.await(v, fmt.Sprint("told of protocol ", want), func(status trainer.Status) bool { return status.Protocol == want })
		}
	}
	wantLevel(level - 1)
	upgradePeer(members[1])
	s.stepUntil("the level risen", members, hasRisen)
	s.wantCommit(members...) // the last step may have begun before the plan was stored
	wantLevel(level)

	if receipts := s.say("receipts", "--dir=b", "--json"); strings.Contains(receipts, `"aborted"`) {
		t.Errorf("a step has aborted: %s", receipts)
	}
	s.startPeer((*exec.Cmd).Start, "cai", 5, "--port=0").awaitLine(t, "too old for the run")
	s.restartWith(os.Getenv(binaryVariable), coordinators[2]).awaitLine(t, "too old for the run")
	s.wantCommit(members...)
}
