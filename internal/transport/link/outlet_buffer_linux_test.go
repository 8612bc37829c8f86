package link

import (
	"net"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Linux lets a buffer grow to many megabytes, unless it has been given a size.
func TestAReceiveBufferIsSizedUnderAnyLimit(t *testing.T) {
	defer LimitProcess(0, 0)
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	sizeUnder := func(limit float32) int {
		LimitProcess(0, limit)
		conn := testkit.Must(Outlet{}.dialer().Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		socket := testkit.Must(conn.(*net.TCPConn).File())
		defer socket.Close()
		return testkit.Must(syscall.GetsockoptInt(int(socket.Fd()), syscall.SOL_SOCKET, syscall.SO_RCVBUF))
	}
	const bytesPerS = 3_000_000
	if size := sizeUnder(bytesPerS); size == sizeUnder(0) || size > bytesPerS/4 {
		t.Errorf("it begins with %d bytes", size)
	}
}
