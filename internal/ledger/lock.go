package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

const lockFile = "lock"

// isLocked says whether a coordinator runs in the folder.
func (f *folder) isLocked() bool {
	file, err := fileutil.TryLockFile(filepath.Join(f.dir, lockFile), os.O_WRONLY, fileutil.PrivateFileMode)
	if err == nil {
		_ = file.Close()
	}
	return errors.Is(err, fileutil.ErrLocked)
}

// LockFolder keeps other coordinators out of the folder. It waits a while for one that is in it, because the worker of
// a coordinator that was killed holds its files and ports for a moment longer.
func LockFolder(config Config) (unlock func(), err error) {
	if _, err := openFolder(config); err != nil { // A folder that was named by mistake is left as it is.
		return nil, err
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, cannotWrite(err)
	}
	for began := time.Now(); time.Since(began) < stallLimit; time.Sleep(tick / 5) {
		file, err := fileutil.TryLockFile(filepath.Join(config.Dir, lockFile), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
		if err == nil {
			return func() { _ = file.Close() }, nil
		}
		if !errors.Is(err, fileutil.ErrLocked) {
			return nil, cannotWrite(err)
		}
	}
	return nil, fmt.Errorf("another coordinator is running in %s: stop it, or choose another --dir", config.Dir)
}
