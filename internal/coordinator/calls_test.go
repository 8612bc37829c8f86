package coordinator

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// FuzzCalls sends a real coordinator any bytes as any call's request. A stranger must get nowhere.
// A peer's DialBack has a fuzzer of its own, as here it would dial this machine's other ports.
func FuzzCalls(f *testing.F) {
	config := ledger.Config{Dir: testkit.Must(os.MkdirTemp("", "run-")), Log: slog.New(slog.DiscardHandler)}
	defer os.RemoveAll(config.Dir)
	address := testkit.CoordinatorAddress(f)
	testkit.Check(f, ledger.Init(config.Dir, address, &pb.Settings{Values: 1, Stages: 1, GroupMin: 1, GroupMax: 1, DeadlineMs: 1}))
	authority := testkit.Must(ledger.ReadToken(config.Dir)).Authority
	ctx, stop := context.WithCancel(f.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := Run(ctx, config); err != nil {
			panic(err)
		}
	})
	dial := func(as *identity.Credentials) *grpc.ClientConn {
		conn := testkit.Must(control.Dial(address, as.DialCoordinator()))
		f.Cleanup(func() { conn.Close() })
		return conn
	}
	stranger, peer := dial(testkit.Must(identity.NewStranger(authority.Pin()))), dial(testkit.Must(authority.NewPeer("peer")))

	f.Add([]byte("\x0a\x06ticket\x12\x04name"))
	f.Add([]byte("\x08\x01\x10\x07"))
	f.Fuzz(func(t *testing.T, request []byte) {
		call := func(conn *grpc.ClientConn, method string) error {
			// A message sends the fields that it does not know as they are.
			carrier := &pb.EnrolReply{}
			carrier.ProtoReflect().SetUnknown(request)
			return conn.Invoke(t.Context(), method, carrier, &pb.Receipt{}, grpc.WaitForReady(true))
		}
		for _, method := range []string{
			pb.Coordinator_Enrol_FullMethodName, pb.Coordinator_DialBack_FullMethodName,
			pb.Coordinator_Attend_FullMethodName, pb.Coordinator_Outcome_FullMethodName,
			pb.Coordinator_CheckRecipe_FullMethodName, pb.Coordinator_AgreeOnFirstWeights_FullMethodName, pb.Coordinator_ReadWeights_FullMethodName,
			pb.Coordinator_Deal_FullMethodName,
		} {
			// Internal is gRPC's word for a request that it cannot decode.
			if err := call(stranger, method); !isOneOf(err, codes.PermissionDenied, codes.InvalidArgument, codes.Internal) {
				t.Errorf("%s gave a stranger %v", method, err)
			}
		}
		if call(peer, pb.Coordinator_Outcome_FullMethodName) == nil {
			t.Error("a run without a step has an outcome")
		}
	})
}

// FuzzDialBack gives a peer's DialBack any request, and any answer from the port that it then tries. It must dial
// nowhere but the caller's own address, and believe only the caller's own key.
func FuzzDialBack(f *testing.F) {
	authority := identity.NewAuthority()
	c := &Coordinator{credentials: testkit.Must(authority.NewCoordinator())}
	from := netip.MustParseAddrPort("192.0.2.7:50000")
	f.Add([]byte("\x08\xe8\x39"), []byte("HTTP/1.1 400 Bad Request\r\n\r\n"))
	f.Add([]byte("\x08\xe8\x39"), []byte("\x16\x03\x03\x00\x04\x02\x00\x00\x00"))
	f.Add([]byte("\x08\x80\x80\x04"), []byte{})
	f.Fuzz(func(t *testing.T, message, answer []byte) {
		request := &pb.DialBackRequest{}
		if proto.Unmarshal(message, request) != nil {
			return
		}
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			if to, err := netip.ParseAddrPort(address); err != nil || to.Addr() != from.Addr() || to.Port() == 0 {
				t.Errorf("it dialled %s for %s", address, from)
			}
			return recording{answer: bytes.NewReader(answer)}, nil
		}
		if reply, _ := c.dialBack(t.Context(), 1, net.TCPAddrFromAddrPort(from), request, dial); reply.GetAddress() != "" {
			t.Errorf("it took %q for the peer", answer)
		}
	})
}

// A recording is a connection that says the same whatever it is told.
type recording struct {
	net.Conn
	answer io.Reader
}

func (r recording) Read(b []byte) (int, error) { return r.answer.Read(b) }
func (recording) Write(b []byte) (int, error)  { return len(b), nil }
func (recording) Close() error                 { return nil }

func isOneOf(err error, wanted ...codes.Code) bool { return slices.Contains(wanted, status.Code(err)) }
