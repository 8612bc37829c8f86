// Package control carries reports from peers to coordinators, and orders back, over gRPC. A peer holds Lines to all
// coordinators, each of which runs a server from NewServer.
package control

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// HeartbeatEvery is the longest that a coordinator leaves an Attend stream without an order.
	HeartbeatEvery = time.Second
	// Messages are small, and there may be ten thousand connections. They share their buffers for writing.
	readBufferBytes = 4 << 10
	// WindowBytes is the most that is in flight on a connection. A fixed window spares the pings with which gRPC would size it.
	WindowBytes = 1 << 20
)

// Dial returns a client of the coordinator at an address.
func Dial(address string, config *tls.Config) (*grpc.ClientConn, error) {
	return DialFrom(nil, address, config)
}

// DialFrom is Dial from one address of this machine, or with nil from any.
func DialFrom(source net.IP, address string, config *tls.Config) (*grpc.ClientConn, error) {
	return dialWatched(source, address, config, func(net.Conn, time.Duration) {})
}

// dialWatched shows each new TCP connection to connected.
func dialWatched(source net.IP, address string, config *tls.Config, connected func(conn net.Conn, took time.Duration), more ...grpc.DialOption) (*grpc.ClientConn, error) {
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		began := time.Now()
		conn, err := link.Dial(ctx, source, address)
		if err == nil {
			link.Tune(conn)
			connected(conn, time.Since(began))
			conn = traffic.Counted(quick.Conn(conn))
		}
		return conn, err
	}
	return grpc.NewClient("passthrough:///"+address, append(more,
		grpc.WithTransportCredentials(wary{credentials.NewTLS(config)}),
		grpc.WithContextDialer(dial), grpc.WithUserAgent(wire.Spoken.String()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 200 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithReadBufferSize(readBufferBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*mostMessageBytes)), // an archive is sent whole receipts
		grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes),
	)...)
}

// inTurn keeps a peer's calls well below the number for which a coordinator hangs up. The others wait.
func inTurn() grpc.DialOption {
	open := make(chan struct{}, mostCalls/2)
	return grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		select {
		case open <- struct{}{}:
			defer func() { <-open }()
			return invoke(ctx, method, request, reply, conn, options...)
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	})
}

// wary credentials read little from a server until it has shown its key.
type wary struct {
	credentials.TransportCredentials
}

func (w wary) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	rationed := backlog.Ration(raw)
	defer rationed.Trust() // after a failure, nobody reads
	return w.TransportCredentials.ClientHandshake(ctx, authority, rationed)
}

func (w wary) Clone() credentials.TransportCredentials { return wary{w.TransportCredentials.Clone()} }
