package rig

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/sweep"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestCoordinatorsOldDisksAreImagesAndCopiesInTurn(t *testing.T) {
	const coordinator, peer = 0, 1
	r := &Rig{Config: Config{Scenario: &scenario.Scenario{CoordinatorSites: []string{"west"}}}}
	r.sweeper = &sweep.Sweeper{Folders: sweep.Folders{Disk: t.TempDir()}}
	mark := filepath.Join(r.oldFolder(coordinator), ledger.BirthmarkFile)
	testkit.Check(t, os.MkdirAll(filepath.Dir(mark), 0o700))
	testkit.Check(t, os.WriteFile(mark, []byte("long ago"), 0o600))
	var marked []bool
	for range 4 {
		testkit.Check(t, r.swapDisk(peer, scenario.DiskOld))
		testkit.Check(t, r.swapDisk(coordinator, scenario.DiskOld))
		_, err := os.Stat(filepath.Join(r.folder(coordinator), ledger.BirthmarkFile))
		marked = append(marked, err == nil)
	}
	if want := []bool{false, true, false, true}; !slices.Equal(marked, want) {
		t.Errorf("the old disks could tell that they were copies: %v, want %v", marked, want)
	}
}
