package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A stalled member answers no read until a given time.
type stalled struct {
	until        time.Time
	waiting, all atomic.Int32
}

func (s *stalled) LinearizableReadNotify(ctx context.Context) error {
	s.all.Add(1)
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	return pause(ctx, time.Until(s.until))
}

func TestASlowReadIsFollowedByAnotherUntilOneIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := &stalled{until: time.Now().Add(slowRead * 7 / 2)}
		wantError(t, confirm(within(t, tick), member), context.DeadlineExceeded)
		time.Sleep(3 * slowRead)
		if member.waiting.Load() == 0 {
			t.Error("nothing will discard the late answers")
		}
		before := member.all.Load()
		time.Sleep(longWait)
		check(t, confirm(t.Context(), member))
		time.Sleep(longWait)
		if more := member.all.Load() - before - 1; more != 0 {
			t.Errorf("%d reads followed quick ones", more)
		}
	})
}
