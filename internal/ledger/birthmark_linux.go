package ledger

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf falls back on the inode's number, which a copy may be given again.
func birthOf(path string) (string, error) {
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 && extended.Btime.Sec != 0 {
		return fmt.Sprintf("%d.%09d", extended.Btime.Sec, extended.Btime.Nsec), nil
	}
	var plain unix.Stat_t
	err := unix.Stat(path, &plain)
	return fmt.Sprint(plain.Ino), err
}
