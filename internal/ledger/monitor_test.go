package ledger

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// convinced returns a monitor whose detector says to stand, in the given election term.
func convinced(n, leader, third *node, electionTerm uint64) (*monitor, raftView) {
	believed := raftView{electionTerm, leader.Address(), n.Coordinators()}
	v := newDetector(n.Address())
	v.raftView = believed
	v.neighbours[leader.Address()] = &neighbour{heardAt: grace, silence: 2 * grace}
	v.neighbours[third.Address()] = &neighbour{last: heartbeat{ElectionTerm: electionTerm, Suspicion: &suspicion{}}}
	return &monitor{replica: n.replica, server: n.server, began: time.Now().Add(-grace), detector: v}, believed
}

// The leader is well, so raft itself would hold no election.
func TestASuccessorStandsAtOnceAndInheritsAll(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	old, others, oldTerm := lead(nodes)
	commit(t, oldTerm, 0, 3)
	wantSteps(t, 3, nodes...)
	var term *records.Term
	eventually(t, "the successor lead", func() bool {
		s, believed := convinced(others[0], old, others[1], others[0].server.Term())
		s.look(t.Context(), believed) // It reads its log,
		s.look(t.Context(), believed) // and stands.
		time.Sleep(electionTicks * tick / 2)
		term, _ = others[0].Claim(t.Context())
		return term != nil
	})
	for _, n := range []*node{old, others[1]} {
		n.kill()
	}
	plans, last, err := term.Inheritance(within(t, longWait))
	testkit.Check(t, err)
	if len(plans) != 1 || last[0].GetStep() != 2 || last[1] != nil {
		t.Errorf("it inherited %v and %v", plans, last)
	}
}

func TestOnlyThoseWhoHaveCaughtUpSendHeartbeats(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	for _, n := range nodes {
		eventually(t, "round trips to both others", func() (measured bool) {
			if s := n.replica.monitor.Load(); s != nil {
				s.with(func(v *detector, _ time.Duration) {
					measured = len(v.neighbours) == 2
					for _, other := range v.neighbours {
						measured = measured && other.roundTrip > 0
					}
				})
			}
			return measured
		})
	}
	nodes[2].kill()
	rep := testkit.Must(openReplica(testkit.Must(openFolder(nodes[2].config)), nodes[2].config))
	defer rep.close()
	ctx := within(t, longWait)
	eventually(t, "it admitted", func() bool { _, err := rep.start(ctx, false, true); return err == nil })
	if response, err := nodes[0].replica.call(ctx, rep.from, heartbeatPath); err == nil {
		response.Body.Close()
		t.Error("a learner sends heartbeats")
	}
}

func TestALeaderThatNobodyHearsConfirmsNothing(t *testing.T) {
	t.Parallel()
	leader, _, term := lead(newRun(t, 3))
	commit(t, term, 0, 1)
	leader.server.PauseSending()
	ctx := within(t, electionTicks*tick)
	read := make(chan error)
	go func() { _, err := leader.Receipt(ctx, 0, 0); read <- err }()
	wantError(t, term.Commit(ctx, receipt(0, 1, 1)), records.ErrUnknown)
	wantError(t, <-read, records.ErrUnknown)
}

// Otherwise it would not hear a neighbour that has restarted, and both would stand.
func TestAMonitorHangsUpALineThatGoesQuiet(t *testing.T) {
	t.Parallel()
	n := newRun(t, 1)[0]
	eventually(t, "a monitor", func() bool { return n.replica.monitor.Load() != nil })
	mute, listener := n.replica.monitor.Load(), &monitor{replica: n.replica, detector: newDetector("")}
	ctx := within(t, longWait)
	mute.with(func(*detector, time.Duration) { listener.listen(ctx, n.Address()) })
	testkit.Check(t, ctx.Err())
}

// A write to the database holds this lock for as long as its disk hangs.
func TestAFollowerWhoseDiskHangsIsNotTakenForSound(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3))
	database := others[0].server.Backend().BatchTx()
	database.LockOutsideApply()
	defer database.Unlock()
	_ = term.StorePlan(within(t, callTimeout), &pb.Plan{Version: 1}) // It only gives the follower something to write.
	time.Sleep(2 * callTimeout)
	for ctx := within(t, longWait/2); pause(ctx, tick) == nil; {
		if leader.HearsAll() {
			t.Fatal("it can store nothing, and it passes for sound")
		}
	}
}
