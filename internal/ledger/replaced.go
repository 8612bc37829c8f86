package ledger

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// Nearly every start replaces a coordinator's ledger, so the old ones cannot all be kept. One whose successor has all
// that it has is kept until the next replacement. Any other, and one that cannot be read, is set aside for good.

// No organiser would move a ledger to one of these names.
const (
	freshSuffix    = ".swarmweave-incoming"
	staleSuffix    = ".swarmweave-outgoing"
	previousSuffix = ".swarmweave-previous"
)

const setAsideDir = "set-aside"

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// settleInstall puts the old member back if an install has left none, or else puts it away. If it is set aside, it
// returns where.
func settleInstall(dataDir string) (setAside string, err error) {
	stale := dataDir + staleSuffix
	switch {
	case !exists(stale):
		return "", nil
	case !exists(dataDir):
		return "", atomicfile.Rename(stale, dataDir)
	}
	older, olderErr := checksumsIn(stale)
	newer, newerErr := checksumsIn(dataDir)
	if olderErr == nil && newerErr == nil && records.Covers(newer, older) {
		if err := os.RemoveAll(dataDir + previousSuffix); err != nil {
			return "", err
		}
		return "", os.Rename(stale, dataDir+previousSuffix)
	}
	setAside = filepath.Join(filepath.Dir(dataDir), setAsideDir, "ledger-"+time.Now().UTC().Format("20060102-150405.000000"))
	if err := os.MkdirAll(filepath.Dir(setAside), 0o700); err != nil {
		return "", err
	}
	if err := atomicfile.SyncDir(filepath.Dir(dataDir)); err != nil {
		return "", err
	}
	return setAside, atomicfile.Rename(stale, setAside)
}

// undoEarlierBuildsInstall knows the names that were once used. Only a crash leaves both, and no ledger.
func undoEarlierBuildsInstall(dataDir string) {
	if exists(dataDir+".new") && !exists(dataDir) {
		_ = os.Rename(dataDir+".old", dataDir) // If there is none, nothing was replaced.
	}
}

// checksumsIn describes a stopped member's records, by key, with those that are only in its log so far.
func checksumsIn(dataDir string) (map[string]uint64, error) {
	log, c, err := verifyStopped(dataDir)
	if err != nil {
		return nil, err
	}
	checksums := c.history.Checksums()
	for _, entry := range log.Entries {
		if entry.GetIndex() <= c.applied {
			continue
		}
		for key, checksum := range integrity.WritesOf(requestIn(entry)) {
			if _, written := checksums[key]; !written {
				checksums[key] = checksum
			}
		}
	}
	return checksums, nil
}

// settleInstall reports what the function of that name does. If it fails, the next install tries again.
func (rep *replica) settleInstall() {
	switch setAside, err := settleInstall(rep.folder.dataDir()); {
	case err != nil:
		rep.log.Warn("could not put the replaced ledger away; check the disk and its free space", "error", err)
	case setAside != "":
		rep.log.Warn("kept the replaced ledger, which is damaged or has records that the run has not. Nothing deletes it", "in", setAside)
	}
}
