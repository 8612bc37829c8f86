package volunteer

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

func TestPackagesAreInstalledOnlyInTheHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(untilInterrupted), time.Now()
		m.Hours = testkit.Must(hours(began.Add(10*time.Minute).Format("15:04-") + began.Add(20*time.Minute).Format("15:04")))
		var installing []time.Duration
		var wasAskedAtOnce bool
		m.Ask = func(context.Context) error {
			wasAskedAtOnce = wasAskedAtOnce || time.Since(began) == 0
			return nil
		}
		m.Prepare = func(ctx context.Context) error {
			installing = append(installing, time.Since(began).Round(time.Minute))
			<-ctx.Done()
			installing = append(installing, time.Since(began).Round(time.Minute))
			return Fatal(ctx.Err())
		}
		m.want(t, 30*time.Minute)
		if got := fmt.Sprint(installing); got != "[10m0s 20m0s]" || !wasAskedAtOnce {
			t.Errorf("it installed during %s, and asked at once: %t", got, wasAskedAtOnce)
		}
	})
}

func TestARuleInTZIsHeeded(t *testing.T) {
	for rule, want := range map[string]string{"JST-9": "21:00", "CET-1CEST,M3.5.0,M10.5.0/3": "14:00", "<+0530>-5:30": "17:30", "UTC0": "12:00"} {
		if got := time.Date(2030, 7, 1, 12, 0, 0, 0, time.UTC).In(testkit.Must(zoneOf(rule))).Format("15:04"); got != want {
			t.Errorf("by %s it is %s", rule, got)
		}
	}
	if _, err := zoneOf("Asia/Nowhere"); err == nil {
		t.Error("an unknown zone passes")
	}
}

func TestStatusTellsOfAnInstallation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, shown, meanwhile := newMachine(untilInterrupted), "", ""
		m.Resting = func(why string) { shown = why }
		m.Prepare = func(context.Context) error {
			meanwhile = shown
			return nil
		}
		if m.want(t, time.Minute, "trains 0s", "left 1m2s"); !strings.Contains(meanwhile, "setting up") || shown != "" {
			t.Errorf("it says %q meanwhile, and then %q", meanwhile, shown)
		}
	})
}

func TestARecallWaitsForNoStepAndTheMachineIsBackAfterIt(t *testing.T) {
	// A large state needs the time of the hand-in for its save.
	for stateBytes, left := range map[uint64]string{0: "left 1m4s", 1800e6: "left 1m3s", 1e12: "left 1m2s"} {
		synctest.Test(t, func(t *testing.T) {
			m, began := newMachine(untilInterrupted), time.Now()
			m.Finish, m.StateBytes = func() { time.Sleep(30 * time.Second) }, func() uint64 { return stateBytes }
			m.Recalls = []Recall{func() string {
				return map[bool]string{true: "a game"}[time.Since(began) >= time.Minute && time.Since(began) < 5*time.Minute]
			}}
			m.want(t, 10*time.Minute, "trains 0s", left, "trains 5m0s", "left 10m32s")
		})
	}
}
