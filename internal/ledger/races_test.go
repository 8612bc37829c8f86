package ledger

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// These tests take a replica through the steps of Open by hand, to hold it in states that last only moments.

func (n *node) openReplica() *replica {
	rep := testkit.Must(openReplica(testkit.Must(openFolder(n.config)), n.config))
	n.t.Cleanup(rep.close)
	return rep
}

// startUnheard starts the member as if every question to the others had timed out.
func startUnheard(t *testing.T, rep *replica) {
	t.Helper()
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := rep.start(expired, false, false)
	testkit.Check(t, err)
}

// founderFollows returns a run of three in which another leads, and the disk with which its founder began.
func founderFollows(t *testing.T) (founder, leader, third *node, firstDisk string, term *records.Term) {
	var firstDisks []string
	nodes := newRun(t, 3, func(n *node) { firstDisks = append(firstDisks, n.copyDisk()) })
	founder, leader, third = nodes[0], nodes[1], nodes[2]
	eventually(t, "the lead handed over", func() bool {
		_ = founder.server.MoveLeader(within(t, callTimeout), uint64(founder.server.Leader()), uint64(leader.server.MemberID()))
		term, _ = leader.Claim(t.Context())
		return term != nil
	})
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	return founder, leader, third, firstDisks[0], term
}

// The leader remembers how far the founder's log went. Told so in a heartbeat, raft would panic.
func TestAFounderThatStartsAloneIsNotTakenForItsLaterSelf(t *testing.T) {
	t.Parallel()
	founder, leader, third, firstDisk, _ := founderFollows(t)
	founder.kill()
	founder.config.Dir, founder.config.JoinToken = firstDisk, ""
	rep := founder.openReplica()
	startUnheard(t, rep)
	eventually(t, "it lead itself", func() bool { return leaderOf(rep.member()) == founder.config.Address })
	rep.close()
	open(founder)
	wantSteps(t, 3, founder, leader, third)
}

// Steps 3 to 5 are confirmed by the leader and the founder. With the founder's vote, the third would lead without them.
func TestAFounderThatStartsAloneElectsNobodyElse(t *testing.T) {
	t.Parallel()
	founder, leader, third, firstDisk, term := founderFollows(t)
	third.server.PauseSending()
	commit(t, term, 3, 6)
	leader.kill()
	founder.kill()
	third.server.ResumeSending()
	founder.config.Dir, founder.config.JoinToken = firstDisk, ""
	rep := founder.openReplica()
	time.Sleep(6 * electionTicks * tick) // The third finds its old streams dead, and its next request waits at the replica.
	startUnheard(t, rep)
	eventually(t, "it follow or lead", func() bool { return rep.member().Leader() != 0 })
	if rep.member().Leader() != rep.member().MemberID() {
		t.Error("the founder's first disk elected one that lacks confirmed steps")
	}
	rep.close()
	open(founder, leader)
	wantSteps(t, 6, founder, leader, third)
}

// A learner never stands for election, so raft never tells it that its leader is gone. And while it says that it has
// one, the others do not compare logs.
func TestALearnerGivesUpALeaderThatIsGone(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	others[0].kill()
	rep, ctx := others[0].openReplica(), within(t, longWait)
	eventually(t, "it admitted", func() bool { _, err := rep.start(ctx, false, true); return err == nil })
	eventually(t, "it follow", func() bool { return leaderOf(rep.member()) != "" })
	leader.kill()
	others[1].kill()
	if err := rep.catchUp(ctx, rep.member(), false, func(error) {}); err == nil || ctx.Err() != nil {
		t.Fatal("it never gave up:", err)
	}
	rep.close()
	open(nodes...)
	wantSteps(t, 3, nodes...)
}

// A leader that was only paused may still hold an acknowledgement that the bad disk has forgotten. With one more, from a
// laggard whose log has been compared already, it would confirm what the next leader lacks.
func TestThoseWhoseLogsWereComparedNoLongerFollowASilentLeader(t *testing.T) {
	t.Parallel()
	forgetful, holders, laggards := amnesia(t, 5, "old")
	leadersTerm := laggards[0].server.Term()
	holders[1].openReplica()
	rep, ctx := forgetful.openReplica(), within(t, longWait)
	eventually(t, "it may resume", func() bool { _, _, err := rep.decide(ctx, false, false); return err == nil })
	for _, n := range laggards {
		if testkit.Must(n.replica.report()).ElectionTerm <= leadersTerm {
			t.Errorf("%s would still follow it", n.Address())
		}
	}
}

// A request from an earlier life may arrive late. Granting it would leave a log that looks like a founder's first.
func TestARunNeverGoesBackToOneVoter(t *testing.T) {
	t.Parallel()
	leader, others, _ := lead(newRun(t, 2))
	if response, err := others[0].replica.call(t.Context(), leader.Address(), admitPath); err == nil {
		response.Body.Close()
	}
	if leader.Voters() != 2 {
		t.Error("one voter is left")
	}
}

// steadfastPair returns a leader and a follower, of a run made for three, that never lose patience with each other: they
// run no failure detector, and raft would wait for an hour. So however slow the machine is, an election is a third's doing.
func steadfastPair(t *testing.T) (leader, follower *replica) {
	steadfast := func(n *node) *replica {
		rep := n.openReplica()
		rep.electionTicks = int(time.Hour / tick)
		return rep
	}
	founder, settings := newNode(t, ""), testSettings()
	settings.Coordinators = 3
	testkit.Check(t, Init(founder.config.Dir, founder.config.Address, settings))
	founder.config.Force = true // once, so that the run has begun, and two will do
	open(founder)
	testkit.Check(t, founder.Pardon(within(t, longWait), time.Now()))
	founder.kill()
	founder.config.Force = false
	leader, follower = steadfast(founder), steadfast(newNode(t, testkit.Must(ReadToken(founder.config.Dir)).Encode()))
	startUnheard(t, leader)
	elect(t, leader)
	_, err := follower.rejoin(within(t, longWait), false)
	testkit.Check(t, err)
	return leader, follower
}

func elect(t *testing.T, rep *replica) {
	self := uint64(rep.member().MemberID())
	eventually(t, rep.from+" lead", func() bool {
		testkit.Check(t, rep.member().Process(t.Context(), &raftpb.Message{Type: new(raftpb.MsgTimeoutNow), From: &self, To: &self}))
		return leaderOf(rep.member()) == rep.from
	})
}

func TestAReturningMemberDoesNotDisturbTheLeader(t *testing.T) {
	t.Parallel()
	leader, follower := steadfastPair(t)
	electionTerm := leader.member().Term()
	n := newNode(t, testkit.Must(ReadToken(leader.folder.dir)).Encode())
	open(n)
	oldDisk := n.copyDisk()
	for step, disk := range []string{"its own", "from a later election", "old", "empty", "the last leader's"} {
		epoch := testkit.Must(strconv.ParseUint(string(testkit.Must(store{n.Ledger}.Read(within(t, longWait), clientv3.OpGet("epoch"))).Value(0)), 16, 64))
		commit(t, &records.Term{Book: n.Book, Epoch: epoch}, uint64(step), uint64(step+1))
		if disk == "the last leader's" {
			testkit.Check(t, leader.member().MoveLeader(within(t, longWait), uint64(leader.member().MemberID()), uint64(n.server.MemberID())))
			wantSteps(t, uint64(step+1), n)
		}
		n.kill()
		switch disk {
		case "the last leader's":
			if testkit.Must(readLog(follower.folder.dataDir())).End.compare(testkit.Must(readLog(leader.folder.dataDir())).End) > 0 {
				leader, follower = follower, leader
			}
			elect(t, leader)
			electionTerm = testkit.Must(readLog(leader.folder.dataDir())).State.GetTerm()
		case "from a later election":
			testkit.Check(t, amendLog(filepath.Join(n.config.Dir, "ledger"), func(state *raftpb.HardState, _ position) { *state.Term++ }))
		case "old":
			n.config.Dir = oldDisk
		case "empty":
			n.config.Dir = t.TempDir()
		}
		open(n)
		wantSteps(t, uint64(step+1), n)
		for _, rep := range []*replica{leader, follower} {
			if leaderOf(rep.member()) != leader.from || testkit.Must(readLog(rep.folder.dataDir())).State.GetTerm() != electionTerm {
				t.Fatalf("with a disk that is %s, it disturbed %s", disk, rep.from)
			}
		}
		if n.Voters() != 3 {
			t.Fatalf("with a disk that is %s, %d vote", disk, n.Voters())
		}
	}
}

// A child that was forked while the log was open holds its lock for a moment. etcd would end the process.
func TestAMemberWaitsForItsLogToBeUnlocked(t *testing.T) {
	t.Parallel()
	n := newNode(t, "")
	testkit.Check(t, Init(n.config.Dir, n.config.Address, testSettings()))
	rep := n.openReplica()
	path := testkit.Must(filepath.Glob(filepath.Join(datadir.ToWALDir(rep.folder.dataDir()), "*.wal")))[0]
	held := testkit.Must(fileutil.LockFile(path, os.O_RDWR, fileutil.PrivateFileMode))
	time.AfterFunc(electionTicks*tick, func() { held.Close() })
	_, err := rep.startMember()
	testkit.Check(t, err)
}
