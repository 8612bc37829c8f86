package ledger

import (
	"net"

	"golang.org/x/sys/unix"
)

// unacknowledgedMs is as long as dial's probes take.
const unacknowledgedMs = 8000

// limitRetransmission ends a connection whose bytes are not acknowledged. Small writes never block, so no deadline would.
func limitRetransmission(conn net.Conn) {
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(socket uintptr) { // It fails only on a closed connection.
			_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, unacknowledgedMs)
		})
	}
}
