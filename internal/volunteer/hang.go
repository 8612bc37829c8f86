package volunteer

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

// Time alone cannot tell a hang from a long step, so a trainer is restarted only if its state is no only copy:
// the peer's disk has it too, or some steps have committed without it.
const (
	missedSteps = 8
	// It may be away for as long as so many steps take, and at least for an evaluation. One that no longer says that it is alive
	// runs none.
	patientSteps                 = 10
	awayPatience, silentPatience = 30 * time.Minute, 2 * time.Minute
	// One that has yet to make a call has no state, but may be downloading. It gets so many times as long.
	slowStart = 12
)

var errHung = errors.New("it has long made no call, or answered none")

// An absence is for how long a trainer has seemed to hang, and for how long it may until its first restart.
type absence struct{ lasted, limit time.Duration }

// A stepClock times the run's steps by the statuses that it is shown.
type stepClock struct {
	first, last     uint64
	firstAt, lastAt time.Time
}

// note returns the mean length of the steps that it has seen whole, or 0.
func (c *stepClock) note(now time.Time, step uint64) time.Duration {
	switch {
	case step == c.last || step == 0:
	case c.last == 0 || step < c.last: // this one is half over
		*c = stepClock{last: step}
	case c.first == 0:
		*c = stepClock{step, step, now, now}
	default:
		c.last, c.lastAt = step, now
	}
	return c.lastAt.Sub(c.firstAt) / time.Duration(max(1, c.last-c.first))
}

// away has lasted for 0 unless the run can do without the trainer's state.
func (v Volunteer) away(ctx context.Context, startedAt time.Time, steps *stepClock) absence {
	status, _ := v.Status(ctx)
	a := absence{limit: awayPatience}
	if status.TrainerSilent {
		a.limit = silentPatience
	}
	a.limit = max(a.limit, patientSteps*steps.note(time.Now(), status.Step))
	switch {
	case status.AwaitsTrainer:
		return absence{time.Since(startedAt) / slowStart, awayPatience}
	case (status.StateOnDisk || status.TrainerMissedSteps >= missedSteps) && status.Idled == "":
		a.lasted = time.Duration(status.TrainerAwayS * float64(time.Second))
	}
	return a
}

// runPastHangs restarts the trainer alone, so the peer stays with its files. It may only be slow, so it gets ever longer.
func runPastHangs(ctx context.Context, run func(context.Context) error, away func(context.Context) absence, log *slog.Logger) error {
	for times := time.Duration(1); ; times *= 2 {
		training, stop := context.WithCancelCause(ctx)
		watched := make(chan struct{})
		go func() {
			defer close(watched)
			watchTrainer(training, away, times, stop)
		}()
		err := run(training)
		stop(nil)
		if <-watched; !errors.Is(context.Cause(training), errHung) || ctx.Err() != nil {
			return err
		}
		log.Warn("starting the trainer again", "why", errHung)
	}
}

func watchTrainer(ctx context.Context, away func(context.Context) absence, times time.Duration, stop context.CancelCauseFunc) {
	const every = 10 * time.Second
	began := time.Now()
	for Sleep(ctx, every); ctx.Err() == nil; Sleep(ctx, every) {
		// The peer also counts the last trainer's absence.
		if a := away(ctx); a.lasted > times*a.limit && time.Since(began) >= times*a.limit {
			stop(errHung)
		}
	}
}
