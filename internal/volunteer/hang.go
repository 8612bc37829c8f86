package volunteer

import (
	"context"
	"errors"
	"time"
)

// Time alone cannot tell a hang from a long step. But once some steps have committed without a trainer, its state is no only copy.
const (
	missedSteps   = 8
	firstPatience = 30 * time.Minute
)

var errHung = errors.New("it has long made no call, while its stage has gone on")

// trainPastHangs restarts the trainer alone, so the peer stays with its files. It may only be slow, so it gets ever longer.
func (v Volunteer) trainPastHangs(ctx context.Context) error {
	for patience := firstPatience; ; patience *= 2 {
		training, stop := context.WithCancelCause(ctx)
		go v.watchTrainer(training, patience, stop)
		err := v.Train(training)
		if stop(nil); !errors.Is(context.Cause(training), errHung) || ctx.Err() != nil {
			return err
		}
		v.Log.Warn("starting the trainer again", "why", errHung)
	}
}

func (v Volunteer) watchTrainer(ctx context.Context, patience time.Duration, stop context.CancelCauseFunc) {
	const every = 10 * time.Second
	for Sleep(ctx, patience); ctx.Err() == nil; Sleep(ctx, every) { // The peer also counts the last trainer's absence.
		if status, _ := v.Status(ctx); status.TrainerAwayS > patience.Seconds() && status.TrainerMissedSteps >= missedSteps && status.Idled == "" {
			stop(errHung)
		}
	}
}
