package volunteer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
	"github.com/commonweal/swarmweave/trainer"
)

func hours(text string) (h Hours, err error) {
	err = h.UnmarshalText([]byte(text))
	return h, err
}

func TestHours(t *testing.T) {
	for text, want := range map[string]int{"22:00-07:00": 9 * 60, "9:00-17:30, 17:00-18:00": 9 * 60, "23:59-24:00": 1, "00:00-24:00": 24 * 60} {
		h, minutes := testkit.Must(hours(text)), 0
		for minute := range 24 * 60 {
			if h.Contain(time.Date(2030, 1, 1, 0, minute, 30, 0, time.UTC)) {
				minutes++
			}
		}
		if minutes != want {
			t.Errorf("%s has %d minutes, want %d", text, minutes, want)
		}
	}
	for _, text := range []string{"", "22-7", "22:00", "25:00-07:00", "night"} {
		if _, err := hours(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

// A machine notes when its made-up peer and trainer start and end.
type machine struct {
	Volunteer
	mu     sync.Mutex
	events []string
	status trainer.Status
}

func newMachine(train func(context.Context) error) *machine {
	m, began := &machine{}, time.Now()
	note := func(event string) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.events = append(m.events, fmt.Sprint(event, " ", time.Since(began).Round(time.Second)))
	}
	m.Log = slog.New(slog.DiscardHandler)
	m.Status = func(context.Context) (trainer.Status, error) { return m.status, nil }
	m.Peer = func(ctx context.Context) error {
		<-ctx.Done()
		note("left")
		return nil
	}
	m.Train = func(ctx context.Context) error {
		note("trains")
		return train(ctx)
	}
	return m
}

func (m *machine) want(t *testing.T, patience time.Duration, events ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := m.Run(ctx); err != nil || !slices.Equal(m.events, events) {
		t.Errorf("got %q (%v), want %q", m.events, err, events)
	}
}

func untilInterrupted(ctx context.Context) error {
	<-ctx.Done()
	time.Sleep(2 * time.Second)
	return errors.New("interrupted")
}

func TestAMachineWorksOnlyInItsHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, now := newMachine(untilInterrupted), time.Now()
		m.Hours = testkit.Must(hours(now.Add(time.Hour).Format("15:04-") + now.Add(2*time.Hour).Format("15:04")))
		m.want(t, 25*time.Hour+time.Minute, "trains 1h0m0s", "left 2h0m2s", "trains 25h0m0s", "left 25h1m2s")
	})
}

func TestATrainerThatFailsIsStartedAgain(t *testing.T) {
	for name, c := range map[string]struct {
		status trainer.Status
		want   []string
	}{
		"ever later":                 {trainer.Status{}, []string{"trains 0s", "left 0s", "trains 1s", "left 1s", "trains 3s", "left 3s"}},
		"at once if it had counted":  {trainer.Status{CountedSteps: 1, CountedWeight: 1}, []string{"trains 0s", "left 0s", "trains 1s", "left 1s", "trains 2s", "left 2s"}},
		"unless it gave no sample":   {trainer.Status{CountedSteps: 3}, []string{"trains 0s", "left 0s", "trains 1s", "left 1s", "trains 3s", "left 3s"}},
		"but not if the run is over": {trainer.Status{Stopped: true}, []string{"trains 0s", "left 0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				exits := []error{errors.New("crash"), errors.New("crash"), nil}
				m := newMachine(func(context.Context) (err error) {
					err, exits = exits[0], exits[1:]
					return err
				})
				m.status = c.status
				m.want(t, time.Hour, c.want...)
			})
		})
	}
}

func TestAPeerThatIsRefusedEndsItsTrainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, revoked := newMachine(untilInterrupted), errors.New("revoked")
		m.Peer = func(context.Context) error {
			time.Sleep(time.Minute)
			return revoked
		}
		if err := m.Run(t.Context()); !errors.Is(err, revoked) {
			t.Error(err)
		}
	})
}

func TestAScriptsOutputComesInWholeLines(t *testing.T) {
	var out strings.Builder
	l := &lines{to: &out}
	for _, text := range []string{"a", "b\nc\r\n\n", "\r10%", "\r50%\r", "100%\n", "last"} {
		testkit.Must(l.Write([]byte(text)))
	}
	if l.flush(); out.String() != "ab\nc\n\n100%\nlast\n" {
		t.Errorf("got %q", &out)
	}
}

func TestAScriptThatIsKeptIsStartedAgainEverLaterUnlessItHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		began, lasts := time.Now(), []time.Duration{0, 0, 2 * time.Minute, 2 * time.Minute}
		var starts []float64
		Keep(ctx, func(context.Context) error {
			starts = append(starts, time.Since(began).Seconds())
			time.Sleep(lasts[len(starts)-1])
			return nil
		}, func(context.Context) time.Duration { return 0 }, slog.New(slog.DiscardHandler))
		if !slices.Equal(starts, []float64{0, 1, 3, 124}) {
			t.Errorf("it starts after %v s", starts)
		}
	})
}

func TestAScriptThatIsKeptIsStartedAgainIfItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		defer cancel()
		began := time.Now()
		var starts []int
		Keep(ctx, func(ctx context.Context) error {
			starts = append(starts, int(time.Since(began).Minutes()))
			<-ctx.Done()
			return ctx.Err()
		}, func(context.Context) time.Duration { return time.Since(began) - 10*time.Minute }, slog.New(slog.DiscardHandler))
		if !slices.Equal(starts, []int{0, 40, 100}) {
			t.Errorf("it starts after %v minutes", starts)
		}
	})
}

func TestOnlyATrainerThatHangsWhileTheRunGoesOnIsStartedAgain(t *testing.T) {
	for name, change := range map[string]func(*trainer.Status){
		"hangs":              func(*trainer.Status) {},
		"is in a call":       func(s *trainer.Status) { s.TrainerAwayS = 0 },
		"rests":              func(s *trainer.Status) { s.Idled = "slow" },
		"has an hour's step": func(s *trainer.Status) { s.TrainerMissedSteps /= 60 },
		"sees only aborts":   func(s *trainer.Status) { s.TrainerMissedSteps = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var calledAt atomic.Int64
				m := newMachine(func(ctx context.Context) error {
					calledAt.Store(time.Now().Unix())
					<-ctx.Done()
					return nil // as a script does that catches the interrupt
				})
				m.Status = func(context.Context) (trainer.Status, error) {
					awayS := time.Now().Unix() - calledAt.Load()
					status := trainer.Status{Joined: true, Step: uint64(1 + awayS/60), TrainerAwayS: float64(awayS), TrainerMissedSteps: uint64(awayS / 60)}
					change(&status)
					return status, nil
				}
				want := []string{"trains 0s", "left 2h0m0s"}
				if name == "hangs" {
					want = slices.Insert(want, 1, "trains 30m10s", "trains 1h30m20s")
				}
				m.want(t, 2*time.Hour, want...)
			})
		})
	}
}

func TestTheWaitForAHungTrainerFollowsTheStepsAndDoubles(t *testing.T) {
	for name, c := range map[string]struct {
		stepS    int64
		isSilent bool
		want     []string
	}{
		"frozen amid short steps": {5, true, []string{"trains 2m12s", "trains 6m24s", "trains 14m36s", "trains 30m48s", "trains 1h3m0s"}},
		"frozen amid longer ones": {60, true, []string{"trains 10m12s", "trains 30m24s", "trains 1h10m36s"}},
		"away amid long ones":     {600, false, []string{"trains 1h40m12s"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var startedAt atomic.Int64
				began := time.Now().Unix()
				m := newMachine(func(ctx context.Context) error {
					startedAt.Store(time.Now().Unix())
					return untilInterrupted(ctx)
				})
				m.Status = func(context.Context) (trainer.Status, error) {
					awayS := time.Now().Unix() - startedAt.Load()
					return trainer.Status{
						Joined: true, Step: uint64(1 + (time.Now().Unix()-began)/c.stepS),
						TrainerAwayS: float64(awayS), TrainerMissedSteps: uint64(awayS / c.stepS), TrainerSilent: c.isSilent,
					}, nil
				}
				m.want(t, 2*time.Hour, slices.Concat([]string{"trains 0s"}, c.want, []string{"left 2h0m2s"})...)
			})
		})
	}
}

func TestAStagesOnlyTrainerIsStartedAgainIfItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMachine(untilInterrupted), time.Now()
		m.Status = func(context.Context) (trainer.Status, error) {
			return trainer.Status{Joined: true, Step: 5, StateOnDisk: true, TrainerAwayS: time.Since(began).Seconds()}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		if testkit.Check(t, m.Run(ctx)); len(m.events) == 2 {
			t.Error("it still hangs")
		}
	})
}

func TestAScriptThatNeverMakesACallIsStartedAgainAfterHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(untilInterrupted)
		m.Status = func(context.Context) (trainer.Status, error) {
			return trainer.Status{Joined: true, AwaitsTrainer: true}, nil
		}
		m.want(t, 13*time.Hour, "trains 0s", "trains 6h0m12s", "trains 12h0m4s", "left 13h0m2s")
	})
}

func TestAMachineRestsIfItsCapLeavesNoRoomForAStep(t *testing.T) {
	for values, want := range map[uint64]string{1000: "left 1m2s", 1_000_000: "left 3s"} {
		synctest.Test(t, func(t *testing.T) {
			m, began := newMachine(untilInterrupted), time.Now()
			m.Allowance = testkit.Must(allowance.Open(t.TempDir(), allowance.Terms{Bytes: 1e6, FirstDay: 1}, func() int64 { return 0 }, func(int64) {}))
			m.Status = func(context.Context) (trainer.Status, error) {
				return trainer.Status{Values: values, Alignment: 1, StagePeers: 1 + int(time.Since(began).Seconds())}, nil
			}
			m.want(t, time.Minute, "trains 0s", want)
		})
	}
}

func TestTheTrainerIsInterruptedOnlyOnceItsStepIsFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(func(ctx context.Context) error { <-ctx.Done(); return nil })
		m.Finish = func() { time.Sleep(5 * time.Second) }
		m.want(t, time.Minute, "trains 0s", "left 1m5s")
	})
}
