package ledger

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func backUp(n *node) string {
	path := filepath.Join(n.t.TempDir(), "backup.zip")
	testkit.Must(Backup(n.t.Context(), n.config.Dir, path))
	return path
}

// restoreRun stops the nodes, gives them new folders, and starts them from a backup.
func restoreRun(backup string, nodes ...*node) {
	t := nodes[0].t
	for _, n := range nodes {
		n.kill()
		n.config.Dir = t.TempDir()
	}
	testkit.Check(t, Restore(backup, nodes[0].config.Dir, nodes[0].config.Address, uint32(len(nodes))))
	open(nodes...)
	awaitVoters(nodes)
}

// stepsKept returns the most steps that a ledger anywhere in the node's folder has, but for the one in use.
func stepsKept(n *node) (most int) {
	testkit.Check(n.t, filepath.WalkDir(n.config.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) != "member" {
			return nil
		}
		if filepath.Dir(path) != n.dataDir() {
			copied, reader := n.t.TempDir(), newNode(n.t, "")
			testkit.Check(n.t, os.CopyFS(filepath.Join(copied, "ledger"), os.DirFS(filepath.Dir(path))))
			f := &folder{dir: copied, address: reader.config.Address, authority: n.Authority(), coordinators: []string{reader.config.Address}}
			testkit.Check(n.t, f.save())
			restoreRun(backUp(&node{t: n.t, config: Config{Dir: copied}}), reader)
			most = max(most, len(testkit.Must(reader.Receipts(n.t.Context(), 0, 0))))
			reader.kill()
		}
		return fs.SkipDir
	}))
	return most
}

func TestAFirstDiskFromBeforeARestoreReplacesNoLedger(t *testing.T) {
	t.Parallel()
	var firstDisks []string
	nodes := newRun(t, 3, func(n *node) { firstDisks = append(firstDisks, n.copyDisk()) })
	founder := nodes[0]
	restoreRun(backUp(founder), nodes...)
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	for _, n := range nodes {
		n.kill()
	}
	founder.config.Dir, founder.config.JoinToken = firstDisks[0], ""
	wantWaiting(t, founder)
	nodes[1].config.Force = true // It is no leave to go back.
	open(nodes...)
	wantSteps(t, 3, nodes...)
}

// The disk has no reason to doubt itself until the others call. From then on it must, even while they are down.
func TestADiskFromBeforeARunGrewGivesWay(t *testing.T) {
	t.Parallel()
	first := newRun(t, 1)[0]
	oldDisk := first.config.Dir
	nodes := []*node{first, newNode(t, first.config.JoinToken), newNode(t, first.config.JoinToken)}
	restoreRun(backUp(first), nodes...)
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	for _, n := range nodes {
		n.kill()
	}
	first.config.Dir = oldDisk
	open(first)
	nodes[1].begin()
	eventually(t, "it give way", func() bool { return stopping(first.server) })
	nodes[1].kill()
	first.kill()
	wantWaiting(t, first)
	open(nodes...)
	wantSteps(t, 3, nodes...)
	if testkit.Must(readFolder(oldDisk)).alone {
		t.Error("it would still take damage for the end of the run")
	}
}

// The old coordinators should have been stopped first. Until they are, neither ledger replaces the other.
func TestARestoreBesideALiveRunHarmsNeither(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	_, _, term := lead(nodes)
	restored := newNode(t, nodes[0].config.JoinToken)
	testkit.Check(t, Restore(backUp(nodes[0]), restored.config.Dir, restored.config.Address, 1))
	commit(t, term, 0, 3)
	if l, err := Open(within(t, callTimeout), restored.config); err == nil {
		l.Close()
		t.Error("it opened")
	}
	wantSteps(t, 3, nodes...)
	for _, n := range nodes {
		n.kill()
	}
	open(restored)
	wantSteps(t, 0, restored)
}

func TestALedgerWithStepsThatItsSuccessorLacksIsKept(t *testing.T) {
	t.Parallel()
	forgetful, holders, laggards := amnesia(t, 3, "old")
	forgetful.config.Force = true
	open(forgetful)
	_, _, term := lead([]*node{forgetful, laggards[0]})
	testkit.Check(t, storeReceipt(t, term, &pb.Receipt{Step: 3, Plan: 1, Digest: []byte("another result")}))
	holder := holders[0]
	for range 3 { // Each start replaces its ledger.
		holder.kill()
		open(holder)
	}
	if steps := stepsKept(holder); steps != 6 {
		t.Errorf("%d of the 6 steps are left in its folder", steps)
	}
	if kept, _ := filepath.Glob(filepath.Join(holder.config.Dir, "set-aside", "*")); len(kept) != 1 {
		t.Errorf("ordinary restarts fill the disk: %v", kept)
	}
}

func TestALedgerThatWasMovedOutOfTheWayIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"ledger.old", "ledger.new"} {
		n := stoppedLedger(t)
		backup, moved := backUp(n), filepath.Join(n.config.Dir, name)
		testkit.Check(t, os.Remove(filepath.Join(n.config.Dir, "coordinator.json")))
		testkit.Check(t, os.Rename(n.dataDir(), moved))
		testkit.Check(t, Restore(backup, n.config.Dir, n.config.Address, 1))
		open(n)
		if _, _, err := verifyStopped(moved); err != nil {
			t.Errorf("%s is gone: %v", name, err)
		}
	}
}

// Version 5 of the protocol had these names for the two, between the renames that replace a ledger.
func TestAnEarlierBuildsCrashWhileReplacingItsLedgerIsUndone(t *testing.T) {
	t.Parallel()
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)
	n.kill()
	testkit.Check(t, os.Rename(n.dataDir(), n.dataDir()+".old"))
	testkit.Check(t, os.Mkdir(n.dataDir()+".new", 0o700))
	open(n)
	wantSteps(t, 3, n)
}

// The first restore is made as if by a clock that is a year ahead.
func TestARestoreOutranksItsBackupWhateverTheClock(t *testing.T) {
	t.Parallel()
	n := newRun(t, 1)[0]
	ahead := uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	testkit.Must(store{n.Ledger}.Insist(t.Context(), nil, putNumber("epoch", ahead<<10), nil))
	restoreRun(backUp(n), n)
	if generation := reportRunning(n.server, "").End.Generation; generation <= ahead {
		t.Errorf("generation %d follows %d", generation, ahead)
	}
}

func TestADamagedKeyIsNotToBeDeleted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "coordinator.json"), []byte("{"), 0o600))
	if _, err := ReadToken(dir); err == nil || strings.Contains(err.Error(), "delete") {
		t.Errorf("about what may be the only copy of the run's key, it says: %v", err)
	}
}

// The others have empty disks, and all tokens name only a coordinator which is gone.
func TestARestoredRunFindsACoordinatorWithAnOldToken(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	gone := testkit.Must(ReadToken(nodes[0].config.Dir))
	gone.Coordinators = []string{testkit.CoordinatorAddress(t)}
	for _, n := range nodes {
		n.config.JoinToken = gone.Encode()
	}
	restoreRun(backUp(nodes[0]), nodes...)
}

// One backup is restored twice, and the first time by a clock that is ahead. So that founder's first disk looks the later.
func TestTheFirstDiskOfAnotherRestoreReplacesNoLedger(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	founder := nodes[0]
	backup, rivalDisk := backUp(founder), t.TempDir()
	restoreRun(backup, nodes...)
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	for _, n := range nodes {
		n.kill()
	}
	testkit.Check(t, Restore(backup, rivalDisk, founder.config.Address, 3))
	founder.config.Dir = rivalDisk
	wantWaiting(t, founder)
	wantWaiting(t, nodes[1])
	founder.kill()
	founder.config.Dir = t.TempDir()
	open(nodes...)
	wantSteps(t, 3, nodes...)
}

func TestForceDoesNotTakeTheLedgerOfTheRestoreThatItIsToGiveUp(t *testing.T) {
	rep := &replica{folder: &folder{laterGeneration: 9}, stopped: report{End: position{Generation: 5}}}
	rival := report{Address: "a:7300", End: position{Generation: 9}}
	if forced, unforced := rep.checkGeneration(rival, true), rep.checkGeneration(rival, false); forced == nil || unforced != nil {
		t.Errorf("forced it says %v, and otherwise %v", forced, unforced)
	}
}

func TestARestoreKeepsTheNumberOfCoordinators(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	backup := backUp(nodes[0])
	for _, n := range nodes {
		n.kill()
		n.config.Dir = t.TempDir()
	}
	testkit.Check(t, Restore(backup, nodes[0].config.Dir, nodes[0].config.Address, 0))
	open(nodes...)
	awaitVoters(nodes)
}

// A trial of a backup calls the backup's coordinators. It answers sooner than the run does, which is further away.
func TestATrialOfABackupTakesNoCoordinatorFromTheLiveRun(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3, behindProxy(20*time.Millisecond))
	trial := newNode(t, "")
	testkit.Check(t, Restore(backUp(nodes[0]), trial.config.Dir, trial.config.Address, 3))
	_, others, term := lead(nodes)
	commit(t, term, 0, 3)
	emptied := others[0]
	emptied.kill()
	emptied.config.Dir, emptied.config.JoinToken = t.TempDir(), nodes[0].config.JoinToken
	others[1].kill() // So it has to wait.
	trial.begin()
	emptied.begin()
	time.Sleep(stallLimit + 8*announceInterval)
	if len(trial.opened) > 0 {
		t.Fatal("the trial has taken it")
	}
	open(others...)
	wantSteps(t, 3, nodes...)
}

// One of the trial's coordinators is started with the live run's token.
func TestATrialOfABackupStopsNoRunThatHasALeader(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	trial := []*node{newNode(t, ""), newNode(t, "")}
	testkit.Check(t, Restore(backUp(nodes[0]), trial[0].config.Dir, trial[0].config.Address, 2))
	trial[1].config.JoinToken = testkit.Must(ReadToken(trial[0].config.Dir)).Encode()
	open(trial...)
	awaitVoters(trial)
	_, _, term := lead(nodes)
	commit(t, term, 0, 3)
	for _, n := range trial {
		n.kill()
	}
	trial[1].config.JoinToken = nodes[0].config.JoinToken
	wantWaiting(t, trial[1])
	for _, n := range nodes {
		if stopping(n.server) {
			t.Fatal(n.Address(), " has stopped")
		}
	}
	wantSteps(t, 3, nodes...)
}

// To a coordinator with an empty disk, a live run that is out of reach looks like one that is lost.
func TestATrialOfABackupTakesNoCoordinatorWhileTheLiveRunIsDown(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	trial, emptied := newNode(t, ""), nodes[1]
	testkit.Check(t, RestoreTrial(backUp(nodes[0]), trial.config.Dir, trial.config.Address, 3))
	for _, n := range nodes {
		n.kill()
	}
	emptied.config.Dir, emptied.config.JoinToken = t.TempDir(), nodes[0].config.JoinToken
	ctx := within(t, longWait-callTimeout)
	trial.begin()
	for emptied.begin(); pause(ctx, tick) == nil; {
		if len(emptied.opened) > 0 {
			t.Fatal("the trial has taken it")
		}
	}
	trial.abandon()
	emptied.abandon()
}

func TestATrialOfABackupHasItsRecordsAndTakesNoTokenOfTheLiveRun(t *testing.T) {
	t.Parallel()
	live, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)
	trial := newNode(t, "")
	testkit.Check(t, RestoreTrial(backUp(live), trial.config.Dir, trial.config.Address, 1))
	open(trial)
	wantSteps(t, 3, trial)
	trial.kill()
	trial.config.JoinToken = live.config.JoinToken
	if _, err := openFolder(trial.config); err == nil {
		t.Error("it takes the live run's token")
	}
}
