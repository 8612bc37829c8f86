package member

import (
	"maps"
	"time"
)

// What a holder has been asked for is soon in the network's queues, and comes even if the copy is given up. A joiner gives
// one up whenever a newer state is saved. So on a trickle even the smallest requests would clog its downlink for good. And
// holders whose chunks wait in that queue would seem silent, so that others would be asked for the same.

const (
	// A downlink is clogged once this many chunks in a row have been of no use, over holderPatience or more.
	cloggedAfter = 4
	// It is treated so for this long after that, unless it proves fast.
	cloggedFor = 2 * time.Minute
	// A holder then keeps its requests for this long at most, while other chunks may be in the way of its own.
	queuedPatience = 4 * holderPatience
)

// A trickle knows what may be ahead of a holder's chunks on a clogged downlink.
type trickle struct {
	arrivedAt    time.Time // the last chunk of any fetch
	useless      int       // how many up to that one were
	uselessAt    time.Time // the first of those
	arrivals     int       // since batchAt, up to a batch
	batchAt      time.Time
	cloggedUntil time.Time
	leftovers    map[uint64]leftover // by holder
}

// A leftover is the chunks that a holder still owes for the last copy that was given up. Those of earlier ones come first.
type leftover struct {
	step    uint64
	chunks  int
	heardAt time.Time
}

func (t *trickle) isClogged() bool { return t.arrivedAt.Before(t.cloggedUntil) }

// leave takes what a holder has yet to send of a copy that is given up.
func (t *trickle) leave(h *holder, step uint64, chunks int) {
	if t.leftovers == nil {
		t.leftovers = map[uint64]leftover{}
	}
	t.leftovers[h.id] = leftover{step, chunks, h.heardAt}
}

// note takes a chunk from a holder, which answers in order.
func (t *trickle) note(now time.Time, from, step uint64, isUseful bool) {
	if isUseful || t.useless == 0 || now.Sub(t.arrivedAt) > holderPatience {
		t.useless, t.uselessAt = 0, now
	}
	t.arrivedAt = now
	if !isUseful {
		t.useless++
	}
	if t.useless >= cloggedAfter && now.Sub(t.uselessAt) >= holderPatience {
		t.cloggedUntil = now.Add(cloggedFor)
	}
	t.arrivals++
	if t.arrivals == batchChunks {
		if now.Sub(t.batchAt) < holderPatience {
			t.cloggedUntil, t.useless = time.Time{}, 0
		}
		t.arrivals, t.batchAt = 0, now
	}
	left := t.leftovers[from]
	left.heardAt = now
	if left.step == step {
		left.chunks--
	}
	if left.chunks > 0 && !isUseful {
		t.leftovers[from] = left
	} else {
		delete(t.leftovers, from)
	}
}

// expire forgets the leftovers that will not come.
func (t *trickle) expire(now time.Time) {
	maps.DeleteFunc(t.leftovers, func(_ uint64, l leftover) bool { return t.isSilent(now, l.heardAt) })
}

// isSilent reports whether a holder that was last heard at some time is no longer worth waiting for.
func (t *trickle) isSilent(now, heardAt time.Time) bool {
	if t.isClogged() && now.Sub(t.arrivedAt) <= holderPatience {
		return now.Sub(heardAt) > queuedPatience
	}
	return now.Sub(heardAt) > holderPatience
}
