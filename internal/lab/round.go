package lab

import (
	"cmp"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// A round follows one step through the events of the history, to tell when it has ended.
type round struct {
	step   uint64
	stages int
	// ended is zero until then.
	opened, ended time.Time
	// uploads has when each peer first handed in a gradient.
	uploads map[string]time.Time

	moments  map[scenario.Moment]bool
	outcomes map[int]*trainer.Receipt // by stage
	// waiting has the peers that have handed in and have no answer, and struck those that a fault has touched.
	waiting map[string]bool
	struck  map[string]bool
	// contributors get their answer by asking for the result.
	contributors map[string]bool
}

func newRound(step uint64, stages int) *round {
	return &round{
		step: step, stages: stages, opened: time.Now(), uploads: map[string]time.Time{},
		moments: map[scenario.Moment]bool{}, outcomes: map[int]*trainer.Receipt{},
		waiting: map[string]bool{}, struck: map[string]bool{}, contributors: map[string]bool{},
	}
}

// observe takes in an event, and returns the moment that the round has thereby reached, if any.
func (r *round) observe(event history.Event) scenario.Moment {
	if event.Step != r.step {
		return ""
	}
	switch event.Kind {
	case history.HandIn:
		r.waiting[event.Name], r.contributors[event.Name] = true, event.Serial > 0
		if event.Weight > 0 {
			r.uploads[event.Name] = cmp.Or(r.uploads[event.Name], time.Now())
		}
		return r.reach(scenario.AtHandIn)
	case history.Holding:
		return r.reach(scenario.AtCommit)
	case history.Reply:
		isAnswer := event.Op == trainer.OpAverage || r.contributors[event.Name] && event.Receipt != nil
		if isAnswer && event.Code != trainer.CodeUnavailable {
			delete(r.waiting, event.Name)
		}
		if event.Receipt != nil {
			r.outcomes[event.Receipt.Stage] = event.Receipt
			return r.reach(scenario.AtCommit) // in case nobody said that it held the result
		}
	default:
	}
	return ""
}

func (r *round) reach(moment scenario.Moment) scenario.Moment {
	if r.moments[moment] {
		return ""
	}
	r.moments[moment] = true
	return moment
}

// uploadBy is when the first of some peers handed in a gradient, or else the round's end. It is zero before both.
func (r *round) uploadBy(names []string) time.Time {
	first := r.ended
	for _, name := range names {
		if at, found := r.uploads[name]; found && (first.IsZero() || at.Before(first)) {
			first = at
		}
	}
	return first
}

func (r *round) decided() bool { return len(r.outcomes) >= r.stages }

// lastDecided is the newest step that has its outcome.
func (r *round) lastDecided() uint64 {
	if r.decided() {
		return r.step
	}
	return r.step - 1
}

// answered reports whether every member has its answer, but for those that are away or still catching up.
func (r *round) answered(away map[string]bool) bool {
	for _, receipt := range r.outcomes {
		for _, member := range receipt.Members {
			behind := member.Unconfirmed && r.struck[member.Name]
			if r.waiting[member.Name] && !away[member.Name] && !behind {
				return false
			}
		}
	}
	return true
}

func (r *round) String() string {
	if !r.decided() {
		return fmt.Sprintf("%d of %d stages decided, %d trainers wait", len(r.outcomes), r.stages, len(r.waiting))
	}
	members, dropped, aborted := 0, 0, ""
	for _, receipt := range r.outcomes {
		members += len(receipt.Members)
		dropped += len(receipt.Dropped)
		if receipt.Aborted != "" {
			aborted += fmt.Sprintf("; stage %d aborted: %s", receipt.Stage, receipt.Aborted)
		}
	}
	return fmt.Sprintf("%d members, %d dropped%s", members, dropped, aborted)
}
