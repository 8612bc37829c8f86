package survey

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/plans"
)

// A plan is stored, sent to all, and rewires a pipeline. So in a large run a death gets none, and newcomers come in batches.

const (
	// One in so many of the plan's peers, come or gone, is worth a plan at once. In a small run that is each of them.
	turnoverShare = 20
	// The seats of those that have gone are given up after this long, if no plan has done so in passing.
	tidyEvery = 10 * time.Minute
	// Workers that are back have their weights, and may be in time for the next step.
	returnsEvery = 2 * time.Second
	// A round whose parts are in within this time is about to end.
	endingWithin = 4 * time.Second
)

// A turnover is how the swarm differs from the newest plan.
type turnover struct {
	arrivals, departures int
	hasReturn            bool // among the arrivals is a worker that was absent
}

// A roll is what the answers come to.
type roll struct {
	turnover
	present    []uint64 // those that the next plan is to place
	missing    []uint64 // the workers among them that it is not to count on
	hasBarred  bool     // the newest has a peer that must go at once
	hasSighted bool     // somebody has timed a landmark since the last survey
}

func (s *Surveyor) callRoll(now time.Time, book *plans.Book, answers []Answer) (r roll) {
	for _, a := range answers {
		switch {
		case book.StageOf(a.ID) < 0:
			if !a.Present || s.paidAt[a.ID].Sub(now) > (placingsAtFirst-1)*placingEvery {
				continue
			}
			r.arrivals, r.hasReturn = r.arrivals+1, r.hasReturn || s.isAbsent(a.ID)
		case a.Barred || a.IsLeftBehind || a.Unheard >= a.seatKeptFor():
			r.departures, r.hasBarred = r.departures+1, r.hasBarred || a.Barred
			continue
		case a.Leaving: // its seat must not keep a newcomer from its stage, but one receipt should say that it left
			if a.Missed {
				r.departures++
			}
			continue
		case a.IsAwaited && a.Unheard >= MissedAfter:
			r.missing = append(r.missing, a.ID)
		}
		r.present, r.hasSighted = append(r.present, a.ID), r.hasSighted || a.Landmarks > s.landmarks[a.ID]
	}
	return r
}

func (a Answer) seatKeptFor() time.Duration {
	if a.IsSpared {
		return workersSeatKeptFor
	}
	return SeatKeptFor
}

// callsForPlan reports whether a turnover is by itself a reason for one.
func (s *Surveyor) callsForPlan(now time.Time, run Run, t turnover) bool {
	switch age := now.Sub(s.plannedAt); {
	case t == turnover{}:
		return false
	case !run.Begun || turnoverShare*(t.arrivals+t.departures) >= run.Plans.Peers():
		return true
	case t.arrivals > 0:
		return age >= run.batchEvery() || (t.hasReturn && age >= returnsEvery) || (age > endingWithin && run.isLastCall(now))
	default:
		return min(age, now.Sub(run.LedSince)) >= tidyEvery
	}
}

// batchEvery is less than a step, so that a newcomer has its seat in the second that begins after it came.
func (r Run) batchEvery() time.Duration {
	every := routineEvery
	for _, s := range r.Stages {
		every = min(every, max(s.Period, s.RoundTakes)*2/3)
	}
	return every
}

// isLastCall reports whether steps are ending, so that a newcomer cannot wait for its batch. It would miss the next, and have
// none in which to listen. And only once it has a stage can its trainer be told that this one went without it.
func (r Run) isLastCall(now time.Time) bool {
	return !r.Pipelined && slices.ContainsFunc(r.Stages, func(s Stage) bool {
		isEnding := s.UploadsTake > 0 && s.UploadsTake < endingWithin
		return isEnding || s.Step != r.Stages[0].Step || now.Sub(s.OpenedAt) < 2*endingWithin
	})
}
