package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestFailoverAndReturn(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	old, others, term := lead(nodes)
	commit(t, term, 0, 5)
	changed := others[0].LeaderChanged()
	old.kill()
	<-changed
	_, _, next := lead(others)
	if next.Epoch <= term.Epoch {
		t.Fatalf("epoch %d follows %d", next.Epoch, term.Epoch)
	}
	commit(t, next, 5, 10)

	open(old)
	awaitVoters(nodes)
	commit(t, next, 10, 11)
	wantSteps(t, 11, nodes...)
}

func TestALeaderReturnsBeforeItIsMissed(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	old, _, term := lead(nodes)
	commit(t, term, 0, 3)
	old.kill()
	open(old)
	wantSteps(t, 3, nodes...)
}

func TestTheRunGoesOnAfterTheLeaderCloses(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3))
	commit(t, term, 0, 3)
	leader.Close()
	_, _, term = lead(others)
	commit(t, term, 3, 4)
}

func TestAllRestart(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			nodes := newRun(t, count)
			_, _, term := lead(nodes)
			commit(t, term, 0, 5)
			for _, n := range nodes {
				n.kill()
				// As if it had died between the two renames that replace its ledger.
				dataDir := filepath.Join(n.config.Dir, "ledger")
				testkit.Check(t, os.Rename(dataDir, dataDir+staleSuffix))
			}
			open(nodes...)
			_, _, term = lead(nodes)
			commit(t, term, 5, 6)
			wantSteps(t, 6, nodes...)
		})
	}
}

// wantWaiting checks, for longer than an election takes, that n does not open and that nobody leads.
func wantWaiting(t *testing.T, n *node, running ...*node) {
	t.Helper()
	n.begin()
	for _, other := range running {
		eventually(t, "the old leader given up", func() bool { return leaderOf(other.server) == "" })
	}
	time.Sleep(3 * electionTicks * tick)
	if len(n.opened) > 0 {
		t.Fatal("it opened without the others")
	}
	for _, other := range running {
		if leader, _ := other.Leader(); leader != "" {
			t.Fatalf("%s was elected", leader)
		}
	}
}

// amnesia sets the trap. Steps 3 to 5 are confirmed on a bare majority: the holders, who go down, and forgetful, who
// comes back on a bad disk. With the laggards, it is a majority that has never heard of them.
func amnesia(t *testing.T, count int, disk string) (forgetful *node, holders, laggards []*node) {
	nodes := newRun(t, count)
	leader, others, term := lead(nodes)
	forgetful, holders, laggards = others[0], append([]*node{leader}, others[1:count/2]...), others[count/2:]
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	badDisk := t.TempDir()
	if disk != "empty" {
		badDisk = forgetful.copyDisk()
	}
	if disk == "older-than-its-identity" {
		forgetful.kill()
		open(forgetful)
		awaitVoters(nodes)
	}
	for _, n := range laggards {
		n.server.PauseSending()
	}
	commit(t, term, 3, 6)
	for _, n := range append(holders, forgetful) {
		n.kill()
	}
	for _, n := range laggards {
		n.server.ResumeSending()
	}
	forgetful.config.Dir = badDisk
	return forgetful, holders, laggards
}

func TestABadDiskWhileTheLeaderIsDownAndTheRestLag(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5} {
		for _, disk := range []string{"old", "older-than-its-identity", "empty"} {
			t.Run(fmt.Sprint(count, "/", disk), func(t *testing.T) {
				t.Parallel()
				forgetful, holders, laggards := amnesia(t, count, disk)
				wantWaiting(t, forgetful, laggards...)
				open(holders[len(holders)-1], forgetful) // Of five, the leader itself stays down.
				nodes := append(laggards, holders[len(holders)-1], forgetful)
				wantSteps(t, 6, nodes...)
				_, _, term := lead(nodes)
				commit(t, term, 6, 7)
			})
		}
	}
}

// This also shows that the trap is real: without the comparison, confirmed receipts are lost.
func TestAForcedOldDiskGoesOnFromWhatAMajorityHas(t *testing.T) {
	t.Parallel()
	forgetful, _, laggards := amnesia(t, 3, "old")
	forgetful.config.Force = true
	open(forgetful)
	wantSteps(t, 3, forgetful, laggards[0])
}

// Had the first two confirmed anything, the founder's first disk and the third would be a majority without it.
func TestAFoundersOldDiskLosesNoReceipt(t *testing.T) {
	t.Parallel()
	founder, settings := newNode(t, ""), testSettings()
	settings.Coordinators = 3
	testkit.Check(t, Init(founder.config.Dir, founder.config.Address, settings))
	token, old := testkit.Must(ReadToken(founder.config.Dir)).Encode(), founder.copyDisk()
	all := []*node{founder, newNode(t, token), newNode(t, token)}
	for _, other := range all[1:] {
		wantNoRunOf(t, founder, other)
		other.kill()
		founder.kill()
		founder.config.Dir = old
	}
	open(all...)
	_, _, term := lead(all)
	commit(t, term, 0, 6)
	wantSteps(t, 6, all...)
}

func twoOldDisks(t *testing.T) (nodes []*node, rightDisk string) {
	leader, others, term := lead(newRun(t, 3))
	nodes = append([]*node{leader}, others...)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	old := []string{nodes[0].copyFiles(), nodes[1].copyFiles()}
	nodes[2].kill()
	commit(t, term, 3, 6)
	rightDisk = leader.config.Dir
	for i, disk := range old {
		nodes[i].kill()
		nodes[i].config.Dir = disk
	}
	return nodes, rightDisk
}

func wantToWaitForTheRightDisk(t *testing.T, nodes []*node, rightDisk string) {
	t.Helper()
	for _, n := range nodes {
		n.begin()
	}
	time.Sleep(stallLimit)
	for _, n := range nodes {
		if len(n.opened) > 0 {
			t.Fatal("they go on without confirmed receipts")
		}
	}
	nodes[0].kill()
	nodes[0].config.Dir = rightDisk
	open(nodes...)
	wantSteps(t, 6, nodes...)
}

func TestTwoCopiedFoldersWaitForAnOriginal(t *testing.T) {
	t.Parallel()
	nodes, rightDisk := twoOldDisks(t)
	wantToWaitForTheRightDisk(t, nodes, rightDisk)
	for _, n := range nodes {
		if n.IsCopy() {
			t.Error(n.Address(), " has caught up, and still counts as a copy")
		}
	}
}

func TestTwoOfThreeGoOnAfterOneOfThemRestarts(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "two-of-three-wait-after-a-restart", "it waits for the third")
	leader, others, term := lead(newRun(t, 3))
	commit(t, term, 0, 3)
	wantSteps(t, 3, others...)
	others[0].kill()
	others[1].kill()
	others[1].begin()
	for ctx := within(t, 2*stallLimit); len(others[1].opened) == 0; {
		if pause(ctx, tick) != nil {
			t.Fatal("it waits for the third")
		}
	}
	open(others[1])
	wantSteps(t, 3, leader, others[1])
}

func TestABadDiskWhileTheRestRun(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	_, others, term := lead(nodes)
	for i, badDisk := range []string{others[0].copyDisk(), t.TempDir()} {
		commit(t, term, uint64(i), uint64(i+1))
		others[0].kill()
		others[0].config.Dir = badDisk
		open(others[0])
		wantSteps(t, uint64(i+1), others[0])
		awaitVoters(nodes)
	}
}

func TestTwoRestartTogether(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			nodes := newRun(t, count)
			_, others, term := lead(nodes)
			commit(t, term, 0, 3)
			others[0].kill()
			others[1].kill()
			open(others[:2]...)
			awaitVoters(nodes)
			wantSteps(t, 3, nodes...)
		})
	}
}

func TestAFounderOnItsFirstDiskDoesNotRunAlone(t *testing.T) {
	t.Parallel()
	var firstDisks []string
	nodes := newRun(t, 3, func(n *node) { firstDisks = append(firstDisks, n.copyDisk()) })
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	nodes[0].kill()
	nodes[0].config.Dir, nodes[0].config.JoinToken = firstDisks[0], ""
	open(nodes[0])
	wantSteps(t, 3, nodes...)
}

// Nobody tells the founder of the others: no token, no announcement. It is restarted meanwhile, so that its log ends last.
func TestAFounderOnItsFirstDiskWaitsWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	var firstDisks []string
	nodes := newRun(t, 3, func(n *node) { firstDisks = append(firstDisks, n.copyDisk()) })
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	for _, n := range nodes {
		n.kill()
	}
	founder := nodes[0]
	founder.config.Dir, founder.config.JoinToken = firstDisks[0], ""
	wantWaiting(t, founder)
	if _, err := Backup(t.Context(), founder.config.Dir, filepath.Join(t.TempDir(), "backup")); err == nil {
		t.Error("it passed its empty ledger off as current")
	}
	founder.kill()
	wantWaiting(t, founder)
	open(nodes...)
	wantSteps(t, 3, nodes...)
}

// Each lone start rewrites the founder's folder. That must keep what is in the log and not yet in the database.
func TestAFounderForcedToServeAloneKeepsItsLog(t *testing.T) {
	t.Parallel()
	founder, settings := newNode(t, ""), testSettings()
	settings.Coordinators, founder.config.Force = 3, true
	testkit.Check(t, Init(founder.config.Dir, founder.config.Address, settings))
	open(founder)
	_, _, term := lead([]*node{founder})
	commit(t, term, 0, 3)
	atTheCrash := founder.copyDisk()
	founder.kill()
	founder.config.Dir = atTheCrash
	open(founder)
	wantSteps(t, 3, founder)
}

func TestNobodyJoinsARunMadeForOne(t *testing.T) {
	t.Parallel()
	_, err := Open(within(t, longWait), newNode(t, newRun(t, 1)[0].config.JoinToken).config)
	wantError(t, err, errMadeForOne)
}

func TestATornOrDamagedLog(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	for i, n := range nodes {
		n.kill()
		path := testkit.Must(filepath.Glob(filepath.Join(n.config.Dir, "ledger", "member", "wal", "*.wal")))[0]
		data := testkit.Must(os.ReadFile(path))
		if end := (len(bytes.TrimRight(data, "\x00")) + 7) &^ 7; i == 0 {
			data[end/2] ^= 0xff
		} else { // A record's length reached the disk, and its bytes did not.
			binary.LittleEndian.PutUint64(data[end:], 2048)
		}
		testkit.Check(t, os.WriteFile(path, data, 0o600))
	}
	open(nodes...)
	wantSteps(t, 3, nodes...)
}

// The leader keeps only the last thousand entries, so older ones come from snapshots, on disk and between members.
func TestLongLogs(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	oldDisk := others[1].copyDisk()
	others[0].server.PauseSending()
	var writers sync.WaitGroup
	for writer := range 100 {
		writers.Go(func() {
			for i := range 25 {
				if err := leader.Revoke(t.Context(), uint64(writer*25+i)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	commit(t, term, 0, 3)
	others[0].server.ResumeSending()
	wantSteps(t, 3, nodes...)
	for _, n := range nodes {
		n.kill()
	}
	others[1].config.Dir = oldDisk
	open(nodes...)
	wantSteps(t, 3, nodes...)
	if revoked := testkit.Must(others[1].Revoked(t.Context())); len(revoked) != 2500 {
		t.Errorf("%d of 2500 are left", len(revoked))
	}
}

func TestTwoOfThreeGoOnWhileMemoryBearsTheRestartedOneOut(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3, func(n *node) { n.config.MemoryDir = t.TempDir() }))
	commit(t, term, 0, 3)
	wantSteps(t, 3, others...)
	second := others[1]
	others[0].kill()
	second.kill()
	oldDisk := second.copyDisk()
	open(second)
	_, _, term = lead([]*node{leader, second})
	commit(t, term, 3, 5)
	wantSteps(t, 5, leader, second)

	second.kill()
	second.config.Dir = oldDisk // Its first stop was noted too.
	second.begin()
	if time.Sleep(stallLimit + callTimeout); len(second.opened) > 0 {
		t.Fatal("memory has borne an old disk out")
	}
}
