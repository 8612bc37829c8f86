package resultstore

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// reserve claims the file's blocks now, so that a full disk shows before the round depends on it.
func reserve(f *os.File, sizeBytes int64) error {
	err := unix.Fallocate(int(f.Fd()), 0, 0, sizeBytes)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return f.Truncate(sizeBytes)
	}
	return err
}

func startWriting(f *os.File) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}
