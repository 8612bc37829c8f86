package link

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/quick"
)

func setOptions(conn net.Conn) {
	const unsentBytes = 64 << 10
	control(conn, func(fd int) {
		// Bytes that wait in the kernel cannot be taken back when a slice moves.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// delayAcks has every second packet acknowledged, for as long as they follow each other closely. After a pause the kernel
// would acknowledge each, and the frames of a thin flow all come after one.
func delayAcks(conn net.Conn) {
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// setLongestTimeout bounds how far the connection backs off.
func setLongestTimeout(conn net.Conn, timeout time.Duration) {
	const tcpRTOMaxMs = 44 // the option's number, since Linux 6.15
	control(conn, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMs, int(timeout.Milliseconds())) })
}

// setCongestionControl reports whether the system has one of that name, and lets this user have it.
func setCongestionControl(conn net.Conn, name string) (ok bool) {
	control(conn, func(fd int) { ok = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil })
	return ok
}

func inspect(conn net.Conn) (info kernelInfo, ok bool) {
	const ackPacketBytes = 52
	control(conn, func(fd int) {
		if tcp, err := quick.TCPInfo(fd); err == nil {
			info, ok = kernelInfo{
				deliveredBytes: tcp.Bytes_acked + sackedBytes(tcp),
				receivedBytes:  tcp.Bytes_received,
				ackBytes:       ackPacketBytes * uint64(tcp.Segs_out-tcp.Data_segs_out),
				sentBytes:      tcp.Bytes_sent - tcp.Bytes_retrans,
				lostBytes:      tcp.Bytes_retrans,
				packetsIn:      tcp.Data_segs_in,
				packetBytes:    tcp.Snd_mss,
				unsentBytes:    int(tcp.Notsent_bytes),
				roundTrip:      time.Duration(tcp.Min_rtt) * time.Microsecond,
				lately:         time.Duration(tcp.Rtt) * time.Microsecond,
			}, true
			if tcp.Lost == 0 {
				info.pace = float64(tcp.Pacing_rate)
			}
		}
	})
	return info, ok
}

// sackedBytes is what has arrived beyond a lost packet. The kernel counts packets, and some are only pings.
func sackedBytes(tcp *unix.TCPInfo) uint64 {
	sent := tcp.Bytes_sent - tcp.Bytes_retrans
	if sent <= tcp.Bytes_acked || tcp.Unacked == 0 {
		return 0
	}
	return (sent - tcp.Bytes_acked) * uint64(tcp.Sacked) / uint64(tcp.Unacked)
}

func control(conn net.Conn, do func(fd int)) {
	if c, ok := conn.(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}
