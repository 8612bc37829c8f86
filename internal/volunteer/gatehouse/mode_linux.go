package gatehouse

import (
	"os"

	"golang.org/x/sys/unix"
)

// isOpenFor is false of a descriptor that only names a file, which the sandbox lets anybody have.
func isOpenFor(file *os.File, mode int) bool {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_PATH == 0 && (flags&unix.O_ACCMODE == mode || flags&unix.O_ACCMODE == os.O_RDWR)
}
