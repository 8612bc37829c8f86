package computer

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// kernelsOwnID is new at each boot, like the boot ID, over which LXC and systemd-nspawn mount one of their own. It is that of the one
// file system which has all anonymous files, and which no namespace divides. It is empty before Linux 5.13.
func kernelsOwnID() string {
	file, err := unix.MemfdCreate("", unix.MFD_CLOEXEC)
	if err != nil {
		return ""
	}
	defer unix.Close(file)
	var system unix.Statfs_t
	if unix.Fstatfs(file, &system) != nil || system.Fsid == (unix.Fsid{}) {
		return ""
	}
	return fmt.Sprint(system.Fsid.Val)
}
