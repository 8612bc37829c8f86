package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// A sender writes a quantum at a time, and if it wakes late may catch up on a burst. Together they fit a router's
	// buffer. Smaller writes cost much more processor time.
	quantum, burst = 20 * time.Millisecond, 25 * time.Millisecond
	// What waits to be relayed is bounded. The two ends make good whatever is dropped.
	mostRelayedBytes = 64 << 20
)

// An uplink paces all that the station sends.
type uplink struct {
	readyAt      time.Time
	relayed      []relayedFrame
	relayedBytes int
}

type relayedFrame struct {
	wire.Frame
	cameAt time.Time
}

func (u *uplink) relay(now time.Time, f wire.Frame) {
	if u.relayedBytes < mostRelayedBytes {
		f.Payload = bytes.Clone(f.Payload)
		u.relayed, u.relayedBytes = append(u.relayed, relayedFrame{f, now}), u.relayedBytes+wireBytes(f)
	}
}

// takeRelayed removes the frames that pick accepts.
func (u *uplink) takeRelayed(pick func(relayedFrame) bool) {
	u.relayed = slices.DeleteFunc(u.relayed, func(f relayedFrame) bool {
		picked := pick(f)
		if picked {
			u.relayedBytes -= wireBytes(f.Frame)
		}
		return picked
	})
}

// nextRelayed returns a write of the frames that wait to be relayed to the first hop that has room.
func (u *uplink) nextRelayed(rate float64, hasRoom func(hop uint64) bool) (w Write) {
	u.takeRelayed(func(f relayedFrame) bool {
		if (w.bytes > 0 && f.To != w.Hop) || w.isFull(rate) || (w.bytes == 0 && !hasRoom(f.To)) {
			return false
		}
		w.Hop = f.To
		w.add(f.Frame)
		return true
	})
	return w
}

func (u *uplink) forget(now time.Time) {
	u.takeRelayed(func(f relayedFrame) bool { return now.Sub(f.cameAt) > silentAfter })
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

// isFull reports whether the write has enough for a rate.
func (w *Write) isFull(rate float64) bool {
	const largest = 256 << 10
	return w.bytes > 0 && float64(w.bytes+chunkBytes) > min(largest, rate*quantum.Seconds())
}

// charge returns when a link that was ready at some time is ready again, after a write.
func (w *Write) charge(now, readyAt time.Time, rate float64) time.Time {
	if readyAt.Before(now.Add(-burst)) {
		readyAt = now.Add(-burst)
	}
	return readyAt.Add(time.Duration(float64(w.bytes) / rate * float64(time.Second)))
}
