package bandwidth

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// LongestQueue is more than a router's buffer holds. If bytes wait longer, more was offered than the link can carry.
const LongestQueue = 1500 * time.Millisecond

// A Meter compares what is written to one connection with what the other end acknowledges.
type Meter struct {
	writes                      []write // those that are not yet both due and delivered
	written, offered, delivered uint64
}

type write struct {
	at    time.Time
	total uint64
}

// A Reading is what one flow did since the last.
type Reading struct {
	// OfferedBytes are those that would have been acknowledged if nothing had held them up. So a delay that stands
	// makes no difference between the two counts, and only one that grows does.
	OfferedBytes, DeliveredBytes uint64
	// Waited is how long the oldest byte is overdue.
	Waited time.Duration
}

// Wrote notes that bytes have been given to the connection.
func (m *Meter) Wrote(now time.Time, bytes int) {
	m.written += uint64(bytes)
	m.writes = append(m.writes, write{now, m.written})
}

// IsIdle reports whether the last reading accounted for all that has been written.
func (m *Meter) IsIdle() bool { return len(m.writes) == 0 }

// A Connection is what is known of one at the time of a reading.
type Connection struct {
	RoundTrip time.Duration
	// DeliveredBytes counts all that were ever acknowledged.
	DeliveredBytes uint64
	// WantedBytes is what the sender would have written since the last reading, if it had no room all the while.
	WantedBytes uint64
	// HeldBytes wait for no reason but that the connection is still gathering speed. No link has been offered them.
	HeldBytes uint64
}

// Read ends an interval.
func (m *Meter) Read(now time.Time, c Connection) (r Reading) {
	const noticeable = 30 * time.Millisecond
	offered, due := m.offered, now.Add(-c.RoundTrip)
	delivered := min(max(c.DeliveredBytes, m.delivered), m.written)
	for _, w := range m.writes {
		if !w.at.After(due) {
			if offered = w.total; w.total > delivered {
				r.Waited = max(r.Waited, due.Sub(w.at))
			}
		}
	}
	offered = max(offered-min(offered, c.HeldBytes), m.offered, delivered)
	r.OfferedBytes, r.DeliveredBytes = offered-m.offered, delivered-m.delivered
	if c.HeldBytes == 0 && r.Waited > noticeable {
		r.OfferedBytes = max(r.OfferedBytes, c.WantedBytes)
	}
	if c.HeldBytes == 0 && r.Waited > LongestQueue {
		r.OfferedBytes = max(r.OfferedBytes, 2*r.DeliveredBytes+1)
	}
	m.offered, m.delivered = offered, delivered
	m.writes = slices.DeleteFunc(m.writes, func(w write) bool { return w.total <= delivered })
	return r
}

// SomeLoss is the part of its bytes that a link must lose for that to be more than bad luck.
const SomeLoss = 0.03

// Losses are those of the flows across one link.
type Losses struct {
	Sum          float64
	flows, lossy int
}

// Add takes what one flow has just lost, and whether it has lost anything of late.
func (l *Losses) Add(lost float64, lossy bool) {
	if l.Sum, l.flows = l.Sum+lost, l.flows+1; lossy {
		l.lossy++
	}
}

// AreCommon reports whether most flows have a part in them. Otherwise they are some other link's.
func (l *Losses) AreCommon() bool { return 3*l.lossy > 2*l.flows }

// Lag is how long a flow's bytes queue on their way, or negative if there is no telling. The receiver's word is exact,
// but it can only speak of what has arrived.
func Lag(n *pb.Traffic_Neighbour) time.Duration {
	const longer = 300 // than a lost packet usually takes to be sent again
	lagMs := -1
	if n.LagMs != nil {
		lagMs = int(*n.LagMs)
	}
	if n.WaitedMs > longer && (n.LagMs == nil || n.DeliveredBytes < n.OfferedBytes/2) {
		lagMs = max(lagMs, int(n.WaitedMs))
	}
	return time.Duration(lagMs) * time.Millisecond
}
