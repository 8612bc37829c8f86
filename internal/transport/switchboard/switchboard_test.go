package switchboard

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// An exchange is a board on loopback, whose rings the test hands on.
type exchange struct {
	*Board
	t         *testing.T
	authority *identity.Authority
	address   string
	rings     chan *pb.Ring
}

func newExchange(t *testing.T, bytesPerS float64) *exchange {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	e := &exchange{t: t, authority: identity.NewAuthority(), address: listener.Addr().String(), rings: make(chan *pb.Ring, 100)}
	e.Board = NewBoard(t.Context(), bytesPerS, func(_ uint64, ring *pb.Ring) bool {
		e.rings <- ring
		return true
	})
	own := testkit.Must(e.authority.NewCoordinator())
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			if secure := tls.Server(raw, own.AcceptRun()); secure.Handshake() == nil {
				e.Take(testkit.Must(own.Who(secure.ConnectionState())).ID, secure, raw)
			}
		}
	}()
	return e
}

func (e *exchange) phone() *Phone {
	return &Phone{Credentials: testkit.Must(e.authority.NewPeer("ada")), Boards: func() []string { return []string{e.address} }}
}

// connect has callee answer the call that dial makes.
func (e *exchange) connect(dial func(context.Context, uint64) (net.Conn, error), callee *Phone) (near, far net.Conn) {
	var calling sync.WaitGroup
	calling.Go(func() { near = testkit.Must(dial(e.t.Context(), callee.Credentials.ID)) })
	far = testkit.Must(callee.Answer(e.t.Context(), e.address, <-e.rings))
	calling.Wait()
	e.t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func pass(t *testing.T, from, to net.Conn, bytes int) {
	go func() { _, _ = from.Write(make([]byte, bytes)) }() // the read says how it went
	if _, err := io.ReadFull(to, make([]byte, bytes)); err != nil {
		t.Error(err)
	}
}

func TestTheRelayKeepsToItsLimitInAll(t *testing.T) {
	const bytesPerS, bytes = 1e6, 100_000
	e := newExchange(t, bytesPerS)
	a, b := e.connect(e.phone().Relay, e.phone())
	c, d := e.connect(e.phone().Relay, e.phone())
	began := time.Now()
	var flows sync.WaitGroup
	for _, flow := range [][2]net.Conn{{a, b}, {b, a}, {c, d}} {
		flows.Go(func() { pass(t, flow[0], flow[1], bytes) })
	}
	flows.Wait()
	if allowed := bytesPerS*time.Since(began).Seconds() + float64(e.limit.Burst()); 3*bytes > allowed {
		t.Errorf("it passed on %d bytes while %.0f were allowed", 3*bytes, allowed)
	}
}

func TestTwoPeersThatMeetNeedTheBoardNoMore(t *testing.T) {
	e := newExchange(t, 1)
	caller, callee := e.phone(), e.phone()
	if !callee.TryMeeting(t.Context()) {
		t.Fatal("the trial failed without a router in the way")
	}
	near, far := e.connect(caller.Meet, callee)
	e.Bar(caller.Credentials.ID)
	if pass(t, near, far, 1<<20); addrPortOf(near.RemoteAddr()) != addrPortOf(far.LocalAddr()) {
		t.Errorf("%v is connected to %v, and not to %v", near.LocalAddr(), near.RemoteAddr(), far.LocalAddr())
	}
}

func TestOnlyTheCalleeCanAnswerARing(t *testing.T) {
	e := newExchange(t, 1e6)
	caller, callee := e.phone(), e.phone()
	called := make(chan net.Conn)
	go func() { called <- testkit.Must(caller.Relay(t.Context(), callee.Credentials.ID)) }()
	ring := <-e.rings
	other := testkit.Must(e.phone().Answer(t.Context(), e.address, ring))
	defer other.Close()
	if _, err := other.Read(make([]byte, 1)); err == nil {
		t.Error("another peer was put through")
	}
	far, near := testkit.Must(callee.Answer(t.Context(), e.address, ring)), <-called
	defer near.Close()
	defer far.Close()
	pass(t, near, far, 10)
}

func TestAKeyHasFewCallsToOnePeerAndNoneOnceItIsRevoked(t *testing.T) {
	e := newExchange(t, 1e6)
	caller, callee := e.phone(), e.phone()
	var far net.Conn
	for range mostCallsOfPair {
		_, far = e.connect(caller.Relay, callee)
	}
	if _, err := caller.Relay(t.Context(), callee.Credentials.ID); err == nil || len(e.rings) > 0 {
		t.Error("one more call rang")
	}
	e.connect(e.phone().Relay, callee)
	e.Bar(caller.Credentials.ID)
	if _, err := far.Read(make([]byte, 1)); err == nil {
		t.Error("its call goes on")
	}
}

func TestABoardWithoutALimitConnectsNobody(t *testing.T) {
	e := newExchange(t, 0)
	if _, err := e.phone().Relay(t.Context(), 1); err == nil || len(e.rings) > 0 || e.phone().TryMeeting(t.Context()) {
		t.Error("it took a call")
	}
}
