package volunteer

import (
	"context"
	"errors"
	"time"
)

// A trainer hangs if it makes no call for so long, while its stage decides so many steps. It may only be slow, so the time doubles with each restart.
const (
	firstPatience = 30 * time.Minute
	missedSteps   = 8
)

var errHung = errors.New("it seems to hang, as it has long made no call while the run has gone on")

// watchTrainer stops a trainer that hangs.
func (v Volunteer) watchTrainer(ctx context.Context, stop context.CancelCauseFunc) {
	const every = 10 * time.Second
	var stage int
	var step uint64 // when it last showed life, or had no work
	for ; ctx.Err() == nil; Sleep(ctx, every) {
		status, err := v.Status(ctx)
		switch away := time.Duration(status.TrainerAwayS * float64(time.Second)); {
		case err != nil || !status.Joined:
		case away < 2*every || status.Idled != "" || status.Stage != stage || step == 0:
			stage, step = status.Stage, status.Step
		case away > v.patience && status.Step >= step+missedSteps:
			stop(errHung)
		}
	}
}
