package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"net"
	"runtime"
	"slices"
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
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/door"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/switchboard"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// A stranger has come to enrol, and has no reason to stay or to say much.
	mostStrangers = 2048
	strangerStays = 15 * time.Second
	strangerBytes = 8 << 10 // besides its handshake

	// What one key may take of a coordinator. An honest peer takes a small part of each.
	mostConnections = 4
	mostCalls       = 32
	callsPerS       = 100
	// Of addresses that it names, and has a coordinator try.
	dialsPerMinute = 32
	// On one connection. A stream outlasts its call for as long as the caller leaves the answer unread.
	mostStreams = 2 * mostCalls
	// Of reports, and as much again of other requests: a large recipe must not hold up the reports.
	bytesPerS = door.MostCostBytes
	// A message counts as at least this large, for the work that any makes.
	leastCostBytes  = 2 << 10
	mostHeaderBytes = 8 << 10
	// By then, a key that has hung up has its whole allowance back.
	limitsLast = time.Minute
)

// ErrRevoked answers every call of a revoked key.
var ErrRevoked = status.Error(codes.PermissionDenied, "it was revoked; ask the run's organiser why")

// A Server is the other end of Dial. It bounds what anyone but a coordinator can take of it, and lets every
// message in through package door.
type Server struct {
	porter                    *porter
	forMembers, forColleagues *grpc.Server
}

// NewServer returns a server that has no service yet.
func NewServer(own *identity.Credentials) *Server {
	config := own.AcceptAnyone()
	config.NextProtos = []string{switchboard.Protocol} // gRPC adds its own
	turns := make(backlog.Turns, max(1, runtime.GOMAXPROCS(0)/2))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, switchboard.Protocol) { // a swarm's pairs far outnumber its lines
			hello.Conn.(*backlog.Polite).Join(turns)
		}
		return nil, nil
	}
	secure := credentials.NewTLS(config)
	p := &porter{
		TransportCredentials: secure, colleagues: newColleagues(secure),
		own: own, lobby: backlog.New(mostStrangers), callers: map[identity.ID]*Caller{}, barred: map[identity.ID]bool{},
	}
	return &Server{p, newGRPC(p, mostStreams), newGRPC(p.colleagues, math.MaxUint32)}
}

// Host has a switchboard share the port. Call it before Serve and Bar.
func (s *Server) Host(board *switchboard.Board) { s.porter.board = board }

// Serve answers calls until Stop.
func (s *Server) Serve(listener net.Listener) error {
	go func() { _ = s.forColleagues.Serve(s.porter.colleagues) }() // it ends only by Stop
	return s.forMembers.Serve(listener)
}

// Stop closes all connections.
func (s *Server) Stop() {
	s.forMembers.Stop()
	s.forColleagues.Stop()
}

// Bar closes a revoked key's connections, and with them its calls. From then on it is a stranger, but for being told why.
func (s *Server) Bar(id identity.ID) { s.porter.bar(id) }

func newGRPC(greeter credentials.TransportCredentials, streams uint32) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(greeter), grpc.MaxConcurrentStreams(streams), grpc.InTapHandle(countCall), grpc.MaxHeaderListSize(mostHeaderBytes),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
			if err := screen(stream.Context()); err != nil {
				return err
			}
			return serve(server, guardedStream{stream})
		}),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.StaticStreamWindowSize(WindowBytes), grpc.StaticConnWindowSize(WindowBytes),
		grpc.MaxRecvMsgSize(WindowBytes), grpc.ConnectionTimeout(10*time.Second),
	)
}

// RegisterService wraps the calls that are no streams, as gRPC decodes their requests before any interceptor sees them.
func (s *Server) RegisterService(service *grpc.ServiceDesc, implementation any) {
	guarded := *service
	guarded.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		guarded.Methods[i].Handler = func(server any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			if err := screen(ctx); err != nil {
				return nil, err
			}
			return method.Handler(server, ctx, func(request any) error { return receive(ctx, read, request) }, nil)
		}
	}
	s.forMembers.RegisterService(&guarded, implementation)
	s.forColleagues.RegisterService(&guarded, implementation)
}

type guardedStream struct{ grpc.ServerStream }

func (s guardedStream) RecvMsg(message any) error {
	return receive(s.Context(), s.ServerStream.RecvMsg, message)
}

// receive decodes a message only once it has been rebuilt, and the caller has a right to have sent it.
// A report that breaks a rule is heard without the excess, since its peer would only send it again. Any other is refused.
func receive(ctx context.Context, read func(any) error, into any) error {
	var sent emptypb.Empty // it knows no field, and so keeps them all as they came
	if err := read(&sent); err != nil {
		return err
	}
	message, encoded := into.(proto.Message), sent.ProtoReflect().GetUnknown()
	c, _ := CallerOf(ctx)
	paidBytes := max(leastCostBytes, len(encoded))
	if err := c.Pay(ctx, message, paidBytes); err != nil {
		return err
	}
	rebuilt, err := door.Rebuild(message, encoded)
	if _, isReport := message.(*pb.Report); !isReport {
		err = cmp.Or(err, rebuilt.Excess)
	}
	if err == nil {
		if err := c.Pay(ctx, message, rebuilt.CostBytes-paidBytes); err != nil {
			return err
		}
		err = rebuilt.Decode(message)
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

// A Caller is one key, through all its connections to this coordinator.
type Caller struct {
	identity.Party
	revoked                           bool
	calls                             atomic.Int32
	callRate, reportRate, requestRate *rate.Limiter
	dialRate                          *rate.Limiter

	// Guarded by the porter's lock.
	conns  []net.Conn
	forget *time.Timer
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

// MayHaveDialled reports whether so many more addresses of the caller's choosing may be tried, and counts them.
func (c *Caller) MayHaveDialled(addresses int) bool { return c.dialRate.AllowN(time.Now(), addresses) }

// Pay waits until the caller has a right to so many bytes of a message.
func (c *Caller) Pay(ctx context.Context, message proto.Message, bytes int) error {
	limit := c.requestRate
	switch message.(type) {
	case *pb.Report:
		limit = c.reportRate
	case *pb.Filler:
		return nil // the doctor's trials have a limit that all keys share
	}
	// A coordinator relays for many, and each has paid.
	if bytes > 0 && c.Role != identity.Coordinator && limit.WaitN(ctx, bytes) != nil {
		return status.Error(codes.ResourceExhausted, "this key sends too much: wait a moment")
	}
	return nil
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

// screen comes before a request is read. It slows a key that calls too often, and refuses a revoked one, a release that
// speaks another protocol, and a stranger that has not come to enrol.
func screen(ctx context.Context) error {
	c, _ := CallerOf(ctx)
	if c.revoked {
		return ErrRevoked
	}
	if c.Role != identity.Coordinator && c.callRate.Wait(ctx) != nil {
		return status.Error(codes.ResourceExhausted, "this key makes too many calls: wait a moment")
	}
	if method, _ := grpc.Method(ctx); c.Role == identity.Stranger && method != pb.Coordinator_Enrol_FullMethodName {
		return status.Error(codes.PermissionDenied, "a stranger may only enrol: this call needs a key of the run")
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
