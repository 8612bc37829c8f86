package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// A stalled member answers no read until a given time.
type stalled struct {
	until time.Time
	reads atomic.Int32
}

func (s *stalled) LinearizableReadNotify(ctx context.Context) error {
	s.reads.Add(1)
	return pause(ctx, time.Until(s.until))
}

func TestSlowReadsAreFollowedByOthersUntilOneIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s drainer
		member := &stalled{until: time.Now().Add(5 * slowRead)}
		for range 10 {
			wantError(t, s.confirm(within(t, tick), member), context.DeadlineExceeded)
		}
		time.Sleep(longWait)
		if sweeps := member.reads.Swap(0) - 10; sweeps != 2 {
			t.Errorf("%d reads followed: one should wait out the stall, and one discard the late answers", sweeps)
		}
		testkit.Check(t, s.confirm(t.Context(), member))
		time.Sleep(longWait)
		if sweeps := member.reads.Load() - 1; sweeps != 0 {
			t.Errorf("%d reads followed a quick one", sweeps)
		}
	})
}
