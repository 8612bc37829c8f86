package link

import (
	"cmp"
	"context"
	"net"
	"net/url"
	"os"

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
	return within(dial(ctx, dialerAt(o.Source), address, nil))
}

// Tunnel never goes around a proxy, as its owner may have set that so as not to be seen.
func (o Outlet) Tunnel(ctx context.Context, address string) (net.Conn, error) {
	switch at, err := o.Proxy(&url.URL{Scheme: "https", Host: address}); {
	case err != nil:
		return nil, err
	case at != nil:
		return within(dialThrough(ctx, dialerAt(o.Source), at, address))
	}
	return o.Dial(ctx, "tcp", address)
}

func within(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return limited{traffic.Counted(conn)}, nil
}

type limited struct{ net.Conn }

func (c limited) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	processDown.spend(n, nil)
	return n, err
}

func (c limited) Write(b []byte) (int, error) {
	processUp.spend(len(b), nil)
	return c.Conn.Write(b)
}
