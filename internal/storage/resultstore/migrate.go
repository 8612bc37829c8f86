package resultstore

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// This file brings an older release's results up to date.

// Migrate gives the files of 0.2.0 and earlier releases their Suffix.
func Migrate(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if name := entry.Name() + Suffix; resultName.MatchString(name) || litterName.MatchString(name) {
			err = errors.Join(err, os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(dir, name)))
		}
	}
	return errors.Join(err, atomicfile.SyncDir(dir))
}
