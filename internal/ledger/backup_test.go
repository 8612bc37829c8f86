package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	nodes, ctx := newRun(t, 3), within(t, longWait)
	leader, others, term := lead(nodes)
	ticket := leader.Authority().SignTicket(time.Time{}, 1)
	testkit.Check(t, leader.Enrol(ctx, ticket, newVolunteer()))
	commit(t, term, 0, 3)
	running, stopped := filepath.Join(t.TempDir(), "running"), filepath.Join(t.TempDir(), "stopped")
	if !testkit.Must(Backup(ctx, others[0].config.Dir, running)) {
		t.Error("a running coordinator's backup is not current")
	}
	_, _, term = lead(nodes)
	commit(t, term, 3, 5)
	for _, n := range nodes {
		n.kill()
	}
	if testkit.Must(Backup(ctx, leader.config.Dir, stopped)) {
		t.Error("a stopped coordinator's backup claims to be current")
	}

	for _, backup := range []struct {
		path  string
		steps uint64
	}{{running, 3}, {running, 3}, {stopped, 5}} {
		leader.kill()
		leader.config.Dir = t.TempDir()
		testkit.Check(t, Restore(backup.path, leader.config.Dir, leader.config.Address, 1))
		open(leader)
		wantSteps(t, backup.steps, leader)
		wantError(t, leader.Enrol(ctx, ticket, newVolunteer()), records.ErrRefused)
		usedEpoch := term.Epoch
		if _, _, term = lead([]*node{leader}); term.Epoch <= usedEpoch {
			t.Errorf("epoch %d follows %d", term.Epoch, usedEpoch)
		}
		commit(t, term, backup.steps, 6)
	}

	// The old disks have longer logs than the restored one, and must still give way to it.
	leader.kill()
	leader.config.Dir = t.TempDir()
	testkit.Check(t, Restore(running, leader.config.Dir, leader.config.Address, 3))
	leader.begin()
	eventually(t, "the restored one lead", func() bool {
		found, _ := testkit.Must(newCaller(testkit.Must(readFolder(others[0].config.Dir)))).survey(ctx, []string{leader.config.Address})
		return found != nil
	})
	open(nodes...)
	awaitVoters(nodes)
	wantSteps(t, 3, nodes...)

	damaged := testkit.Must(os.ReadFile(running))
	damaged[len(damaged)/2] ^= 1
	testkit.Check(t, os.WriteFile(running, damaged, 0o600))
	if Restore(running, t.TempDir(), testkit.CoordinatorAddress(t), 1) == nil {
		t.Error("restored a damaged backup")
	}
}

// Its log has nothing to replay, and alone it elects nobody.
func TestAFolderThatWasStoppedJustAfterItsCopyCanBeBackedUp(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3))
	commit(t, term, 0, 3)
	n := others[0]
	n.kill()
	rep := n.openReplica()
	response, err := rep.call(t.Context(), leader.Address(), backupPath)
	testkit.Check(t, err)
	defer response.Body.Close()
	testkit.Check(t, rep.install(leader.Address(), seed{member: rep.stopped.Member, cluster: rep.stopped.Cluster, database: response.Body}))
	rep.close()
	leader.kill()
	others[1].kill()
	backup := filepath.Join(t.TempDir(), "backup.zip")
	_, err = Backup(within(t, longWait/2), n.config.Dir, backup)
	testkit.Check(t, err)
	n.config.Dir = t.TempDir()
	testkit.Check(t, Restore(backup, n.config.Dir, n.config.Address, 1))
	open(n)
	wantSteps(t, 3, n)
}

func TestABackupOfAKeptFolderIsNotThatOfWhoeverHasItsAddress(t *testing.T) {
	t.Parallel()
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)
	early, kept := backUp(n), n.config
	commit(t, term, 3, 6)
	n.kill()
	testkit.Must(LockFolder(kept))()
	n.config.Dir = t.TempDir()
	testkit.Check(t, Restore(early, n.config.Dir, n.config.Address, 1))
	defer testkit.Must(LockFolder(n.config))()
	open(n)

	for dir, steps := range map[string]uint64{kept.Dir: 6, n.config.Dir: 3} {
		file, trial := filepath.Join(t.TempDir(), "backup.zip"), newNode(t, "")
		if current := testkit.Must(BackupTelling(t.Context(), dir, file, func() {})); current != (dir == n.config.Dir) {
			t.Errorf("the backup of %d steps is current: %v", steps, current)
		}
		testkit.Check(t, RestoreTrial(file, trial.config.Dir, trial.config.Address, 1))
		open(trial)
		wantSteps(t, steps, trial)
	}
}

// A coordinator hangs up on a copy that nobody reads.
func TestABackupIsCopiedWhileItsCallerIsBusy(t *testing.T) {
	t.Parallel()
	leader, _, _ := lead(newRun(t, 1))
	path := filepath.Join(t.TempDir(), "backup")
	testkit.Must(backup(t.Context(), leader.config.Dir, path, func(*folder) bool { return true }, func() {
		eventually(t, "the backup written", func() bool {
			_, err := os.Stat(path)
			return err == nil
		})
	}))
}
