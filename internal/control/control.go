// Package control is the gRPC plumbing between peers and coordinators.
package control

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"

	"github.com/commonweal/swarmweave/internal/link"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	// HeartbeatEvery is the longest that a coordinator leaves an Attend stream without an order.
	HeartbeatEvery = time.Second
	// Messages are small, and there may be ten thousand connections. They share their buffers for writing.
	readBufferBytes = 4 << 10
	// WindowBytes is the most that is in flight on a connection. A fixed window spares the pings with which gRPC would size it.
	WindowBytes = 1 << 20
)

// Dial returns a client of the coordinator at an address. It shows each new TCP connection to connected.
func Dial(address string, config *tls.Config, connected func(conn net.Conn, took time.Duration)) (*grpc.ClientConn, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			link.Tune(conn)
			connected(conn, time.Since(began))
			conn = quick.Conn(conn)
		}
		return conn, err
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithContextDialer(dial), grpc.WithUserAgent(wire.Spoken.String()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes),
	)
}

// Tuned wraps a listener so that its connections recover from hiccups as fast as the dialler's.
type Tuned struct{ net.Listener }

// Accept returns the next connection.
func (l Tuned) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		link.Tune(conn)
	}
	return conn, err
}

// A Mailbox holds the one message that waits for a stream. Messages carry whole states, so a slow stream
// costs its reader old news, and its writer nothing.
type Mailbox[M any] struct {
	merge func(older, newer *M) *M
	full  chan struct{}

	mu      sync.Mutex
	waiting *M
}

// NewMailbox returns an empty mailbox. Merge says what is left of a message that another overtakes.
func NewMailbox[M any](merge func(older, newer *M) *M) *Mailbox[M] {
	return &Mailbox[M]{merge: merge, full: make(chan struct{}, 1)}
}

// Put never blocks.
func (b *Mailbox[M]) Put(message *M) {
	b.mu.Lock()
	if b.waiting != nil {
		message = b.merge(b.waiting, message)
	}
	b.waiting = message
	b.mu.Unlock()
	select {
	case b.full <- struct{}{}:
	default:
	}
}

// Drain sends the mailbox's messages until that fails or ctx ends.
func (b *Mailbox[M]) Drain(ctx context.Context, send func(*M) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-b.full:
		}
		b.mu.Lock()
		message := b.waiting
		b.waiting = nil
		b.mu.Unlock()
		if message != nil {
			if err := send(message); err != nil {
				return err
			}
		}
	}
}
