package caller

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// copies counts from a random start, so that a restarted peer does not use its last life's names.
var copies = func() *atomic.Uint64 {
	count := new(atomic.Uint64)
	count.Store(uint64(rand.Uint32()))
	return count
}()

// NewCopy returns one of zeros.
//
// A descriptor's number is usually the lowest that is free, so a slow trainer would find the next file under a removed
// one's name. These go round the upper half of the numbers instead.
func NewCopy(sizeBytes int64) (*Copy, error) {
	const mostDescriptors = 1 << 16 // the kernel's table is as long as the highest
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	low, err := unix.MemfdCreate("swarmweave", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, err
	}
	defer unix.Close(low)
	if err := unix.Ftruncate(low, sizeBytes); err != nil {
		return nil, err
	}
	half := min(limit.Cur, mostDescriptors) / 2
	high, err := unix.FcntlInt(uintptr(low), unix.F_DUPFD_CLOEXEC, int(half+copies.Add(1)%half))
	if err != nil {
		return nil, err
	}
	return &Copy{File: os.NewFile(uintptr(high), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), high)), sizeBytes: sizeBytes}, nil
}

// Seal cuts off any padding that was written beyond its size. If that fails, the copy is removed.
func (c *Copy) Seal() error {
	err := c.Truncate(c.sizeBytes)
	if err == nil {
		_, err = unix.FcntlInt(c.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		c.Remove()
	}
	return err
}

// seesOurFiles reports whether the name of a Copy means the same at the other end, and may be opened there.
func seesOurFiles(conn net.Conn) bool {
	socket, ok := conn.(*net.UnixConn)
	if !ok {
		return true // only this process can be at the other end
	}
	var other *unix.Ucred
	raw, err := socket.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { other, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) }) != nil || err != nil {
		return false
	}
	for _, kind := range []string{"pid", "user"} {
		ours, err := os.Readlink("/proc/self/ns/" + kind)
		theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", other.Pid, kind))
		if err != nil || ours != theirs {
			return false
		}
	}
	return true
}

// isOnDisk is false of a path that names no file.
func isOnDisk(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && system.Type != unix.TMPFS_MAGIC
}
