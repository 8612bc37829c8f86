package volunteer

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
)

func TestAMachineLeavesBeforeItsCapAndIsBackNextMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		terms := allowance.Terms{Bytes: 1000, FirstDay: 3}
		time.Sleep(time.Until(terms.Renewal(time.Now())) - 10*time.Minute)
		var moved atomic.Int64
		m := newMachine(func(ctx context.Context) error {
			time.Sleep(time.Minute)
			moved.Add(960)
			return untilInterrupted(ctx)
		})
		m.Allowance = testkit.Must(allowance.Open(t.TempDir(), terms, moved.Load, func(int64) {}))
		m.want(t, 20*time.Minute, "trains 0s", "left 1m2s", "trains 10m0s", "left 11m2s")
	})
}

func TestThePeerJoinsOnlyOnceTheCodeIsSetUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, outcomes := newMachine(func(context.Context) error { return nil }), []error{errors.New("no network"), nil}
		m.Prepare = func(context.Context) (err error) {
			err, outcomes = outcomes[0], outcomes[1:]
			return err
		}
		m.want(t, time.Hour, "trains 1s", "left 1s")

		declined := errors.New("declined")
		m.Prepare = func(context.Context) error { return Fatal(declined) }
		if err := m.Run(t.Context()); err == nil || err.Error() != declined.Error() || len(m.events) != 2 {
			t.Errorf("got %v after %q", err, m.events)
		}
	})
}
