//go:build unix

package doctor

import (
	"errors"
	"syscall"
)

// limitSegments holds for both ways, as the other side is told.
func limitSegments(socket syscall.RawConn, bytes int) (err error) {
	failed := socket.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, bytes) })
	return errors.Join(failed, err)
}
