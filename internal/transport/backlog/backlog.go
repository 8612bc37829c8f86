// Package backlog bounds the connections that have not yet shown a key of the run. Anyone on the internet can open those,
// so a flood of them must neither use up memory and descriptors, nor keep the run's own peers out.
package backlog

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// grace is long enough for a handshake. Without it, an honest stampede would throw itself out for ever.
const grace = 2 * time.Second

// A Backlog holds a fixed number of connections. When it is full, the source that has the most of them gives way.
type Backlog struct {
	mu      sync.Mutex
	room    int
	sources map[netip.Prefix][]guest // oldest first
}

type guest struct {
	conn      net.Conn
	enteredAt time.Time
}

// New returns an empty backlog with room for so many connections.
func New(room int) *Backlog { return &Backlog{room: room, sources: map[netip.Prefix][]guest{}} }

// Enter takes a new connection, and reports whether it may stay. It closes whichever connection may not.
func (l *Backlog) Enter(now time.Time, conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	source := sourceOf(conn)
	if l.room == 0 {
		crowd := l.largestCrowd()
		if len(crowd) <= len(l.sources[source])+1 && now.Sub(crowd[0].enteredAt) < grace {
			conn.Close()
			return false
		}
		oldest := crowd[0].conn
		oldest.Close()
		l.remove(oldest)
	}
	l.room--
	l.sources[source] = append(l.sources[source], guest{conn, now})
	return true
}

// Leave makes room, once a connection has shown its key or has closed. It may be called again.
func (l *Backlog) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(conn)
}

func (l *Backlog) remove(conn net.Conn) {
	source := sourceOf(conn)
	before := l.sources[source]
	l.sources[source] = slices.DeleteFunc(before, func(g guest) bool { return g.conn == conn })
	l.room += len(before) - len(l.sources[source])
	if len(l.sources[source]) == 0 {
		delete(l.sources, source)
	}
}

func (l *Backlog) largestCrowd() (largest []guest) {
	for _, crowd := range l.sources {
		if len(crowd) > len(largest) || (len(crowd) == len(largest) && crowd[0].enteredAt.Before(largest[0].enteredAt)) {
			largest = crowd
		}
	}
	return largest
}

// sourceOf is the address that a connection comes from. With IPv6, every home has a whole /64 of them.
func sourceOf(conn net.Conn) netip.Prefix {
	from, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := from.AddrPort().Addr().Unmap()
	source, _ := address.Prefix(min(address.BitLen(), 64))
	return source
}
