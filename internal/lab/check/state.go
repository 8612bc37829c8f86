package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
)

// A stage's state follows from its committed averages. Nobody may contribute on any other, or be given any other.

// checkStates needs the averages, so it comes after the rounds' own checks.
func (r *run) checkStates(events []history.Event) {
	if r.Work.StateMB == 0 {
		return
	}
	type position struct {
		stage int
		step  uint64
	}
	right := map[position]history.State{}
	for stage := range r.Work.Stages {
		right[position{stage, 0}] = history.FirstState(r.Seed, stage)
	}
	for _, round := range r.rounds {
		round.checkRefusals()
		state, known := right[position{round.stage, round.step - 1}]
		if !known || (round.committed() && round.resultHash == "") {
			continue // a violation that makes the average unknown has been reported
		}
		for _, c := range round.counted {
			if c.Weight > 0 && c.handIn.State != state {
				round.violate(WrongState, "%s is counted, but its gradient was computed on another state than the stage's", c.Name)
			}
		}
		if round.committed() {
			state = state.After(round.resultHash)
		}
		right[position{round.stage, round.step}] = state
	}
	for _, e := range events {
		if state, known := right[position{e.Stage, e.Step}]; e.Kind == history.Loaded && known && e.State != state {
			r.violate(WrongState, "%s was given other bytes than stage %d has after step %d", e.Name, e.Stage, e.Step)
		}
	}
}

func isDiverged(handIn history.Event) bool { return handIn.Diverged }

// checkRefusals holds that only a replica which has diverged is called so, unless the step was given up for a tie.
func (r *round) checkRefusals() {
	if r.receipt == nil {
		return
	}
	tied := false
	for _, p := range r.parts {
		tied = tied || (!r.committed() && slices.ContainsFunc(p.handIns, isDiverged))
	}
	for _, drop := range r.receipt.Dropped {
		if p := r.parts[drop.Name]; drop.Reason == "diverged" && !tied && (p == nil || !slices.ContainsFunc(p.handIns, isDiverged)) {
			r.violate(WrongRefusal, "%s is refused as diverged, but had the stage's state", drop.Name)
		}
	}
}
