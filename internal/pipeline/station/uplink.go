package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// What waits to be relayed is bounded, for each sender and by the peer's budget. The two ends make good whatever is dropped.
	mostRelayedBytes, mostQueues = 2 * pipeline.RelayedBytes, 8192
)

// An uplink has what the station relays.
type uplink struct {
	// Each pair for which it relays has a queue, and they take turns. So none keeps another's notes from crossing.
	queues  []*queue
	queueOf map[[2]uint64]*queue
	held    budget.Account
	heldFor map[uint64]int // by sender
}

// A queue is what waits to be relayed from one peer to another.
type queue struct {
	from, to uint64
	frames   []wire.Frame
	movedAt  time.Time
}

func (u *uplink) relay(now time.Time, f wire.Frame) {
	q := u.queueOf[[2]uint64{f.From, f.To}]
	if sent := u.heldFor[f.From]; sent >= mostRelayedBytes || !u.held.Admits(int64(sent), int64(wireBytes(f))) || (q == nil && len(u.queues) >= mostQueues) {
		return
	}
	if q == nil {
		q = &queue{from: f.From, to: f.To, movedAt: now}
		u.queues, u.queueOf[[2]uint64{f.From, f.To}] = append(u.queues, q), q
	}
	f.Payload = bytes.Clone(f.Payload)
	q.frames = append(q.frames, f)
	u.hold(f.From, wireBytes(f))
}

// hold counts a sender's bytes in, or out if they are negative.
func (u *uplink) hold(from uint64, bytes int) {
	u.held.Add(int64(bytes))
	u.heldFor[from] += bytes
	if u.heldFor[from] == 0 {
		delete(u.heldFor, from)
	}
}

// nextRelayed returns a write from a queue, and sends that to the back.
func (u *uplink) nextRelayed(now time.Time, i, aboutBytes int) (w Write) {
	q := u.queues[i]
	for w.Hop, q.movedAt = q.to, now; len(q.frames) > 0 && !w.isFull(aboutBytes); q.frames = q.frames[1:] {
		w.add(q.frames[0])
		q.frames[0] = wire.Frame{}
	}
	u.hold(q.from, -w.bytes)
	u.queues = slices.Delete(u.queues, i, i+1)
	if len(q.frames) > 0 {
		u.queues = append(u.queues, q)
	} else {
		delete(u.queueOf, [2]uint64{q.from, q.to})
	}
	return w
}

// forget drops the queues that have stood still, as one does whose receiver is gone.
func (u *uplink) forget(now time.Time) {
	u.drop(func(q *queue) bool { return now.Sub(q.movedAt) > silentAfter })
}

func (u *uplink) drop(pick func(*queue) bool) {
	u.queues = slices.DeleteFunc(u.queues, func(q *queue) bool {
		if !pick(q) {
			return false
		}
		for _, f := range q.frames {
			u.hold(q.from, -wireBytes(f))
		}
		delete(u.queueOf, [2]uint64{q.from, q.to})
		return true
	})
}

// wireBytes is what a frame puts on its connection, near enough.
func wireBytes(f wire.Frame) int { return len(f.Payload) + 110 }

// A Write is some frames for one connection. Their payloads never change.
type Write struct {
	Hop    uint64
	Frames []wire.Frame
	bytes  int
}

func (w *Write) add(f wire.Frame) { w.Frames, w.bytes = append(w.Frames, f), w.bytes+wireBytes(f) }

func (w *Write) isFull(aboutBytes int) bool { return w.bytes > 0 && w.bytes+chunkBytes > aboutBytes }
