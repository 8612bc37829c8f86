package wan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ServerRoundTrip is how far a server is from every host.
const ServerRoundTrip = 20 * time.Millisecond

// A Competitor is one bulk TCP flow of the kernel's own, between a host and a server.
type Competitor struct {
	mtu          int
	payloadBytes atomic.Uint64
	stop         context.CancelFunc
	running      sync.WaitGroup
}

// Compete starts a flow that takes what it can get of a host's uplink, or of its downlink. The Config must have a
// server on this machine. It does not wait for the connection, since the line may be in a stall.
func (n *Network) Compete(host int, down bool, congestion string) (*Competitor, error) {
	server := slices.IndexFunc(n.config.Hosts, func(h Host) bool { return h.Server && h.Machine == n.config.Machine })
	if server < 0 {
		return nil, errors.New("a competing flow needs a far end: declare a server on this machine")
	}
	// The choice comes before the handshake, so that nothing is left of the machine's default, such as BBR's pacing.
	choose := func(_, _ string, socket syscall.RawConn) error {
		var refused error
		err := socket.Control(func(fd uintptr) { refused = setCongestion(fd, congestion) })
		return errors.Join(err, refused)
	}
	var listener net.Listener
	if err := n.Do(server, func() (err error) {
		listener, err = (&net.ListenConfig{Control: choose}).Listen(context.Background(), "tcp4", n.Addr(server).String()+":0")
		return err
	}); err != nil {
		return nil, fmt.Errorf("start a competing flow (if the kernel lacks %s, run `modprobe tcp_%[1]s`): %w", congestion, err)
	}

	ctx, stop := context.WithCancel(context.Background())
	c := &Competitor{mtu: cmp.Or(n.config.MTU, usualMTU), stop: stop}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	c.running.Go(func() {
		if far, err := listener.Accept(); err == nil {
			c.drive(ctx, far, down)
		}
	})
	c.running.Go(func() {
		var near net.Conn
		if n.Do(host, func() (err error) {
			near, err = (&net.Dialer{Control: choose}).DialContext(ctx, "tcp4", listener.Addr().String())
			return err
		}) == nil {
			c.drive(ctx, near, !down)
		}
	})
	return c, nil
}

// drive sends or receives at one end, until the flow is stopped.
func (c *Competitor) drive(ctx context.Context, conn net.Conn, sends bool) {
	_ = conn.(*net.TCPConn).SetLinger(0) // or megabytes in the send buffer would go on competing after the stop
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	block := make([]byte, 64<<10)
	for err := error(nil); err == nil; {
		if sends {
			_, err = conn.Write(block)
			continue
		}
		var size int
		size, err = conn.Read(block)
		c.payloadBytes.Add(uint64(size))
	}
}

// Bytes is what the flow's receiver has got, plus the headers that must have come with it.
func (c *Competitor) Bytes() uint64 {
	const headerBytes = 52 // IPv4, and TCP with timestamps
	return c.payloadBytes.Load() * uint64(c.mtu) / uint64(c.mtu-headerBytes)
}

// Stop ends the flow at once.
func (c *Competitor) Stop() {
	c.stop()
	c.running.Wait()
}
