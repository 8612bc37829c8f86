package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

var authority = identity.NewAuthority()

// An inbox is a Handler that remembers what it is told.
type inbox struct {
	mu      sync.Mutex
	senders []uint64
	frames  []wire.Frame
	lost    []uint64
}

func (i *inbox) Receive(from uint64, f wire.Frame) {
	i.mu.Lock()
	defer i.mu.Unlock()
	f.Payload = bytes.Clone(f.Payload)
	i.senders, i.frames = append(i.senders, from), append(i.frames, f)
}

func (i *inbox) Lost(neighbour uint64) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.lost = append(i.lost, neighbour)
}

func (*inbox) Writable() {}

func (i *inbox) received() (senders []uint64, frames []wire.Frame) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Clone(i.senders), slices.Clone(i.frames)
}

func (i *inbox) hasLost(neighbour uint64) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return slices.Contains(i.lost, neighbour)
}

// A node is a mesh that serves on loopback until its test ends.
type node struct {
	*Mesh
	inbox   *inbox
	t       *testing.T
	id      uint64
	address string
}

func newNode(t *testing.T, prepare ...func(*Mesh)) *node {
	credentials, listener := testkit.Must(authority.NewPeer("node")), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	n := &node{inbox: &inbox{}, t: t, id: credentials.ID, address: listener.Addr().String()}
	n.Mesh = New(ctx, credentials, n.inbox)
	for _, do := range prepare {
		do(n.Mesh)
	}
	var serving sync.WaitGroup
	serving.Go(func() { n.Serve(listener) })
	t.Cleanup(func() {
		stop()
		serving.Wait()
	})
	return n
}

func (n *node) lanesTo(id uint64) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.neighbour(id).lanes)
}

// connectTo dials until both ends have so many lanes.
func (n *node) connectTo(other *node, lanes int) {
	n.t.Helper()
	testkit.Eventually(n.t, "the lanes open", func() bool {
		n.Tend(time.Now(), map[uint64]Wish{other.id: {Address: other.address, Lanes: lanes}})
		return n.lanesTo(other.id) == lanes && other.lanesTo(n.id) == lanes
	})
}

func (n *node) sendTo(id uint64, frames ...wire.Frame) {
	n.t.Helper()
	testkit.Eventually(n.t, "a free lane", func() bool { return n.CanSend(id) })
	batch := NewBatch()
	for _, f := range frames {
		f.Payload = append(batch.Buffer(), f.Payload...)
		batch.Add(f)
	}
	n.Send(id, batch)
}

// await returns all the frames so far, once there are enough. They must be from one sender.
func (n *node) await(from uint64, count int) (frames []wire.Frame) {
	n.t.Helper()
	var senders []uint64
	testkit.Eventually(n.t, "the frames arrive", func() bool {
		senders, frames = n.inbox.received()
		return len(frames) >= count
	})
	if len(frames) > count || slices.ContainsFunc(senders, func(id uint64) bool { return id != from }) {
		n.t.Fatalf("got frames from %x, want %d from %x", senders, count, from)
	}
	return frames
}

func part(chunk int) wire.Frame {
	return wire.Frame{Kind: wire.Part, Step: 1, Chunk: uint32(chunk), Payload: bytes.Repeat([]byte{byte(chunk)}, 16<<10)}
}

func header(kind byte, size int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(kind)|uint64(size)<<8), noEcho)
}

// onLane is a frame as a lane carries it.
func onLane(f wire.Frame) []byte {
	body := append(f.AppendHead(nil), f.Payload...)
	return append(header(dataFrame, len(body)), body...)
}
