package link

import (
	"context"
	"net"
	"slices"
	"time"
)

// A peer that nothing can dial has one of these as its address, while the conductor wants it to own.
const (
	// ByMeeting is for one whose router lets in whom it is dialling at that moment.
	ByMeeting = "meet"
	// ByRelay is for any other.
	ByRelay = "relay"
)

const (
	// A direct way that has worked is only redialled for this long. Most cuts heal, and the relay is the organiser's to pay for.
	directPatience = time.Minute
	// Beside a relayed lane, the direct ways are tried again at twice its age each time.
	soonestRetry, latestRetry = 2 * time.Second, 5 * time.Minute
)

// CanDial reports whether an address has a way that needs no coordinator's help.
func CanDial(address string) bool { return address != "" && address != ByMeeting && address != ByRelay }

// A Switchboard connects peers that cannot dial each other.
type Switchboard interface {
	Meet(ctx context.Context, to uint64) (net.Conn, error)
	Relay(ctx context.Context, to uint64) (net.Conn, error)
}

// Accept serves a connection for which this peer was rung, until it closes.
func (m *Mesh) Accept(conn net.Conn, relayed bool) {
	if l, err := m.handshake(m.ctx, conn, m.asServer); err == nil {
		l.relayed = relayed
		m.run(l)
	}
}

// Relayed counts the neighbours that are reached only through a relay.
func (m *Mesh) Relayed() (count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.neighbours {
		if n.isRelayed() {
			count++
		}
	}
	return count
}

func (n *neighbour) isRelayed() bool { return len(n.lanes) > 0 && !n.isDirect() }

func (n *neighbour) isDirect() bool {
	return slices.ContainsFunc(n.lanes, func(l *lane) bool { return !l.relayed })
}

// mayRelay reports whether a dial that fails is to be followed by a call through the relay.
func (n *neighbour) mayRelay(now time.Time) bool {
	return len(n.lanes) == 0 && (n.wish.Address == ByRelay || now.Sub(n.directAt) > directPatience)
}

// preferDirect gives up the relay as soon as there is a way without it.
func (n *neighbour) preferDirect(now time.Time) {
	if n.isDirect() {
		n.directAt = now
		for _, l := range n.lanes {
			if l.relayed {
				l.close()
			}
		}
	}
}
