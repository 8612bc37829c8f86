package link_test

import (
	"context"
	"net"
	"testing"

	"github.com/libp2p/go-reuseport"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

func TestAPortToShareIsNoOtherConnections(t *testing.T) {
	// Each goes to a listener of its own, so that the system could give it the port of any other.
	connect := func(dial func(context.Context, net.IP, string) (net.Conn, error)) net.Conn {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		near, far := testkit.Must(dial(t.Context(), nil, listener.Addr().String())), testkit.Must(listener.Accept())
		t.Cleanup(func() { near.Close(); far.Close() })
		return near
	}
	for range 400 {
		connect(link.Dial)
	}
	for range 400 {
		listener, err := reuseport.Listen("tcp", connect(link.DialToShare).LocalAddr().String())
		testkit.Check(t, err)
		listener.Close()
	}
}
