package archivestore

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/commonweal/swarmweave/internal/storage/quota"
)

// TryWrite fails unless the disk takes a file of some size, and its checksums and receipt. It leaves nothing behind.
func (s Store) TryWrite(sizeBytes uint64) error {
	const besideBytes = 64 << 10
	sizeBytes += sizeBytes/1024 + besideBytes
	path := filepath.Join(s.Dir, "trial-write")
	os.Remove(path) // a crash may have left one
	if freeBytes, err := quota.FreeBytes(s.Dir); err == nil && freeBytes < sizeBytes {
		return syscall.ENOSPC // to fill the rest would only harm others
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, int64(sizeBytes)) // zeros may take no room
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path))
}
