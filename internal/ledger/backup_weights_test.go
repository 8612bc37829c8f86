package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestABackupHasTheFirstWeights(t *testing.T) {
	t.Parallel()
	n, _, _ := lead(newRun(t, 1))
	backup, restored := filepath.Join(t.TempDir(), "backup.zip"), t.TempDir()
	testkit.Check(t, os.WriteFile(filepath.Join(n.config.Dir, firstweights.FileName), []byte("the first"), 0o600))
	testkit.Must(Backup(within(t, longWait), n.config.Dir, backup))
	testkit.Check(t, Restore(backup, restored, n.config.Address, 1))
	if got, err := os.ReadFile(filepath.Join(restored, firstweights.FileName)); string(got) != "the first" {
		t.Errorf("the restored folder has %q (%v)", got, err)
	}
}
