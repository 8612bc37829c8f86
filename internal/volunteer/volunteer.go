// Package volunteer keeps a peer and its trainer at work: it starts both, starts them again after a failure, and
// stops them outside the machine's hours, before its month's traffic is used up, and when its owner wants it back.
//
// The two come and go together. A peer that stayed while its trainer was down would have a round wait for it.
package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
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
	// Finish, unless it is nil, comes before the trainer is interrupted. It returns once the run can do without that at no loss.
	Finish func()
	// StateBytes is the size of the trainer's state, or 0. It must be set if there are Recalls.
	StateBytes func() uint64
	// Status fails until the peer has enrolled.
	Status func(ctx context.Context) (trainer.Status, error)
	// Train runs the trainer until it exits, or ctx ends. It returns nil if the trainer has done its work.
	Train func(ctx context.Context) error
	// Ask and then Prepare, unless they are nil, come before each start of the peer.
	Ask, Prepare func(ctx context.Context) error
	Hours        Hours
	Recalls      []Recall
	// Allowance is nil on a line without a cap.
	Allowance *allowance.Allowance
	// Resting, unless it is nil, is told why no peer runs and until when, and an empty text when that is over.
	Resting  func(why string)
	Reporter *Reporter
	Log      *slog.Logger
}

// A failure is a trainer's, which a new start may mend.
type failure struct {
	error
	counted bool // it had weight in some step's average
}

type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// Fatal marks an error of Prepare or Train as one that no new start would mend.
func Fatal(err error) error { return fatal{err} }

// ErrUnserved ends a peer that was told to stop, and has waited in vain for somebody who needs its files.
var ErrUnserved = errors.New("this peer has left with steps that the run's archive, or a newcomer, still lacks: keep its folder, and start it again once they are back")

// IsFatal reports whether an error has that mark.
func IsFatal(err error) bool {
	_, is := errors.AsType[fatal](err)
	return is
}

// ErrStopped is from a Prepare that has failed, and need not be tried again.
var ErrStopped = errors.New("the run is stopped")

var errResting = errors.New("the machine must rest")

// Run returns when the trainer has finished, the organiser has stopped the run, ctx ends, or the peer fails.
func (v Volunteer) Run(ctx context.Context) error {
	defer v.keepCounting()()
	for backoff := firstBackoff; v.await(ctx, v.capEnds) && v.await(ctx, v.recallEnds); {
		err := v.prepareAndWork(ctx)
		if err != nil && !errors.Is(err, errResting) {
			v.Reporter.failed(ctx, err)
		}
		failed, isFailure := errors.AsType[failure](err)
		switch {
		case isFailure && !IsFatal(failed.error):
			if failed.counted {
				backoff = firstBackoff
			}
			v.Log.Warn("the trainer failed, and will be started again", "error", err, "in", backoff)
			over := v.tell("waiting after a failure; back", time.Now().Add(backoff))
			Sleep(ctx, backoff)
			over()
			backoff = min(2*backoff, longestBackoff)
		case !errors.Is(err, errResting):
			return err
		}
	}
	return nil
}

// prepare asks outside the hours too, as the machine's owner is there now. All else is work, and ends with them.
func (v Volunteer) prepare(ctx context.Context) error {
	if v.Ask != nil {
		if err := v.Ask(ctx); err != nil {
			return err
		}
	}
	if v.Reporter.allow(); v.Prepare == nil || v.mustRest() {
		return nil
	}
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go v.watchLimits(working, stop)
	defer v.tell("setting up the run's code; if its output shows no progress, restart the volunteer; began", time.Now())()
	err := v.Prepare(working)
	return cmp.Or(context.Cause(working), err)
}

func (v Volunteer) prepareAndWork(ctx context.Context) error {
	switch err := v.prepare(ctx); {
	case errors.Is(err, errResting):
		return err
	case errors.Is(err, ErrStopped):
		v.Log.Info("the organiser has ended the run")
		return nil
	case err != nil && ctx.Err() == nil:
		return failure{error: err}
	}
	if v.mustRest() || ctx.Err() != nil {
		v.await(ctx, v.hoursBegin)
		return errResting // the code may have changed meanwhile
	}
	return v.work(ctx)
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
	go v.follow(working, enrolled)
	go v.watchLimits(working, stop)

	var err error
	select {
	case <-enrolled:
		go v.Reporter.keepUp(working)
		err = v.train(working)
	case <-working.Done():
	}
	leave()
	peerErr := <-left
	if errors.Is(context.Cause(working), errResting) {
		err = errResting
	}
	if errors.Is(peerErr, ErrUnserved) { // which its next start mends, if there is to be one
		return cmp.Or(err, peerErr)
	}
	return cmp.Or(peerErr, err)
}

// train returns nil unless the trainer has failed by itself, in a run that goes on.
func (v Volunteer) train(ctx context.Context) error {
	v.Log.Info("starting the trainer")
	training, interrupt := context.WithCancelCause(context.WithoutCancel(ctx))
	defer interrupt(nil)
	defer context.AfterFunc(ctx, func() {
		cause := context.Cause(ctx)
		if errors.Is(cause, errRecalled) {
			cause = recalled{time.Now()}
			defer time.AfterFunc(handInTime(v.StateBytes()), func() { interrupt(cause) }).Stop()
		}
		if v.Finish != nil {
			v.Finish()
		}
		interrupt(cause)
	})()
	startedAt, steps := time.Now(), &stepClock{}
	err := runPastHangs(training, v.Train, func(ctx context.Context) absence { return v.away(ctx, startedAt, steps) }, v.Log)
	if ctx.Err() != nil {
		return nil
	}
	status, _ := v.Status(ctx) // without one, the run is taken to go on
	switch {
	case status.Stopped:
		v.Log.Info("the organiser has ended the run", "after_step", status.Step-1)
	case err != nil:
		return failure{err, status.CountedWeight > 0}
	default:
		v.Log.Info("the trainer has finished")
	}
	return nil
}

// follow closes enrolled once the peer answers, and logs its progress.
func (v Volunteer) follow(ctx context.Context, enrolled chan struct{}) {
	var logged trainer.Status
	for loggedAt := (time.Time{}); ctx.Err() == nil; Sleep(ctx, lookEvery) {
		if time.Since(loggedAt) < progressEvery {
			continue
		}
		status, err := v.Status(ctx)
		if err == nil && enrolled != nil {
			close(enrolled)
			enrolled = nil
		}
		if isPlain := status.Alignment == 1; v.Allowance != nil && isPlain && status.StagePeers > 1 {
			v.Allowance.Need(4 * int64(status.Values)) // one float32 vector
		}
		if err == nil && status.CountedSteps > logged.CountedSteps {
			logged, loggedAt = status, time.Now()
			v.Reporter.counted(ctx)
			v.Log.Info("progress", "run_at_step", status.Step, "steps_given", status.CountedSteps, "samples_given", fmt.Sprintf("%.0f", status.CountedWeight))
		}
	}
}

// Sleep returns early if ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
