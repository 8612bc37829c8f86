package control

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// A stranger has come to enrol, and has no reason to stay or to say much.
	mostStrangers     = 2048
	strangerStays     = 15 * time.Second
	mostStrangerBytes = 16 << 10

	// What one key may take of a coordinator. An honest peer takes a small part of each.
	mostConnections = 4
	mostCalls       = 32
	callsPerS       = 100
	reportBytesPerS = 2 * WindowBytes
	// A report counts as at least this large, for the work that any report makes.
	leastReportBytes = 2 << 10
	mostHeaderBytes  = 8 << 10
)

// NewServer returns the other end of Dial. It bounds what anyone but a coordinator can take of it.
func NewServer(own *identity.Credentials) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(&porter{
			TransportCredentials: credentials.NewTLS(own.AcceptAnyone()),
			own:                  own, lobby: backlog.New(mostStrangers), callers: map[identity.ID]*Caller{},
		}),
		grpc.InTapHandle(countCall), grpc.MaxHeaderListSize(mostHeaderBytes),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
			if err := screen(ctx); err != nil {
				return nil, err
			}
			return serve(ctx, request)
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
			if err := screen(stream.Context()); err != nil {
				return err
			}
			return serve(server, stream)
		}),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.StaticStreamWindowSize(WindowBytes), grpc.StaticConnWindowSize(WindowBytes),
		grpc.MaxRecvMsgSize(WindowBytes), grpc.ConnectionTimeout(10*time.Second),
	)
}

// A Caller is one key, through all its connections to this coordinator.
type Caller struct {
	identity.Party
	conns                []net.Conn // guarded by the porter's lock
	calls                atomic.Int32
	callRate, reportRate *rate.Limiter
}

// A pass is what gRPC keeps of a connection for us.
type pass struct {
	*Caller
	conn net.Conn
}

func (pass) AuthType() string { return "tls" }

// CallerOf says who makes a call on a server from NewServer, and from where.
func CallerOf(ctx context.Context) (*Caller, net.Addr) {
	from, _ := peer.FromContext(ctx)
	return from.AuthInfo.(pass).Caller, from.Addr
}

// Throttle waits until the caller has a right to have sent this report.
func (c *Caller) Throttle(ctx context.Context, report proto.Message) error {
	if c.Role == identity.Coordinator {
		return nil // it relays for many, and has throttled each
	}
	return c.reportRate.WaitN(ctx, min(max(leastReportBytes, proto.Size(report)), reportBytesPerS))
}

// countCall runs before a request is read. It hangs up rather than refuse, as gRPC never frees a call refused here.
func countCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	if p := from.AuthInfo.(pass); p.Role != identity.Coordinator {
		if p.calls.Add(1) > mostCalls {
			p.conn.Close()
		}
		context.AfterFunc(ctx, func() { p.calls.Add(-1) })
	}
	return ctx, nil
}

// screen slows a key that calls too often, and refuses a release that speaks another protocol.
func screen(ctx context.Context) error {
	if c, _ := CallerOf(ctx); c.Role != identity.Coordinator {
		if err := c.callRate.Wait(ctx); err != nil {
			return status.Error(codes.ResourceExhausted, "this key makes too many calls: wait a moment")
		}
	}
	return checkVersions(wire.Spoken, wire.ParseVersions(strings.Join(metadata.ValueFromIncomingContext(ctx, "user-agent"), "")))
}

// checkVersions turns an old caller away for good. A new one may wait: the coordinators may be in mid-upgrade.
func checkVersions(own, caller wire.Versions) error {
	switch {
	case own.Meets(caller):
		return nil
	case caller.Newest < own.Oldest:
		return status.Errorf(codes.FailedPrecondition, "this swarmweave is too old for the run: it speaks protocol %d, and the "+
			"run needs %d or later. Upgrade it, and start it again with the same --dir", caller.Newest, own.Oldest)
	}
	return status.Errorf(codes.Unimplemented, "this swarmweave is too new for the coordinator: it needs protocol %d, and that "+
		"speaks %d. Ask the organiser to upgrade, or use the run's release", caller.Oldest, own.Newest)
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
