package checkpointstore

import (
	"os"

	"golang.org/x/sys/unix"
)

// uncache has the next read come from the disk, whose damage the page cache would hide.
func uncache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
