package control_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/testkit"
)

func TestASlowStreamGetsWhatWaitedAsOneMessage(t *testing.T) {
	for want, merge := range map[string]func(older, newer *string) *string{
		"d":   control.Newest[string],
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
	mailbox, broken := control.NewMailbox(control.Newest[int]), errors.New("broken")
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

func TestCallsReachOnlyTheRunsCoordinatorAndAreBounded(t *testing.T) {
	run := identity.NewAuthority()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := control.NewServer(testkit.Must(run.NewCoordinator()))
	pb.RegisterCoordinatorServer(server, pb.UnimplementedCoordinatorServer{})
	go func() { _ = server.Serve(control.Tuned{Listener: listener}) }()
	defer server.Stop()

	enrol := func(pin identity.Pin, ticketBytes int) error {
		var shown atomic.Bool
		config := testkit.Must(identity.NewStranger(pin)).DialCoordinator()
		conn := testkit.Must(control.Dial(listener.Addr().String(), config, func(net.Conn, time.Duration) { shown.Store(true) }))
		defer conn.Close()
		_, err := pb.NewCoordinatorClient(conn).Enrol(t.Context(), &pb.EnrolRequest{Ticket: make([]byte, ticketBytes)})
		if !shown.Load() {
			t.Error("the connection was not shown")
		}
		return err
	}
	if err := enrol(run.Pin(), 100); status.Code(err) != codes.Unimplemented {
		t.Errorf("a sound call gave %v", err)
	}
	if err := enrol(run.Pin(), 2<<20); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("an oversized call gave %v", err)
	}
	if err := enrol(identity.NewAuthority().Pin(), 100); !strings.Contains(status.Convert(err).Message(), identity.ErrWrongParty.Error()) {
		t.Errorf("a call meant for another run gave %v", err)
	}
}
