package volunteer

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

// Time alone cannot tell a hang from a long step. But once some steps have committed without a trainer, its state is no only copy.
const (
	missedSteps   = 8
	firstPatience = 30 * time.Minute
)

var errHung = errors.New("it has long made no call")

// away is how long the trainer has made no call, once its stage has gone on without it.
func (v Volunteer) away(ctx context.Context) time.Duration {
	if status, _ := v.Status(ctx); status.TrainerMissedSteps >= missedSteps && status.Idled == "" {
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
