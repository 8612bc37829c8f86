// Package link keeps a peer's TLS connections to other peers: it dials them, keeps them warm, notices when
// they fall silent, and measures what they carry. Each neighbour has one or more connections, called lanes.
package link

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A Handler hears from the mesh. Its methods are called from many goroutines, with no lock held.
type Handler interface {
	// Receive takes a frame, whose payload is good only during the call.
	Receive(from uint64, f wire.Frame)
	// Lost says that frames to or from a neighbour may have gone missing, and that it can be told so now.
	Lost(neighbour uint64)
	// Writable says that CanSend may have turned true for some neighbour.
	Writable()
}

// A Wish asks for connections to one neighbour.
type Wish struct {
	// Address is an Address as a string, or empty if the neighbour has to do the dialling.
	Address string
	Lanes   int
	// Defer lets the neighbour dial first, so that the two do not both.
	Defer bool
	// Watch asks for silence to be noticed soon.
	Watch bool
	// Rate is about the most that will be sent, in bytes a second, or 0 if that is not known.
	// PlannedRate is what is to be sent now.
	Rate, PlannedRate float64

	dripped bool // BBR would hold its packets to a pace of its own
}

// A Mesh is one peer's connections to all others.
type Mesh struct {
	// Source, if it is set before the mesh is used, is the address from which it dials.
	Source net.IP
	// Switchboard is set likewise. Without one, a neighbour that cannot be dialled is out of reach.
	Switchboard Switchboard

	credentials *identity.Credentials
	handler     Handler
	ctx         context.Context
	born        time.Time
	running     sync.WaitGroup
	up, down    *limit
	drip        drip

	mu         sync.Mutex
	neighbours map[uint64]*neighbour
	barred     map[uint64]bool
	outside    netip.Addr
}

// New returns a mesh without connections. It closes them all when ctx ends.
func New(ctx context.Context, credentials *identity.Credentials, handler Handler) *Mesh {
	return &Mesh{
		credentials: credentials, handler: handler, ctx: ctx, born: time.Now(),
		neighbours: map[uint64]*neighbour{}, barred: map[uint64]bool{},
	}
}

// Tend dials, pings and closes lanes as the wishes call for. Call it a few times a second, and when they change.
func (m *Mesh) Tend(now time.Time, wishes map[uint64]Wish) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id := range wishes {
		m.neighbour(id).wishedAt = now
	}
	for id, n := range m.neighbours {
		wish, wished := wishes[id]
		wish.dripped = m.drip.isSlow()
		n.tend(now, wish)
		switch {
		case wished:
			m.connect(now, n)
		case len(n.lanes)+n.dialling == 0 && n.isUnwanted(now):
			delete(m.neighbours, id)
		default:
			n.awaitedAt = time.Time{}
		}
	}
}

// SeenAs tells the mesh under which address the world sees this peer, and so which neighbours share its home.
func (m *Mesh) SeenAs(outside netip.Addr) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if outside != m.outside {
		for _, n := range m.neighbours {
			n.directAt = time.Time{} // that was from another place
		}
	}
	m.outside = outside
}

// Reset closes a neighbour's lanes, and with them all the bytes that wait in their buffers.
func (m *Mesh) Reset(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.neighbours[id]; n != nil {
		for _, l := range n.lanes {
			l.close()
		}
	}
}

// Bar closes a revoked peer's lanes, and lets it have no more.
func (m *Mesh) Bar(id uint64) {
	m.mu.Lock()
	m.barred[id] = true
	m.mu.Unlock()
	m.Reset(id)
}

// IsConnected reports whether a lane to the neighbour is open, though it may be busy.
func (m *Mesh) IsConnected(to uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.neighbours[to] != nil && len(m.neighbours[to].lanes) > 0
}

// CanSend reports whether a lane to the neighbour would take a batch now.
func (m *Mesh) CanSend(to uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.neighbours[to]
	if n == nil {
		return false
	}
	// Marked first, so that a lane which comes free just after the look still calls Writable.
	for _, l := range n.lanes {
		l.awaited.Store(true)
	}
	l := n.free()
	if l != nil {
		l.awaited.Store(false)
	}
	return l != nil
}

// Send takes over a batch after CanSend said yes. Only one goroutine may call the two.
func (m *Mesh) Send(to uint64, batch *Batch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.neighbour(to)
	if l := n.free(); l != nil {
		n.next++
		l.send(batch)
	} else {
		n.lost = true
		batch.Release()
	}
}

// Post sends a small frame without waiting for its turn. It keeps the payload. Under pressure it is lost.
func (m *Mesh) Post(to uint64, f wire.Frame) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch n := m.neighbour(to); {
	case len(n.lanes) > 0:
		n.lanes[len(n.lanes)-1].post(f)
	case len(n.letters) < mostLetters/2:
		n.letters, n.wishedAt = append(n.letters, f), time.Now()
	}
}
