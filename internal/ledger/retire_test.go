package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestRetiringACoordinator(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	stays, goes := others[0], others[1]
	refuses := func(address, why string) {
		t.Helper()
		eventually(t, "a refusal because "+why, func() bool {
			err := Retire(t.Context(), stays.config.Dir, address)
			if err == nil {
				t.Fatalf("retired %s, though %s", address, why)
			}
			return strings.Contains(err.Error(), why) || strings.Contains(err.Error(), "stop the one at "+address)
		})
	}
	refuses(goes.config.Address, "that coordinator is running")
	refuses("127.0.0.1:1", "the run has no such coordinator")

	goes.kill()
	eventually(t, "it retired", func() bool { return Retire(t.Context(), stays.config.Dir, goes.config.Address) == nil })
	awaitVoters([]*node{leader, stays})
	eventually(t, "it left out of invites", func() bool {
		return !slices.Contains(testkit.Must(ReadToken(stays.config.Dir)).Coordinators, goes.config.Address)
	})

	// Had it kept its vote, these two would now wait for its log.
	leader.kill()
	stays.kill()
	open(leader, stays)
	successor := newNode(t, testkit.Must(ReadToken(stays.config.Dir)).Encode())
	open(successor)
	awaitVoters([]*node{leader, stays, successor})
	wantSteps(t, 3, leader, stays, successor)
}

func TestRetiringLeavesMostOfARunsCoordinators(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 4)
	nodes[3].kill()
	eventually(t, "one retired", func() bool { return Retire(t.Context(), nodes[0].config.Dir, nodes[3].config.Address) == nil })
	awaitVoters(nodes[:3])
	nodes[2].kill()
	eventually(t, "another refused", func() bool {
		err := Retire(t.Context(), nodes[0].config.Dir, nodes[2].config.Address)
		if err == nil {
			t.Fatal("two of four are left")
		}
		return strings.Contains(err.Error(), "must keep at least 3")
	})
}

func TestRetiringACoordinatorWhoseAddressLeadsToItsSuccessor(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	stays, old := others[0], others[1].config.Address
	others[1].kill()
	successor := newNode(t, testkit.Must(ReadToken(stays.config.Dir)).Encode())
	successor.config.Address = strings.Replace(old, "127.0.0.1", "localhost", 1)
	open(successor)
	said := ""
	eventually(t, "it retired", func() bool {
		err := Retire(t.Context(), stays.config.Dir, old)
		if err != nil && err.Error() != said {
			said = err.Error()
			t.Log(said)
		}
		return err == nil
	})
	awaitVoters([]*node{leader, stays, successor})
	wantSteps(t, 3, leader, stays, successor)
}

func TestACoordinatorIsNotHeardInTheHeartbeatsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, _ := lead(nodes)
	old := others[1].config.Address
	eventually(t, "it heard", func() bool { return leader.IsSound(old) })
	others[1].kill()
	// Its own last heartbeat counts for deadAfter, and a successor can be up sooner than that.
	eventually(t, "it missed", func() bool { return !leader.IsSound(old) })
	successor := newNode(t, testkit.Must(ReadToken(leader.config.Dir)).Encode())
	successor.config.Address = strings.Replace(old, "127.0.0.1", "localhost", 1)
	open(successor)
	eventually(t, "the successor heard", func() bool { return leader.IsSound(successor.config.Address) })
	for range 20 { // The old name is dialled several times meanwhile.
		if time.Sleep(announceInterval / 2); leader.IsSound(old) {
			t.Fatal("the coordinator that is gone counts as standing by")
		}
	}
}

func TestARetirementThatOutlastsTheLeadersPatienceIsNotCalledAFailure(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, _ := lead(nodes)
	others[1].kill()
	// A change of members is applied under this lock, which reads do not take.
	database := leader.server.Backend().BatchTx()
	database.LockOutsideApply()
	time.AfterFunc(callTimeout+time.Second, database.Unlock)
	eventually(t, "it retired", func() bool {
		err := Retire(t.Context(), others[0].config.Dir, others[1].config.Address)
		if err != nil && strings.Contains(err.Error(), "no such coordinator") {
			t.Fatalf("it is gone, though no call succeeded: %v", err)
		}
		return err == nil
	})
	awaitVoters([]*node{leader, others[0]})
}
