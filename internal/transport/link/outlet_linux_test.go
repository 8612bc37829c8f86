package link_test

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

func TestManyConnectionsTakeNoMoreThanTheLimit(t *testing.T) {
	link.LimitProcess(0, 100)
	defer link.LimitProcess(0, 0)
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	for range 60 {
		client := testkit.Must(link.Outlet{}.Dial(t.Context(), "tcp", listener.Addr().String()))
		defer client.Close()
		server := testkit.Must(listener.AcceptTCP())
		defer server.Close()
		testkit.Check(t, server.SetWriteBuffer(1))                           // so a write waits for those before it to cross
		testkit.Check(t, server.SetDeadline(time.Now().Add(10*time.Second))) // a write that is held back must end
		for range 3 {
			_, err := server.Write(make([]byte, 10_000))
			if errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
			testkit.Check(t, err)
		}
	}
	t.Error("a megabyte has crossed a line that is limited to 100 bytes a second")
}
