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
	missedSteps   = 8
	firstPatience = 30 * time.Minute
	// One that has yet to make a call has no state, but may be downloading. It gets so many times as long.
	slowStart = 12
)

var errHung = errors.New("it has long made no call")

// away is how long the trainer has made no call, if the run can do without its state.
func (v Volunteer) away(ctx context.Context, startedAt time.Time) time.Duration {
	switch status, _ := v.Status(ctx); {
	case status.AwaitsTrainer:
		return time.Since(startedAt) / slowStart
	case (status.StateOnDisk || status.TrainerMissedSteps >= missedSteps) && status.Idled == "":
		return time.Duration(status.TrainerAwayS * float64(time.Second))
	}
	return 0
}

// runPastHangs restarts the trainer alone, so the peer stays with its files. It may only be slow, so it gets ever longer.
func runPastHangs(ctx context.Context, run func(context.Context) error, away func(context.Context) time.Duration, log *slog.Logger) error {
	for patience := firstPatience; ; patience *= 2 {
		training, stop := context.WithCancelCause(ctx)
		go watchTrainer(training, away, patience, stop)
		err := run(training)
		if stop(nil); !errors.Is(context.Cause(training), errHung) || ctx.Err() != nil {
			return err
		}
		log.Warn("starting the trainer again", "why", errHung)
	}
}

func watchTrainer(ctx context.Context, away func(context.Context) time.Duration, patience time.Duration, stop context.CancelCauseFunc) {
	const every = 10 * time.Second
	for Sleep(ctx, patience); ctx.Err() == nil; Sleep(ctx, every) { // The peer also counts the last trainer's absence.
		if away(ctx) > patience {
			stop(errHung)
		}
	}
}
