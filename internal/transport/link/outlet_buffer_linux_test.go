package link

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/time/rate"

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

func TestWhatHasArrivedIsPaidForBeforeItIsRead(t *testing.T) {
	const bytesPerS, sent = 400_000, 40_000
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	LimitProcess(0, bytesPerS)
	defer LimitProcess(0, 0)
	if burst := processDown.Burst(); burst > bytesPerS/20 {
		t.Errorf("%d bytes may come at once", burst)
	}
	client := testkit.Must(Outlet{}.Dial(t.Context(), "tcp", listener.Addr().String()))
	defer client.Close()
	server := testkit.Must(listener.Accept())
	defer server.Close()
	processDown.Limiter = rate.NewLimiter(1, sent) // It all but never refills.
	testkit.Must(server.Write(make([]byte, sent)))
	testkit.Must(client.Read(make([]byte, 1)))
	if paid := sent - processDown.Tokens(); paid < 500 {
		t.Errorf("%.0f bytes are paid for, though a whole packet has come", paid)
	}
}
