package quick

import (
	"os"

	"golang.org/x/sys/unix"
)

// MemoryFile returns a file that is only in memory, and ends with the process, or nil.
func MemoryFile(label string, sizeBytes int64) *os.File {
	fd, err := unix.MemfdCreate(label, unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), label)
	if file.Truncate(sizeBytes) != nil {
		file.Close()
		return nil
	}
	return file
}
