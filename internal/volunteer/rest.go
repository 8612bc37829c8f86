package volunteer

import (
	"context"
	"sync"
	"time"
)

// A pause says until when the machine must rest, and why. The time is zero if it is not known. With no reason, it may work.
type pause func(now time.Time) (until time.Time, why string)

func (v Volunteer) hoursBegin(now time.Time) (until time.Time, why string) {
	if v.Hours.Contain(now) {
		return now, ""
	}
	return v.Hours.Next(now), "resting outside this machine's hours"
}

func (v Volunteer) capEnds(now time.Time) (until time.Time, why string) {
	if v.Allowance == nil {
		return now, ""
	}
	month, spent, err := v.Allowance.Look(now)
	if err != nil {
		v.Log.Warn("cannot save the month's traffic, so a restart would forget some of it", "error", err)
	}
	if !spent {
		return now, ""
	}
	return month.Ends, "resting until next month, to keep within --monthly-gb"
}

func (p pause) holds() bool {
	_, why := p(time.Now())
	return why != ""
}

func (v Volunteer) mustRest() bool {
	return pause(v.hoursBegin).holds() || pause(v.capEnds).holds() || v.isRecalled()
}

func (v Volunteer) isRecalled() bool { return pause(v.recallEnds).holds() }

// watchLimits stops some work when it is time to rest.
func (v Volunteer) watchLimits(ctx context.Context, stop context.CancelCauseFunc) {
	for ; ctx.Err() == nil; Sleep(ctx, lookEvery) {
		if v.isRecalled() {
			stop(errRecalled)
		} else if v.mustRest() {
			stop(errResting)
		}
	}
}

const untilFormat = "Mon 2 Jan 15:04"

func (v Volunteer) tell(why string, when time.Time) (over func()) {
	if v.Resting == nil {
		return func() {}
	}
	if !when.IsZero() {
		why += " " + when.Format(untilFormat)
	}
	v.Resting(why)
	return func() { v.Resting("") }
}

// await reports whether ctx is still live once a pause is over.
func (v Volunteer) await(ctx context.Context, p pause) bool {
	switch until, why := p(time.Now()); {
	case why == "" || ctx.Err() != nil:
	case until.IsZero():
		v.Log.Info(why)
		defer v.tell(why, until)()
	default:
		v.Log.Info(why, "until", until.Format(untilFormat))
		defer v.tell(why+"; back", until)()
	}
	for p.holds() && ctx.Err() == nil {
		Sleep(ctx, lookEvery)
	}
	return ctx.Err() == nil
}

// keepCounting has the allowance saved while packages are fetched and while the peer leaves, too.
func (v Volunteer) keepCounting() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var counting sync.WaitGroup
	counting.Go(func() {
		for ; v.Allowance != nil && ctx.Err() == nil; Sleep(ctx, lookEvery) {
			v.capEnds(time.Now())
		}
	})
	return func() {
		cancel()
		counting.Wait()
	}
}
