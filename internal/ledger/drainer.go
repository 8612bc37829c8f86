package ledger

import (
	"context"
	"sync/atomic"
	"time"
)

// etcd asks again every 500 ms while a read waits for a majority, and takes the first answer. It has room for one more.
// Each after that stops the member's whole raft loop for a second, which is enough to lose a leader, unless another
// read comes and discards it. So a slow read is followed by others, until one is quick.

// slowRead is when etcd asks for the third time.
const slowRead = time.Second

// A reader is a member, which can wait until it holds all that is confirmed.
type reader interface {
	LinearizableReadNotify(context.Context) error
}

// A drainer makes those reads, one at a time.
type drainer struct{ busy atomic.Bool }

// confirm returns once the member holds all that was confirmed before the call.
func (d *drainer) confirm(ctx context.Context, member reader) error {
	defer d.watch(ctx, member)()
	return member.LinearizableReadNotify(ctx)
}

// watch is called as a read begins.
func (d *drainer) watch(ctx context.Context, member reader) (ended func()) {
	slow := time.AfterFunc(slowRead, func() { d.drain(context.WithoutCancel(ctx), member) })
	return func() {
		if ctx.Err() == nil { // If the caller has given up, etcd has not.
			slow.Stop()
		}
	}
}

func (d *drainer) drain(ctx context.Context, member reader) {
	if d.busy.Swap(true) {
		return
	}
	defer d.busy.Store(false)
	for slow := true; slow; {
		began := time.Now()
		_ = member.LinearizableReadNotify(ctx) // It fails at once if the member has stopped.
		slow = time.Since(began) >= slowRead
	}
}
