package control_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func newest[M any](_, newer *M) *M { return newer }

func TestASlowStreamGetsWhatWaitedAsOneMessage(t *testing.T) {
	for want, merge := range map[string]func(older, newer *string) *string{
		"d":   newest[string],
		"bcd": func(older, newer *string) *string { return new(*older + *newer) },
	} {
		synctest.Test(t, func(t *testing.T) {
			mailbox, stream := control.NewMailbox(merge), make(chan string)
			go func() { _ = mailbox.Drain(t.Context(), func(m *string) error { stream <- *m; return nil }) }()
			for _, message := range []string{"a", "b", "c", "d"} {
				mailbox.Put(&message)
				synctest.Wait()
			}
			if got := []string{<-stream, <-stream}; !slices.Equal(got, []string{"a", want}) {
				t.Errorf("got %q, want a and %s", got, want)
			}
		})
	}
}

func TestDrainEndsWithItsStreamOrItsContext(t *testing.T) {
	mailbox, broken := control.NewMailbox(newest[int]), errors.New("broken")
	mailbox.Put(new(1))
	if err := mailbox.Drain(t.Context(), func(*int) error { return broken }); !errors.Is(err, broken) {
		t.Errorf("a broken stream gave %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := mailbox.Drain(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("an ended context gave %v", err)
	}
}

// A desk is a server whose Attend only waits, and which has no other call.
type desk struct {
	pb.UnimplementedCoordinatorServer
	t       *testing.T
	run     *identity.Authority
	address string
}

func newDesk(t *testing.T) *desk {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	d := &desk{t: t, run: identity.NewAuthority(), address: listener.Addr().String()}
	server := control.NewServer(testkit.Must(d.run.NewCoordinator()))
	pb.RegisterCoordinatorServer(server, d)
	go func() { _ = server.Serve(control.Tuned{Listener: listener}) }()
	t.Cleanup(server.Stop)
	return d
}

func (*desk) Attend(stream pb.Coordinator_AttendServer) error {
	err := stream.Send(&pb.Order{})
	<-stream.Context().Done()
	return err
}

func (d *desk) dial(as *identity.Credentials) pb.CoordinatorClient {
	conn := testkit.Must(control.Dial(d.address, as.DialCoordinator()))
	d.t.Cleanup(func() { conn.Close() })
	return pb.NewCoordinatorClient(conn)
}

func (d *desk) attend(client pb.CoordinatorClient) (stream pb.Coordinator_AttendClient, err error) {
	if stream, err = client.Attend(d.t.Context()); err == nil {
		_, err = stream.Recv()
	}
	return stream, err
}

func TestCallsReachOnlyTheRunsCoordinatorAndAreBounded(t *testing.T) {
	d := newDesk(t)
	enrol := func(as *identity.Credentials, ticketBytes int) error {
		_, err := d.dial(as).Enrol(t.Context(), &pb.EnrolRequest{Ticket: make([]byte, ticketBytes)})
		return err
	}
	stranger := testkit.Must(identity.NewStranger(d.run.Pin()))
	if err := enrol(stranger, 100); status.Code(err) != codes.Unimplemented {
		t.Errorf("a sound call gave %v", err)
	}
	if err := enrol(stranger, 100<<10); status.Code(err) != codes.Unavailable {
		t.Errorf("a stranger that talks on and on got %v", err)
	}
	if err := enrol(testkit.Must(d.run.NewPeer("ada")), 2<<20); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("an oversized call gave %v", err)
	}
	misled := testkit.Must(identity.NewStranger(identity.NewAuthority().Pin()))
	if err := enrol(misled, 100); !strings.Contains(status.Convert(err).Message(), identity.ErrWrongParty.Error()) {
		t.Errorf("a call meant for another run gave %v", err)
	}
}

func TestOneKeyGetsFewConnectionsAndCalls(t *testing.T) {
	d := newDesk(t)
	ada := testkit.Must(d.run.NewPeer("ada"))
	oldest := testkit.Must(d.attend(d.dial(ada)))
	for range 4 {
		testkit.Must(d.attend(d.dial(ada)))
	}
	if _, err := oldest.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the oldest of five connections got %v", err)
	}

	greedy, calls := d.dial(testkit.Must(d.run.NewPeer("ben"))), 0
	for ; calls < 100; calls++ {
		if _, err := d.attend(greedy); err != nil {
			break
		}
	}
	if calls != 32 {
		t.Errorf("it made %d calls at once", calls)
	}
}

func TestACallerOfAnotherVersionIsToldSo(t *testing.T) {
	d := newDesk(t)
	secure := grpc.WithTransportCredentials(credentials.NewTLS(testkit.Must(d.run.NewPeer("ada")).DialCoordinator()))
	own := wire.Spoken
	for agent, want := range map[string]string{
		"from before versions":                                                 "too old for the run",
		wire.Versions{Newest: own.Oldest - 1}.String():                         "too old for the run",
		wire.Versions{Oldest: own.Newest, Newest: own.Newest + 1}.String():     "<nil>",
		wire.Versions{Oldest: own.Newest + 1, Newest: own.Newest + 2}.String(): "too new for the coordinator",
	} {
		conn := testkit.Must(grpc.NewClient("passthrough:///"+d.address, secure, grpc.WithUserAgent(agent)))
		if _, err := d.attend(pb.NewCoordinatorClient(conn)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s got %v, want %q", agent, err, want)
		}
		conn.Close()
	}
}
