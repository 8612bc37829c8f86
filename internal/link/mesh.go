// Package link keeps a peer's TLS connections to other peers: it dials them, keeps them warm, notices when
// they fall silent, and measures what they carry. Each neighbour has one or more connections, called lanes.
package link

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/lobby"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	dialTimeout      = 2500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// A neighbour that is back should be found before the next round needs it.
	redialWithin = 500 * time.Millisecond
	// Of two peers that could dial each other, one waits this long for the other to.
	deferTo = time.Second
	// A lane that this peer dialled is closed when it has not been wished for this long.
	lingerFor = 30 * time.Second

	mostLanes     = 18
	mostStrangers = 256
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
	// Address is empty if the neighbour has to do the dialling.
	Address string
	Lanes   int
	// Defer lets the neighbour dial first, so that the two do not both.
	Defer bool
	// Watch asks for silence to be noticed soon.
	Watch bool
	// Rate is about the most that will be sent, in bytes a second, or 0 if that is not known.
	// PlannedRate is what is to be sent now.
	Rate, PlannedRate float64
}

// A Mesh is one peer's connections to all others.
type Mesh struct {
	credentials *identity.Credentials
	handler     Handler
	ctx         context.Context
	born        time.Time
	running     sync.WaitGroup
	up, down    *limit

	mu         sync.Mutex
	neighbours map[uint64]*neighbour
	barred     map[uint64]bool
}

type neighbour struct {
	id    uint64
	lanes []*lane
	next  int // lanes take turns

	wish        Wish
	wishedAt    time.Time // the last time
	awaitedAt   time.Time // since when it has been wished for and not heard; zero once it is
	dialling    int
	dialAt      time.Time
	dialFailure int
	lost        bool
	letters     []wire.Frame // waiting for a lane
	roundTrip   time.Duration
}

// New returns a mesh without connections. It closes them all when ctx ends.
func New(ctx context.Context, credentials *identity.Credentials, handler Handler) *Mesh {
	return &Mesh{credentials: credentials, handler: handler, ctx: ctx, born: time.Now(), neighbours: map[uint64]*neighbour{}, barred: map[uint64]bool{}}
}

// Serve accepts other peers until the mesh's context ends, and then waits for all lanes to close.
func (m *Mesh) Serve(listener net.Listener) {
	context.AfterFunc(m.ctx, func() { listener.Close() })
	config, strangers := forLanes(m.credentials.AcceptRun()), lobby.New(mostStrangers)
	for m.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, or closing
			continue
		}
		if strangers.Enter(time.Now(), conn) {
			m.running.Go(func() {
				l, err := m.shake(conn, func(c net.Conn) *tls.Conn { return tls.Server(c, config) })
				strangers.Leave(conn)
				if err == nil {
					m.run(l)
				}
			})
		}
	}
	m.running.Wait()
}

func forLanes(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled, config.NextProtos = true, wire.Spoken.Protocols()
	return config
}

func (m *Mesh) shake(conn net.Conn, secure func(net.Conn) *tls.Conn) (*lane, error) {
	Tune(conn)
	l := newLane(m, conn, secure)
	ctx, cancel := context.WithTimeout(m.ctx, handshakeTimeout)
	defer cancel()
	err := l.tls.HandshakeContext(ctx)
	var who identity.Party
	if err == nil {
		who, err = m.credentials.Who(l.tls.ConnectionState())
	}
	if err == nil && who.Role != identity.Peer {
		err = identity.ErrWrongParty // a coordinator that only wanted to see whether this peer answers
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	l.to = who.ID
	return l, nil
}

func (m *Mesh) dial(n *neighbour, address string) {
	config := forLanes(m.credentials.DialPeer(n.id))
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(m.ctx, "tcp", address)
	var l *lane
	if err == nil {
		l, err = m.shake(conn, func(c net.Conn) *tls.Conn { return tls.Client(c, config) })
	}
	if err == nil {
		l.dialled = true
		m.run(l)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	n.dialling--
	n.dialFailure++
	n.dialAt = time.Now().Add(min(time.Duration(n.dialFailure)*100*time.Millisecond, redialWithin))
}

// run serves a lane until it closes.
func (m *Mesh) run(l *lane) {
	m.mu.Lock()
	n := m.neighbour(l.to)
	if l.dialled {
		n.dialling, n.dialFailure = n.dialling-1, 0
	}
	if m.barred[l.to] {
		m.mu.Unlock()
		l.close()
		return
	}
	for _, oldest := range n.lanes[:max(0, len(n.lanes)+1-mostLanes)] {
		oldest.close()
	}
	n.lanes, n.awaitedAt = append(n.lanes, l), time.Time{}
	for _, letter := range n.letters {
		l.post(dataFrame, letter)
	}
	n.letters = nil
	m.mu.Unlock()
	m.confess(n)
	m.handler.Writable()

	defer context.AfterFunc(m.ctx, l.close)()
	l.ping(time.Now())
	m.running.Go(l.write)
	l.read()

	m.mu.Lock()
	n.lanes, n.lost = slices.DeleteFunc(n.lanes, func(other *lane) bool { return other == l }), true
	if len(n.lanes) == 0 {
		n.awaitedAt = l.awaitedSince(time.Now())
	}
	if now := time.Now(); now.Sub(l.openedAt) > deferTo {
		m.connect(now, n) // at once, but not over and over if the neighbour keeps hanging up
	}
	m.mu.Unlock()
	m.confess(n)
}

// confess tells the handler of a lost lane, once there is another on which it can act.
func (m *Mesh) confess(n *neighbour) {
	m.mu.Lock()
	tell := n.lost && len(n.lanes) > 0
	n.lost = n.lost && !tell
	m.mu.Unlock()
	if tell {
		m.handler.Lost(n.id)
	}
}

func (m *Mesh) neighbour(id uint64) *neighbour {
	if m.neighbours[id] == nil {
		m.neighbours[id] = &neighbour{id: id}
	}
	return m.neighbours[id]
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
		if wish.Address != n.wish.Address {
			n.dialAt, n.dialFailure = time.Time{}, 0
		}
		n.wish = wish
		for _, l := range n.lanes {
			l.socket.suit(wish)
			if l.tend(now, wish.Watch); l.dialled && now.Sub(n.wishedAt) > lingerFor {
				l.close()
			}
		}
		switch {
		case wished:
			m.connect(now, n)
		case len(n.lanes)+n.dialling == 0 && now.Sub(n.wishedAt) > lingerFor:
			delete(m.neighbours, id)
		default:
			n.awaitedAt = time.Time{}
		}
	}
}

func (m *Mesh) connect(now time.Time, n *neighbour) {
	if len(n.lanes) == 0 && n.awaitedAt.IsZero() {
		n.awaitedAt = now
	}
	if n.wish.Address == "" || m.barred[n.id] || now.Before(n.dialAt) || m.ctx.Err() != nil {
		return
	}
	if n.wish.Defer && (len(n.lanes) > 0 || now.Sub(n.awaitedAt) < deferTo) {
		return
	}
	for ; len(n.lanes)+n.dialling < min(max(1, n.wish.Lanes), mostLanes/2); n.dialling++ {
		address := n.wish.Address
		m.running.Go(func() { m.dial(n, address) })
	}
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

// free returns the next lane that is not writing, or nil.
func (n *neighbour) free() *lane {
	for range n.lanes {
		n.next %= len(n.lanes)
		if l := n.lanes[n.next]; l.busySince.Load() == 0 {
			return l
		}
		n.next++
	}
	return nil
}

// CanSend reports whether a lane to the neighbour would take a batch now.
func (m *Mesh) CanSend(to uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.neighbours[to]
	if n == nil {
		return false
	}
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
		n.lanes[len(n.lanes)-1].post(dataFrame, f)
	case len(n.letters) < mostLetters/2:
		n.letters, n.wishedAt = append(n.letters, f), time.Now()
	}
}
