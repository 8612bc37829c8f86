// Package volunteer keeps a peer and its trainer at work: it starts both, starts them again after a failure, and
// stops them outside the machine's hours.
//
// The two come and go together. A peer that stayed while its trainer was down would have a round wait for it.
package volunteer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/commonweal/swarmweave/trainer"
)

const (
	// The wait after a failure doubles, until a trainer counts in a step again.
	firstBackoff   = time.Second
	longestBackoff = 5 * time.Minute
	// The clock is read again and again, since a machine may sleep and its clock may be set.
	lookEvery     = 250 * time.Millisecond
	progressEvery = time.Minute
)

// A Volunteer is one machine's part in a run.
type Volunteer struct {
	// Peer runs until ctx ends. An error is one that no new start would mend.
	Peer func(ctx context.Context) error
	// Status fails until the peer has enrolled.
	Status func(ctx context.Context) (trainer.Status, error)
	// Train runs the trainer until it exits, or ctx ends. It returns nil if the trainer has done its work.
	Train func(ctx context.Context) error
	Hours Hours
	Log   *slog.Logger
}

// A failure is a trainer's, which a new start may mend.
type failure struct {
	error
	counted bool // it was in some step's average
}

var errOutOfHours = errors.New("the machine's hours are over")

// Run returns when the trainer has finished, the organiser has stopped the run, ctx ends, or the peer fails.
func (v Volunteer) Run(ctx context.Context) error {
	for backoff := firstBackoff; v.awaitHours(ctx); {
		err := v.work(ctx)
		failed, isFailure := errors.AsType[failure](err)
		switch {
		case isFailure:
			if failed.counted {
				backoff = firstBackoff
			}
			v.Log.Warn("the trainer failed, and will be started again", "error", err, "in", backoff)
			sleep(ctx, backoff)
			backoff = min(2*backoff, longestBackoff)
		case !errors.Is(err, errOutOfHours):
			return err
		}
	}
	return nil
}

// awaitHours reports whether ctx is still live.
func (v Volunteer) awaitHours(ctx context.Context) bool {
	if now := time.Now(); !v.Hours.Contain(now) {
		v.Log.Info("resting outside this machine's hours", "until", v.Hours.Next(now).Format("Mon 15:04"))
	}
	for !v.Hours.Contain(time.Now()) && ctx.Err() == nil {
		sleep(ctx, lookEvery)
	}
	return ctx.Err() == nil
}

// work runs the peer and the trainer once. The peer goes last, so that it takes what the trainer saves as it ends.
func (v Volunteer) work(ctx context.Context) error {
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	peering, leave := context.WithCancel(context.WithoutCancel(ctx))
	left := make(chan error, 1)
	go func() {
		defer stop(nil)
		left <- v.Peer(peering)
	}()
	enrolled := make(chan struct{})
	go v.follow(working, enrolled, stop)

	var err error
	select {
	case <-enrolled:
		err = v.train(working)
	case <-working.Done():
	}
	leave()
	if peerErr := <-left; peerErr != nil {
		return peerErr
	}
	if errors.Is(context.Cause(working), errOutOfHours) {
		return errOutOfHours
	}
	return err
}

// train returns nil unless the trainer has failed by itself, in a run that goes on.
func (v Volunteer) train(ctx context.Context) error {
	v.Log.Info("starting the trainer")
	err := v.Train(ctx)
	if ctx.Err() != nil {
		return nil
	}
	status, _ := v.Status(ctx) // without one, the run is taken to go on
	switch {
	case status.Stopped:
		v.Log.Info("the organiser has ended the run", "after_step", status.Step-1)
	case err != nil:
		return failure{err, status.CountedSteps > 0}
	default:
		v.Log.Info("the trainer has finished")
	}
	return nil
}

// follow closes enrolled once the peer answers, logs its progress, and ends the work when the hours are over.
func (v Volunteer) follow(ctx context.Context, enrolled chan struct{}, stop context.CancelCauseFunc) {
	var logged trainer.Status
	for loggedAt := (time.Time{}); ctx.Err() == nil; sleep(ctx, lookEvery) {
		if !v.Hours.Contain(time.Now()) {
			stop(errOutOfHours)
		}
		if time.Since(loggedAt) < progressEvery {
			continue
		}
		status, err := v.Status(ctx)
		if err == nil && enrolled != nil {
			close(enrolled)
			enrolled = nil
		}
		if err == nil && status.CountedSteps > logged.CountedSteps {
			logged, loggedAt = status, time.Now()
			v.Log.Info("progress", "run_at_step", status.Step, "steps_given", status.CountedSteps, "samples_given", fmt.Sprintf("%.0f", status.CountedWeight))
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
