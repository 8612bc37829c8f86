package control_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A slow machine only makes fewer calls.
func TestDiallingAgainRenewsNoAllowance(t *testing.T) {
	const callsPerS, visits = 100, 3
	d := newDesk(t)
	key, began := testkit.Must(d.run.NewPeer("mallory")), time.Now()
	for range visits {
		conn := testkit.Must(control.Dial(d.address, key.DialCoordinator()))
		for range callsPerS {
			_, _ = pb.NewCoordinatorClient(conn).Deal(t.Context(), &pb.DealRequest{}) // the desk has no such call
		}
		conn.Close()
		time.Sleep(20 * time.Millisecond)
	}
	if took := time.Since(began); took < (visits-1)*time.Second*9/10 {
		t.Errorf("it made %d calls in %v", visits*callsPerS, took)
	}
}

func TestTheBytesOfEveryCallCount(t *testing.T) {
	d := newDesk(t)
	client, request, began := d.dial(testkit.Must(d.run.NewPeer("mallory"))), &pb.DealRequest{}, time.Now()
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1e6)))
	for range 4 {
		_, _ = client.Deal(t.Context(), request) // the desk has no such call
	}
	if took := time.Since(began); took < 800*time.Millisecond {
		t.Errorf("it sent 4 MB in %v", took)
	}
}

func TestADiallerTakesNoChainOfCertificates(t *testing.T) {
	run := identity.NewAuthority()
	config := testkit.Must(run.NewCoordinator()).AcceptAnyone()
	own := &config.Certificates[0].Certificate
	for config.NextProtos = []string{"h2"}; len(*own) < 500; {
		*own = append(*own, (*own)[0])
	}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := testkit.Must(control.Dial(listener.Addr().String(), testkit.Must(run.NewPeer("ada")).DialCoordinator()))
	defer conn.Close()
	conn.Connect()
	raw := testkit.Must(listener.Accept())
	defer raw.Close()
	if tls.Server(raw, config).HandshakeContext(t.Context()) == nil {
		t.Error("it parsed 500 certificates")
	}
}

func TestABarredKeyLosesItsCallsAndIsToldWhy(t *testing.T) {
	run := identity.NewAuthority()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	d, server := &desk{t: t, run: run, address: listener.Addr().String()}, control.NewServer(testkit.Must(run.NewCoordinator()))
	pb.RegisterCoordinatorServer(server, d)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	key := testkit.Must(run.NewPeer("mallory"))
	open := testkit.Must(d.attend(d.dial(key)))
	server.Bar(key.ID)
	if _, err := open.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("its open call got %v", err)
	}
	testkit.Eventually(t, "the reason, after a large report", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := d.dial(key).Attend(ctx)
		if err == nil {
			_ = stream.Send(&pb.Report{Refusal: string(make([]byte, 100_000))}) // Recv says why
			_, err = stream.Recv()
		}
		return status.Code(err) == codes.PermissionDenied
	})
}

// Outcome answers with more than a stream's window.
func (*desk) Outcome(context.Context, *pb.OutcomeRequest) (*pb.Receipt, error) {
	return &pb.Receipt{Digest: make([]byte, 100_000)}, nil
}

// A call is over for gRPC once its answer is queued, though the caller may never make room for it.
func TestFewAnswersWaitForAKeyThatDoesNotRead(t *testing.T) {
	d := newDesk(t)
	unread := func(as *identity.Credentials) (calls int) {
		conn := testkit.Must(grpc.NewClient("passthrough:///"+d.address, grpc.WithUserAgent(wire.Spoken.String()),
			grpc.WithTransportCredentials(credentials.NewTLS(as.DialCoordinator())), grpc.WithStaticStreamWindowSize(1<<16)))
		defer conn.Close()
		for ; calls < 100; calls++ {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			patience := testkit.Patience
			if as.Role == identity.Peer {
				patience = time.Second // a slow machine only makes fewer calls
			}
			waiting := time.AfterFunc(patience, cancel)
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{}, pb.Coordinator_Outcome_FullMethodName)
			if err != nil || stream.SendMsg(&pb.OutcomeRequest{}) != nil {
				break
			}
			_, _ = stream.Header() // the answer is on its way
			waiting.Stop()
		}
		return calls
	}
	if calls := unread(testkit.Must(d.run.NewPeer("mallory"))); calls > 64 {
		t.Errorf("%d answers wait for one connection", calls)
	}
	if calls := unread(testkit.Must(d.run.NewCoordinator())); calls < 100 {
		t.Errorf("a coordinator, which relays for many, got %d calls", calls)
	}
}

// A slowDesk takes a moment over each receipt.
type slowDesk struct {
	pb.UnimplementedCoordinatorServer
}

func (slowDesk) Attend(stream pb.Coordinator_AttendServer) error {
	for stream.Send(&pb.Order{Epoch: 1}) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (slowDesk) Outcome(context.Context, *pb.OutcomeRequest) (*pb.Receipt, error) {
	time.Sleep(200 * time.Millisecond)
	return &pb.Receipt{}, nil
}

// A peer that starts asks about all its files at once, and an archive about all stages.
func TestAnHonestPeerWithManyQuestionsIsNotHungUpOn(t *testing.T) {
	run, listener := identity.NewAuthority(), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := control.NewServer(testkit.Must(run.NewCoordinator()))
	pb.RegisterCoordinatorServer(server, slowDesk{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	lines := control.NewLines(ctx, &running, nil, testkit.Must(run.NewPeer("ada")), []string{listener.Addr().String()}, func(*pb.Order) {})
	var client pb.CoordinatorClient
	testkit.Eventually(t, "a line", func() bool {
		client = lines.Client()
		return client != nil
	})
	var asking sync.WaitGroup
	for range 60 {
		asking.Go(func() {
			if _, err := client.Outcome(t.Context(), &pb.OutcomeRequest{}); err != nil {
				t.Error(err)
			}
		})
	}
	asking.Wait()
}
