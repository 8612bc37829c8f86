package link

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// A patchCord relays to one node, and flips a bit whenever it is told to.
type patchCord struct {
	to    *node
	flips atomic.Bool
	calls atomic.Int32
}

func (*patchCord) Meet(context.Context, uint64) (net.Conn, error) { return nil, errNoWay }

func (c *patchCord) Relay(context.Context, uint64) (net.Conn, error) {
	c.calls.Add(1)
	near, nearSide := net.Pipe()
	farSide, far := net.Pipe()
	go c.to.Accept(far, true)
	for _, way := range [][2]net.Conn{{farSide, nearSide}, {nearSide, farSide}} {
		go func() {
			defer way[0].Close()
			_, _ = io.Copy(flipper{way[0], &c.flips}, way[1]) // however it ends, so does the connection
		}()
	}
	return near, nil
}

type flipper struct {
	io.Writer
	flips *atomic.Bool
}

func (f flipper) Write(b []byte) (int, error) {
	if len(b) > 1000 && f.flips.CompareAndSwap(true, false) {
		b = bytes.Clone(b)
		b[len(b)/2] ^= 1
	}
	return f.Writer.Write(b)
}

// newRelayedPair has the first wish for the second at a port that is not yet open.
func newRelayedPair(t *testing.T) (a, b *node, cord *patchCord) {
	b = newNode(t)
	cord = &patchCord{to: b}
	a = newNode(t, func(m *Mesh) { m.Switchboard = cord })
	b.address = testkit.CoordinatorAddress(t)
	a.connectTo(b, 1)
	return a, b, cord
}

func TestARelayCannotChangeWhatItPassesOn(t *testing.T) {
	a, b, cord := newRelayedPair(t)
	a.sendTo(b.id, part(1))
	b.await(a.id, 1)
	cord.flips.Store(true)
	a.sendTo(b.id, part(2))
	testkit.Eventually(t, "the loss is told", func() bool {
		a.Tend(time.Now(), map[uint64]Wish{b.id: {Address: b.address}})
		return b.inbox.hasLost(a.id)
	})
	b.await(a.id, 1)
}

func TestAPairLeavesTheRelayForADirectWayAndDoesNotGoBackAtOnce(t *testing.T) {
	a, b, cord := newRelayedPair(t)
	if a.Relayed() != 1 || b.Relayed() != 1 {
		t.Fatal("they are not relayed")
	}
	listener := testkit.Must(net.Listen("tcp", b.address))
	go func() {
		defer listener.Close()
		b.Accept(testkit.Must(listener.Accept()), false)
	}()
	tend := func() { a.Tend(time.Now(), map[uint64]Wish{b.id: {Address: b.address}}) }
	testkit.Eventually(t, "one direct lane", func() bool {
		tend()
		return a.Relayed() == 0 && a.lanesTo(b.id) == 1
	})
	a.Reset(b.id)
	testkit.Eventually(t, "some failed dials", func() bool {
		tend()
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.neighbour(b.id).failedDials > 2
	})
	if calls := cord.calls.Load(); calls != 1 {
		t.Errorf("the relay was called %d times", calls)
	}
}
