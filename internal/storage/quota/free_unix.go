//go:build unix

package quota

import "golang.org/x/sys/unix"

// FreeBytes is the room that this user has left on a folder's disk.
func FreeBytes(dir string) (uint64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return disk.Bavail * uint64(disk.Bsize), err
}
