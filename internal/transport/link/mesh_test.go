package link

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestFramesCrossOneConnectionBothWaysInOrder(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.connectTo(b, 1)
	want := []wire.Frame{part(0), part(1), part(2)}
	for from, to := range map[*node]*node{a: b, b: a} {
		from.sendTo(to.id, want[:2]...)
		from.sendTo(to.id, want[2])
		if !reflect.DeepEqual(to.await(from.id, 3), want) {
			t.Error("the frames changed")
		}
		if r := to.Read(time.Now(), true)[from.id]; r.ReceivedBytes < 3*16<<10 {
			t.Errorf("the receiver reads %+v", r)
		}
	}
}

func TestASenderHearsHowLongItsFramesQueuedThoughNothingElseComesBack(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.connectTo(b, 1)
	time.Sleep(echoWithin)
	a.Read(time.Now(), false) // the first ping's echo
	for chunk, began := 0, time.Now(); !a.Read(time.Now(), false)[b.id].Timed; chunk++ {
		if time.Since(began) > 10*time.Second {
			t.Fatal("no echo comes")
		}
		a.sendTo(b.id, part(chunk))
		time.Sleep(echoWithin / 4)
	}
}

func TestLanesTakeTurnsAndCarryEachFrameOnce(t *testing.T) {
	const lanes, frames = 4, 40
	a, b := newNode(t), newNode(t)
	a.connectTo(b, lanes)
	for chunk := range frames {
		a.sendTo(b.id, part(chunk))
	}
	got := b.await(a.id, frames)
	slices.SortFunc(got, func(x, y wire.Frame) int { return cmp.Compare(x.Chunk, y.Chunk) })
	for chunk, f := range got {
		if !reflect.DeepEqual(f, part(chunk)) {
			t.Errorf("chunk %d is missing or changed", chunk)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, l := range b.neighbours[a.id].lanes {
		if l.socket.received.Load() < 16<<10 {
			t.Errorf("lane %d carried nothing", i)
		}
	}
}

func TestNoWishOpensLanesWithoutBound(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.Tend(time.Now(), map[uint64]Wish{b.id: {Address: b.address, Lanes: 1000}})
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := a.neighbour(b.id); n.dialling+len(n.lanes) > mostLanes {
		t.Errorf("it dials %d times", n.dialling+len(n.lanes))
	}
}

func TestALetterWaitsForTheFirstLane(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.Post(b.id, part(1))
	b.connectTo(a, 1)
	b.await(a.id, 1)
}

// A fetch forgets what it has asked of a holder that it cannot reach, and asks it all again.
func TestANeighbourWhoseLanesAreBusyIsConnected(t *testing.T) {
	a, b := newNode(t), newNode(t)
	before := a.IsConnected(b.id)
	b.connectTo(a, 1)
	a.mu.Lock()
	a.neighbour(b.id).lanes[0].busySince.Store(time.Now().UnixNano())
	a.mu.Unlock()
	if before || !a.IsConnected(b.id) {
		t.Errorf("it is connected before the dial: %v, and after: %v", before, a.IsConnected(b.id))
	}
}

func TestBothEndsHearOfALossOnceTheyCanAct(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.connectTo(b, 1)
	a.Reset(b.id)
	testkit.Eventually(t, "the lane close", func() bool { return a.lanesTo(b.id)+b.lanesTo(a.id) == 0 })
	if a.CanSend(b.id) || a.inbox.hasLost(b.id) || b.inbox.hasLost(a.id) {
		t.Error("without a lane, the mesh can send or has told of the loss")
	}
	a.connectTo(b, 1)
	testkit.Eventually(t, "the loss told", func() bool { return a.inbox.hasLost(b.id) && b.inbox.hasLost(a.id) })
}

// intrude connects to a node by hand, as whoever the credentials say.
func intrude(t *testing.T, n *node, credentials *identity.Credentials) *tls.Conn {
	config := credentials.DialPeer(n.id)
	config.VerifyConnection = nil
	conn := tls.Client(testkit.Must(net.Dial("tcp", n.address)), config)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func wantHangUp(t *testing.T, conn net.Conn, after []byte) {
	t.Helper()
	conn.SetDeadline(time.Now().Add(testkit.Patience))
	_, _ = conn.Write(after) // the other end may have hung up already
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stays open")
	}
}

// wantUnharmed checks that a node has taken no frame so far, and takes a sound one.
func wantUnharmed(n *node) {
	n.t.Helper()
	friend := newNode(n.t)
	friend.connectTo(n, 1)
	friend.sendTo(n.id, part(1))
	n.await(friend.id, 1)
}

func TestOnlyTheRunsPeersAreHeard(t *testing.T) {
	n := newNode(t)
	for _, outsider := range []*identity.Credentials{
		testkit.Must(identity.NewStranger(authority.Pin())),
		testkit.Must(identity.NewAuthority().NewPeer("of another run")),
		testkit.Must(authority.NewCoordinator()),
	} {
		wantHangUp(t, intrude(t, n, outsider), onLane(part(0)))
	}
	withoutTLS := testkit.Must(net.Dial("tcp", n.address))
	defer withoutTLS.Close()
	wantHangUp(t, withoutTLS, onLane(part(0)))
	wantUnharmed(n)
}

func TestAPeerAtAnothersAddressIsNotTakenForIt(t *testing.T) {
	const wanted = 42
	a, impostor := newNode(t), newNode(t)
	a.Tend(time.Now(), map[uint64]Wish{wanted: {Address: impostor.address}})
	testkit.Eventually(t, "the dial end", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.neighbour(wanted).dialling == 0
	})
	if a.CanSend(wanted) || a.CanSend(impostor.id) {
		t.Error("it has a lane to the impostor")
	}
}

func TestABadFrameCostsItsSenderTheLane(t *testing.T) {
	n := newNode(t)
	for name, bad := range map[string][]byte{
		"oversized":          header(dataFrame, largestFrame+1),
		"of no known type":   header(200, 0),
		"a ping with a body": header(pingFrame, 1),
		"garbage":            append(header(dataFrame, 30), make([]byte, 30)...),
	} {
		t.Run(name, func(t *testing.T) {
			wantHangUp(t, intrude(t, n, testkit.Must(authority.NewPeer("vandal"))), slices.Concat(bad, onLane(part(0))))
		})
	}
	wantUnharmed(n)
}

func TestASilentLaneIsReportedAndThenGivenUp(t *testing.T) {
	n, mute := newNode(t), testkit.Must(authority.NewPeer("mute"))
	conn := intrude(t, n, mute)
	testkit.Check(t, conn.Handshake())
	testkit.Eventually(t, "the lane open", func() bool { return n.lanesTo(mute.ID) == 1 })

	wishes, pingedAt := map[uint64]Wish{mute.ID: {Watch: true}}, time.Now().Add(2*pingWatched)
	n.Tend(pingedAt, wishes)
	if n.Read(pingedAt, false)[mute.ID].Unheard || !n.Read(pingedAt.Add(unheardAfter+1), false)[mute.ID].Unheard {
		t.Errorf("the neighbour does not turn unheard %v after the ping", unheardAfter)
	}
	n.Tend(pingedAt.Add(abandonedAfter+1), wishes)
	wantHangUp(t, conn, nil)
}

// No machine is fast enough to fail this: it only asks that the frames take at least so long.
func TestLimitsHoldBackWhatNobodyPaces(t *testing.T) {
	const bytesPerS, frames = 1 << 20, 64 // a second's worth, of which half may come in a burst
	for _, limited := range []string{"sender", "receiver"} {
		sender, receiver := newNode(t, func(m *Mesh) {
			if limited == "sender" {
				m.Limit(bytesPerS, 0)
			}
		}), newNode(t, func(m *Mesh) {
			if limited == "receiver" {
				m.Limit(0, bytesPerS)
			}
		})
		sender.connectTo(receiver, 2)
		began := time.Now()
		sender.sendTo(receiver.id, slices.Repeat([]wire.Frame{part(1)}, frames)...)
		if receiver.await(sender.id, frames); time.Since(began) < 450*time.Millisecond {
			t.Errorf("with a limit on the %s, they took %v", limited, time.Since(began))
		}
	}
}
