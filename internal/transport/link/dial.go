package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/url"
	"time"

	"github.com/libp2p/go-reuseport"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

// headStart is how long one way has to itself before the next is tried beside it, as in RFC 8305.
const headStart = 300 * time.Millisecond

// Dial opens a TCP connection from one address of this machine, or with nil from any. It prefers IPv4, so that coordinators
// see the one address which a machine behind NAT cannot know by itself. The proxy in HTTPS_PROXY comes last.
func Dial(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	return dial(ctx, dialerAt(source), address, proxyFor(address))
}

// DialToShare is Dial without a proxy, from a port that other sockets may then use too.
func DialToShare(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	// It binds first. A port that is picked only as it connects may be another connection's too, which shares it with no listener.
	return dial(ctx, &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Control: reuseport.Control}, address, nil)
}

func dialerAt(source net.IP) *net.Dialer {
	if source == nil {
		return &net.Dialer{}
	}
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
}

func dial(ctx context.Context, dialer *net.Dialer, address string, proxy *url.URL) (net.Conn, error) {
	const byProxy = "proxy"
	if traffic.IsSpent() {
		return nil, traffic.ErrCeiling
	}
	ways := []string{"tcp4", "tcp6"}
	if proxy != nil {
		ways = append(ways, byProxy)
	}
	conn, _, err := race(ctx, ways, func(ctx context.Context, way string) (net.Conn, error) {
		if way == byProxy {
			return dialThrough(ctx, dialer, proxy, address)
		}
		return dialer.DialContext(ctx, way, address)
	})
	return conn, err
}

// Knock shakes hands with the peer at an address, and hangs up.
func Knock(ctx context.Context, source net.IP, config *tls.Config, address string) error {
	_, _, err := race(ctx, waysOf(address, netip.Addr{}, isOnOwnNetwork), func(ctx context.Context, way string) (net.Conn, error) {
		conn, err := Dial(ctx, source, way)
		if err == nil {
			defer conn.Close()
			err = tls.Client(backlog.Ration(conn), config).HandshakeContext(ctx)
		}
		return conn, err
	})
	return err
}

// race tries the ways in order, each when the last has failed or had its head start, and keeps the first that works.
func race[C io.Closer](ctx context.Context, ways []string, open func(context.Context, string) (C, error)) (conn C, way string, err error) {
	type outcome struct {
		conn C
		way  string
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, err := make(chan outcome), errNoWay
	for next, running := 0, 0; next < len(ways) || running > 0; {
		var turn <-chan time.Time
		if next < len(ways) {
			go func(way string) {
				conn, err := open(ctx, way)
				outcomes <- outcome{conn, way, err}
			}(ways[next])
			next, running, turn = next+1, running+1, time.After(headStart)
		}
		select {
		case <-turn:
		case o := <-outcomes:
			running--
			if o.err != nil {
				err = moreTelling(err, o.err)
				continue
			}
			cancel()
			for range running {
				if late := <-outcomes; late.err == nil {
					late.conn.Close()
				}
			}
			return o.conn, o.way, nil
		}
	}
	return conn, "", err
}

var errNoWay = errors.New("there is no way to reach it")

// moreTelling prefers any failure to that of a host which has no address of one kind.
func moreTelling(earlier, later error) error {
	_, wrongKind := errors.AsType[*net.AddrError](later)
	_, unknown := errors.AsType[*net.DNSError](later)
	if (wrongKind || unknown) && !errors.Is(earlier, errNoWay) {
		return earlier
	}
	return later
}
