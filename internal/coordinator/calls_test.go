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
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

// FuzzCalls sends a real coordinator any bytes as any call's request. A stranger must get nowhere.
// A peer's DialBack has a fuzzer of its own, as here it would dial this machine's other ports.
func FuzzCalls(f *testing.F) {
	config := ledger.Config{Dir: testkit.Must(os.MkdirTemp("", "run-")), Log: slog.New(slog.DiscardHandler)}
	defer os.RemoveAll(config.Dir)
	address := testkit.CoordinatorAddress(f)
	testkit.Check(f, ledger.Init(config.Dir, address, &pb.Settings{Values: 1, Stages: 1, GroupMin: 1, GroupMax: 1, DeadlineMs: 1e9}))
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
	snapshot := &pb.Snapshot{Digest: make([]byte, 32), SizeBytes: 1}
	for _, seed := range []proto.Message{
		&pb.EnrolRequest{Ticket: []byte("ticket"), Name: "name"},
		&pb.OutcomeRequest{Step: 1, Stage: 7, Seen: []*pb.Mark{{Step: 1}}},
		&pb.Recipe{Stages: []*pb.Recipe_Stage{{Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{1}}}, Settings: map[string]string{"lr": "1"}}}},
		&pb.FirstWeightsRequest{Offer: snapshot, Lost: snapshot, Fix: snapshot},
		&pb.Report{Life: 1, Number: 1, Leaving: true, Hello: &pb.Hello{}, HandIn: &pb.HandIn{Id: 7}, Standing: &pb.Standing{Saved: []*pb.Snapshot{snapshot}}},
	} {
		f.Add(testkit.Must(proto.Marshal(seed)))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		// A stranger's connection lasts for a few seconds and bytes, and a key for a few calls a second.
		dial := func(as *identity.Credentials) *grpc.ClientConn {
			conn := testkit.Must(control.Dial(address, as.DialCoordinator()))
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		stranger, peer := dial(testkit.Must(identity.NewStranger(authority.Pin()))), dial(testkit.Must(authority.NewPeer("peer")))
		call := func(conn *grpc.ClientConn, method string, request []byte) error {
			// A message sends the fields that it does not know as they are.
			carrier := &emptypb.Empty{}
			carrier.ProtoReflect().SetUnknown(request)
			return conn.Invoke(t.Context(), method, carrier, &emptypb.Empty{}, grpc.WaitForReady(true))
		}
		for _, method := range []string{
			pb.Coordinator_Enrol_FullMethodName, pb.Coordinator_DialBack_FullMethodName, pb.Coordinator_Revoke_FullMethodName,
			pb.Coordinator_Attend_FullMethodName, pb.Coordinator_Outcome_FullMethodName,
			pb.Coordinator_CheckRecipe_FullMethodName, pb.Coordinator_AgreeOnFirstWeights_FullMethodName, pb.Coordinator_ReadWeights_FullMethodName,
			pb.Coordinator_Deal_FullMethodName, pb.Coordinator_Compare_FullMethodName, pb.Coordinator_TradeBans_FullMethodName,
		} {
			// Internal is gRPC's word for a request that it cannot decode.
			const strangerBytes = 512
			if err := call(stranger, method, request[:min(len(request), strangerBytes)]); !isOneOf(err, codes.PermissionDenied, codes.InvalidArgument, codes.Internal) {
				t.Errorf("%s gave a stranger %v", method, err)
			}
			if method == pb.Coordinator_DialBack_FullMethodName {
				continue
			}
			forbidden := []string{pb.Coordinator_Outcome_FullMethodName, pb.Coordinator_Enrol_FullMethodName, pb.Coordinator_Revoke_FullMethodName}
			if call(peer, method, request) == nil && slices.Contains(forbidden, method) { // no step is ever decided
				t.Errorf("%s answered a peer", method)
			}
		}
	})
}

// FuzzDialBack gives a peer's DialBack any request, and any answer from the port that it then tries. It must dial
// nothing inside its own network, and few addresses but the caller's, and believe only the caller's own key.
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
		trial, err := dialback.NewTrial(request, from.Addr(), "run.example")
		if err != nil {
			return
		}
		var chosen atomic.Int32
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			to, err := netip.ParseAddrPort(address)
			if err != nil || link.IsInside(to.Addr()) || to.Port() == 0 || (to.Addr() != from.Addr() && int(chosen.Add(1)) > min(trial.Chosen, dialback.MostOffered)) {
				t.Errorf("it dialled %s for %s", address, from)
			}
			return recording{answer: bytes.NewReader(answer)}, nil
		}
		if reply := c.dialBack(t.Context(), 1, trial, dial); reply.Address != "" {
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
