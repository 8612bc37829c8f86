package link

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	dialTimeout      = 2500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// Each failed dial adds a step to the wait for the next. But a neighbour that is back should be found before
	// the next round needs it.
	redialStep, redialWithin = 100 * time.Millisecond, 500 * time.Millisecond
	// Of two peers that could dial each other, one waits this long for the other to.
	deferTo = time.Second

	mostDialled   = mostLanes / 2 // as the neighbour may dial as many
	mostStrangers = 256           // callers whose handshake is under way
)

// Serve accepts other peers until the mesh's context ends, and then waits for all lanes to close.
func (m *Mesh) Serve(listener net.Listener) {
	context.AfterFunc(m.ctx, func() { listener.Close() })
	strangers := backlog.New(mostStrangers)
	for m.ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(50 * time.Millisecond) // out of descriptors, or closing
			continue
		}
		if strangers.Enter(time.Now(), conn) {
			m.running.Go(func() {
				l, err := m.handshake(m.ctx, conn, m.asServer)
				strangers.Leave(conn)
				if err == nil {
					m.run(l)
				}
			})
		}
	}
	m.running.Wait()
}

// connect dials the lanes that a neighbour's wish lacks, if it is this peer's turn. The caller holds the lock.
func (m *Mesh) connect(now time.Time, n *neighbour) {
	if len(n.lanes) == 0 && n.awaitedAt.IsZero() {
		n.awaitedAt = now
	}
	if n.wish.Address == "" || m.barred[n.id] || now.Before(n.dialAt) || m.ctx.Err() != nil {
		return
	}
	lanes := min(max(1, n.wish.Lanes), mostDialled)
	switch {
	case n.isRelayed() && n.wish.Address != ByRelay:
		n.dialAt, lanes = now.Add(min(max(now.Sub(n.lanes[0].openedAt), soonestRetry), latestRetry)), len(n.lanes)+1
	case n.wish.Defer && (len(n.lanes) > 0 || now.Sub(n.awaitedAt) < deferTo):
		return
	case n.mayRelay(now) || n.wish.Address == ByRelay:
		lanes = 1 // until it is known that there is a direct way
	}
	for ; len(n.lanes)+n.dialling < lanes; n.dialling++ {
		address, lastWay, outside := n.wish.Address, n.way, m.outside
		m.running.Go(func() { m.dial(n, waysOf(address, outside, isOnOwnNetwork), lastWay) })
	}
}

// dial opens a lane by one of the ways, or else through a relay, and serves it. The way that worked last has a head start.
func (m *Mesh) dial(n *neighbour, ways []string, lastWay string) {
	if i := slices.Index(ways, lastWay); i > 0 {
		ways[0], ways[i] = ways[i], ways[0]
	}
	config := forLanes(m.credentials.DialPeer(n.id))
	open := func(ctx context.Context, way string) (*lane, error) {
		conn, err := m.reach(ctx, n.id, way)
		if err != nil {
			return nil, err
		}
		return m.handshake(ctx, conn, func(c net.Conn) *tls.Conn { return tls.Client(c, config) })
	}
	l, way, err := race(m.ctx, ways, open)
	m.mu.Lock()
	mayRelay := n.mayRelay(time.Now())
	m.mu.Unlock()
	if err != nil && mayRelay && !slices.Contains(ways, ByRelay) {
		l, way, err = race(m.ctx, []string{ByRelay}, open)
	}
	if err == nil {
		l.dialled, l.way, l.relayed = true, way, way == ByRelay
		m.run(l)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	n.dialling--
	n.failedDials++
	if !n.isRelayed() {
		n.dialAt = time.Now().Add(min(time.Duration(n.failedDials)*redialStep, redialWithin))
	}
}

func (m *Mesh) reach(ctx context.Context, id uint64, way string) (net.Conn, error) {
	switch {
	case way != ByMeeting && way != ByRelay:
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return Dial(ctx, m.Source, way)
	case m.Switchboard == nil:
		return nil, errNoWay
	case way == ByMeeting:
		return m.Switchboard.Meet(ctx, id)
	}
	return m.Switchboard.Relay(ctx, id)
}

func (m *Mesh) asServer(conn net.Conn) *tls.Conn {
	return tls.Server(conn, forLanes(m.credentials.AcceptRun()))
}

func forLanes(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled, config.NextProtos = true, wire.Spoken.Protocols()
	return config
}

// handshake makes a lane of a connection to a peer of the run, and closes any other.
func (m *Mesh) handshake(ctx context.Context, conn net.Conn, secure func(net.Conn) *tls.Conn) (*lane, error) {
	var rationed *backlog.Rationed
	l := newLane(m, conn, func(socket net.Conn) *tls.Conn {
		rationed = backlog.Ration(socket)
		return secure(rationed)
	})
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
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
	rationed.Trust()
	l.to = who.ID
	return l, nil
}
