//go:build !(amd64 || arm64)

package quick

import "golang.org/x/sys/unix"

// TCPInfo asks the kernel about a connection, in the ordinary way.
func TCPInfo(fd int) (*unix.TCPInfo, error) {
	return unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
}
