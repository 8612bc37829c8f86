package link

import (
	"cmp"
	"context"
	"net"
	"net/url"
	"os"
	"syscall"

	"golang.org/x/net/http/httpproxy"

	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

// An Outlet connects for the programs that a volunteer starts. They take the way that they would have taken by
// themselves, but from Source, within the process's limits, and counted.
type Outlet struct{ Source net.IP }

// Proxy is the one that this machine's variables name for a URL, or nil.
func (Outlet) Proxy(to *url.URL) (*url.URL, error) {
	own, forAll := httpproxy.FromEnvironment(), cmp.Or(os.Getenv("ALL_PROXY"), os.Getenv("all_proxy"))
	own.HTTPProxy, own.HTTPSProxy = cmp.Or(own.HTTPProxy, forAll), cmp.Or(own.HTTPSProxy, forAll)
	return own.ProxyFunc()(to)
}

// Dial uses no proxy.
func (o Outlet) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	return within(dial(ctx, o.dialer(), address, nil))
}

// Tunnel never goes around a proxy, as its owner may have set that so as not to be seen.
func (o Outlet) Tunnel(ctx context.Context, address string) (net.Conn, error) {
	switch at, err := o.Proxy(&url.URL{Scheme: "https", Host: address}); {
	case err != nil:
		return nil, err
	case at != nil:
		return within(dialThrough(ctx, o.dialer(), at, address))
	}
	return o.Dial(ctx, "tcp", address)
}

// dialer keeps receive buffers small under a limit, as each fills at the line's full speed before a byte is paid for.
func (o Outlet) dialer() *net.Dialer {
	const roundTripS, mostBytes = 0.125, 4 << 20 // some systems refuse more
	dialer := dialerAt(o.Source)
	if processDown == nil {
		return dialer
	}
	bytes := int(min(processDown.Limit()*roundTripS, mostBytes))
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { sizeReceiveBuffer(syscall.SetsockoptInt, fd, max(1, bytes)) })
	}
	return dialer
}

// sizeReceiveBuffer is generic because Windows has another type for a socket.
func sizeReceiveBuffer[Socket ~int | ~uintptr](set func(Socket, int, int, int) error, fd uintptr, bytes int) {
	_ = set(Socket(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bytes) // reads are limited all the same
}

func within(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &limited{Conn: traffic.Counted(conn), socket: conn}, nil
}

type limited struct {
	net.Conn
	socket     net.Conn
	read, paid uint64
}

// Read also pays for what waits in the system's buffer, where that is known, as it has crossed the line already.
func (c *limited) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read += uint64(n)
	info, _ := inspect(c.socket)
	due := max(c.paid, c.read, info.receivedBytes) - c.paid
	c.paid += due
	processDown.spend(int(due), nil)
	return n, err
}

func (c *limited) Write(b []byte) (int, error) {
	processUp.spend(len(b), nil)
	return c.Conn.Write(b)
}
