//go:build unix && !linux

package ledger

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf takes the inode's number, since a copy on macOS keeps the time.
func birthOf(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprint(stat.Ino), err
}
