package link

import (
	"context"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	mostLanes = 18
	// A lane that this peer dialled is closed when it has not been wished for this long.
	lingerFor = 30 * time.Second
)

// A neighbour is the lanes to one other peer. All of it is under the mesh's lock.
type neighbour struct {
	id        uint64
	lanes     []*lane
	next      int          // lanes take turns
	letters   []wire.Frame // waiting for a lane
	lost      bool         // frames may have gone missing, and the handler has not been told
	roundTrip time.Duration
	baseline  baseline

	wish      Wish
	wishedAt  time.Time // the last time
	awaitedAt time.Time // since when it has been wished for and not heard; zero once it is

	way         string    // the last that worked
	directAt    time.Time // when it last had a lane that is not relayed, at these addresses
	dialling    int
	failedDials int
	dialAt      time.Time // the earliest for the next
}

func (m *Mesh) neighbour(id uint64) *neighbour {
	if m.neighbours[id] == nil {
		m.neighbours[id] = &neighbour{id: id}
	}
	return m.neighbours[id]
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

func (n *neighbour) isUnwanted(now time.Time) bool { return now.Sub(n.wishedAt) > lingerFor }

// tend fits the lanes that are open to the latest wish.
func (n *neighbour) tend(now time.Time, wish Wish) {
	if wish.Address != n.wish.Address {
		n.dialAt, n.directAt, n.failedDials = time.Time{}, time.Time{}, 0
	}
	n.wish = wish
	n.preferDirect(now)
	for _, l := range n.lanes {
		l.socket.congestion.suit(now, l.socket.seen, wish)
		l.tend(now, wish.Watch)
		if l.dialled && n.isUnwanted(now) {
			l.close()
		}
	}
}

// run serves a lane until it closes.
func (m *Mesh) run(l *lane) {
	n, admitted := m.admit(l)
	if !admitted {
		l.close()
		return
	}
	m.tellOfLoss(n)
	m.handler.Writable()

	defer context.AfterFunc(m.ctx, l.close)()
	l.ping(time.Now())
	m.running.Go(l.write)
	l.read()

	m.retire(n, l)
	m.tellOfLoss(n)
}

// admit adds a new lane to its neighbour's, unless that one is barred.
func (m *Mesh) admit(l *lane) (n *neighbour, admitted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n = m.neighbour(l.to)
	if l.dialled {
		n.dialling, n.failedDials, n.way = n.dialling-1, 0, l.way
	}
	if m.barred[l.to] {
		return nil, false
	}
	for _, oldest := range n.lanes[:max(0, len(n.lanes)+1-mostLanes)] {
		oldest.close()
	}
	l.meter.baseline = &n.baseline
	n.lanes, n.awaitedAt = append(n.lanes, l), time.Time{}
	n.dialAt = (time.Time{})
	if l.relayed {
		n.dialAt = time.Now().Add(soonestRetry)
	}
	for _, letter := range n.letters {
		l.post(letter)
	}
	n.letters = nil
	return n, true
}

// retire takes a closed lane from its neighbour's, and replaces it.
func (m *Mesh) retire(n *neighbour, l *lane) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	n.lanes, n.lost = slices.DeleteFunc(n.lanes, func(other *lane) bool { return other == l }), true
	if len(n.lanes) == 0 {
		n.awaitedAt = l.awaitedSince(now)
	}
	if l.relayed {
		n.dialAt = time.Time{}
	}
	if now.Sub(l.openedAt) > deferTo {
		m.connect(now, n) // at once, but not over and over if the neighbour keeps hanging up
	}
}

// tellOfLoss tells the handler of a lost lane, once there is another on which it can act.
func (m *Mesh) tellOfLoss(n *neighbour) {
	m.mu.Lock()
	tell := n.lost && len(n.lanes) > 0
	n.lost = n.lost && !tell
	m.mu.Unlock()
	if tell {
		m.handler.Lost(n.id)
	}
}
