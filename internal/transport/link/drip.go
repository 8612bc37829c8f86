package link

import (
	"sync"
	"time"
)

// A frame takes 130 ms at 1 Mbit/s, and a router with a buffer of 50 drops most of one that comes at once. To spread each
// out in its turn is not enough: it then needs a window of the whole frame, and what TCP holds back meets the next frames.
// So the lanes take turns packet by packet.

const (
	// A write is at most this much of the uplink's time, or one packet.
	dripTakes = 15 * time.Millisecond
	// Frames for this long are kept in hand, so that several lanes have a turn.
	dripLead = 500 * time.Millisecond
	// What a packet holds, where the system will not say.
	usualPacketBytes = 1380
	// What acknowledging every second packet costs the uplink, for each byte received.
	ackShare = 0.022
	// Beyond this, other bytes hold no packet up: a ping may wait behind its frame.
	mostDebt = 100 * time.Millisecond
)

// A drip lets the frames of all lanes onto a slow uplink a few packets at a time. The zero value holds nothing back.
type drip struct {
	mu      sync.Mutex
	rate    float64
	readyAt time.Time
}

// Drip has the lanes share an uplink of so many bytes a second packet by packet. With 0 they write whole frames at once.
func (m *Mesh) Drip(rate float64) {
	m.drip.mu.Lock()
	defer m.drip.mu.Unlock()
	m.drip.rate = rate
}

// Backlog is the bytes that wait to drip, and for how long they are enough without another frame.
func (m *Mesh) Backlog() (bytes int, enough time.Duration) {
	m.drip.mu.Lock()
	rate := m.drip.rate
	m.drip.mu.Unlock()
	if rate == 0 {
		return 0, 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.neighbours {
		for _, l := range n.lanes {
			if !l.socket.writing.Load() { // or a neighbour that does not read would hold all others up
				bytes += int(l.socket.backlog.Load())
			}
		}
	}
	return bytes, takes(bytes, rate) - dripLead
}

func takes(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (d *drip) isSlow() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rate > 0
}

// book says how many of a lane's bytes go into its next write, and when.
func (d *drip) book(now time.Time, bytes, packetBytes int) (int, time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rate == 0 {
		return bytes, now
	}
	bytes = min(bytes, packetBytes*max(1, int(d.rate*dripTakes.Seconds())/packetBytes))
	return bytes, d.reserve(now, bytes)
}

// charge makes room for bytes that did not wait their turn.
func (d *drip) charge(now time.Time, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rate > 0 && d.readyAt.Sub(now) < mostDebt {
		d.reserve(now, bytes)
	}
}

// nextAt is when a write that is booked now would be made.
func (d *drip) nextAt(now time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now.Add(max(0, d.readyAt.Sub(now)))
}

func (d *drip) reserve(now time.Time, bytes int) time.Time {
	at := d.readyAt
	if earliest := now.Add(-dripTakes / 2); at.Before(earliest) { // a lane that woke late may catch up on that much
		at = earliest
	}
	d.readyAt = at.Add(takes(bytes, d.rate))
	return at
}
