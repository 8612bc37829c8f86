package ledger

import (
	"context"
	"time"
)

// etcd asks again every 500 ms while a read waits for a majority, and takes the first answer. It has room for one more.
// Each after that stops the member's whole raft loop for a second, which is enough to lose a leader, unless another
// read comes and discards it. So a slow read is followed by another, until one is quick.

// slowRead is when etcd asks for the third time.
const slowRead = time.Second

// A confirmer is a member, which can wait until it holds all that is confirmed.
type confirmer interface {
	LinearizableReadNotify(context.Context) error
}

// confirm returns once the member holds all that was confirmed before the call.
func confirm(ctx context.Context, member confirmer) error {
	defer sweepIfSlow(ctx, member)()
	return member.LinearizableReadNotify(ctx)
}

// sweepIfSlow is called as a read begins. If its caller gives up, etcd still goes on asking.
func sweepIfSlow(ctx context.Context, member confirmer) (ended func()) {
	sweep := time.AfterFunc(slowRead, func() { _ = confirm(context.WithoutCancel(ctx), member) })
	return func() {
		if ctx.Err() == nil {
			sweep.Stop()
		}
	}
}
