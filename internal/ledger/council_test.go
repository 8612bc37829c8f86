package ledger

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestResizesThatWouldStopTheRunAreRefused(t *testing.T) {
	five := strings.Fields("a b c d e")
	for _, c := range []struct {
		has, count         int
		without, down, why string
	}{
		{1, 3, "", "", ""},
		{1, 0, "", "", "from 1 to 9"},
		{1, 1, "a", "", "successors join first"},
		{3, 5, "", "c", ""},
		{3, 1, "b c", "", "keeps two at least"},
		{5, 3, "d e", "c", ""},
		{5, 3, "d e", "b c", "only 1 of [a b c]"},
		{5, 3, "e", "", "name 1 of [a b c d]"},
		{5, 3, "d z", "", "no such coordinator as z"},
		{5, 5, "c d e", "", "only 2 of 5"},
	} {
		kept := &pb.Council{Formed: uint32(c.has), Wanted: uint32(c.has)}
		next := &pb.Council{Formed: uint32(min(c.has, c.count)), Wanted: uint32(c.count), Dismissed: strings.Fields(c.without)}
		err := checkResize(kept, next, five[:c.has], five[:c.has], func(address string) bool { return !strings.Contains(c.down, address) })
		if (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// tend does what coordinators would, until something holds.
func tend(t *testing.T, what string, nodes []*node, holds func() bool) {
	t.Helper()
	eventually(t, what, func() bool {
		for _, n := range nodes {
			if errors.Is(n.TendCouncil(within(t, callTimeout)), ErrRegroups) {
				n.kill()
				open(n)
			}
		}
		return holds()
	})
}

// grownFromOne also returns the first one's disk from before.
func grownFromOne(t *testing.T) (nodes []*node, oldDisk string) {
	nodes = newRun(t, 1)
	_, _, term := lead(nodes)
	commit(t, term, 0, 2)
	founder, oldDisk := nodes[0], nodes[0].copyDisk()
	testkit.Must(founder.Resize(within(t, longWait), 3, nil))
	tend(t, "another cluster", nodes, func() bool { return !clusterID(founder.server.Cluster().ID()).madeForOne() })
	nodes = append(nodes, newNode(t, founder.config.JoinToken), newNode(t, founder.config.JoinToken))

	nodes[1].begin()
	eventually(t, "a learner caught up", func() bool {
		founder.replica.changingMembers.Lock()
		defer founder.replica.changingMembers.Unlock()
		return len(founder.replica.caughtUpAt) > 0
	})
	nodes[1].kill() // With a vote, it would stop the run.
	_, _, term = lead(nodes[:1])
	commit(t, term, 2, 3)
	open(nodes[1:]...)
	tend(t, "three formed", nodes, func() bool { return testkit.Must(founder.CouncilAtHand(t.Context())).Formed == 3 })
	return nodes, oldDisk
}

func TestADiskOfTheLoneCoordinatorStopsWhenTheOthersReturn(t *testing.T) {
	t.Parallel()
	nodes, oldDisk := grownFromOne(t)
	_, _, term := lead(nodes)
	commit(t, term, 3, 5)
	for _, n := range nodes {
		n.kill()
	}
	founder := nodes[0]
	founder.config.Dir, founder.config.JoinToken = oldDisk, ""
	open(founder) // Only its peers could stop it now.
	nodes[1].begin()
	nodes[2].begin()
	eventually(t, "the old disk stopped", func() bool { return stopping(founder.server) })
	founder.kill()
	open(nodes...)
	wantSteps(t, 5, nodes...)
}

func TestShedCoordinatorsStayOutAndARestoreKeepsTheNumber(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 5)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	down, staying := others[0], others[1:]
	down.kill()
	eventually(t, "a resize", func() bool {
		_, err := staying[0].Resize(within(t, callTimeout), 3, []string{leader.Address(), down.config.Address})
		return err == nil
	})
	tend(t, "three left", append(slices.Clone(staying), leader), func() bool { return len(staying[0].Coordinators()) == 3 })
	eventually(t, "the former leader stopped", func() bool { return stopping(leader.server) })
	eventually(t, "the same count again", func() bool {
		_, err := staying[0].Resize(within(t, callTimeout), 3, nil)
		return err == nil
	})
	_, err := Open(within(t, longWait), down.config)
	wantError(t, err, errDismissed)

	staying[0].kill() // Two of three are a majority, where two of five were none.
	_, _, term = lead(staying[1:])
	commit(t, term, 3, 4)
	wantSteps(t, 4, staying[1:]...)

	backup, restored := filepath.Join(t.TempDir(), "backup.zip"), newNode(t, "")
	testkit.Must(Backup(within(t, longWait), staying[1].config.Dir, backup))
	testkit.Check(t, os.Remove(restored.config.Dir))
	testkit.Check(t, RestoreTrial(backup, restored.config.Dir, restored.config.Address, 0))
	token := testkit.Must(ReadToken(restored.config.Dir)).Encode()
	open(restored, newNode(t, token), newNode(t, token))
	wantSteps(t, 4, restored)
}

func TestACoordinatorThatIsTooOldForTheRunIsNotAdmitted(t *testing.T) {
	t.Parallel()
	nodes, ctx := newRun(t, 3), within(t, longWait)
	leader, _, _ := lead(nodes)
	testkit.Check(t, settle(t, func(ctx context.Context) error {
		_, err := leader.ChangeControls(ctx, func(*pb.Controls) *pb.Controls { return &pb.Controls{Version: 2, LeastLevel: 1000} })
		return err
	}))
	if _, err := Open(ctx, newNode(t, nodes[0].config.JoinToken).config); err == nil || !strings.Contains(err.Error(), "too old") || len(leader.Coordinators()) != 3 {
		t.Errorf("the coordinators are %v, after %v", leader.Coordinators(), err)
	}
}
