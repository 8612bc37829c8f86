package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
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
		state, known := right[position{e.Stage, e.Step}]
		if e.Kind == history.Loaded && (e.State == history.Damaged || (known && e.State != state)) {
			r.violate(WrongState, "%s was given other bytes than stage %d has after step %d", e.Name, e.Stage, e.Step)
		}
	}
}

// hasDiverged reports whether a peer's trainer has made any request of the step on other weights than its stage's.
func (r *round) hasDiverged(name string) bool {
	for at := range r.diverged {
		if at.step == r.step && r.nameOf[at.id] == name {
			return true
		}
	}
	return false
}

// checkRefusals holds that only a replica which has diverged is called so, unless the step was given up for a tie.
func (r *round) checkRefusals() {
	if r.receipt == nil {
		return
	}
	tied := !r.committed() && slices.ContainsFunc(r.receipt.Dropped, func(d trainer.Drop) bool { return r.hasDiverged(d.Name) })
	for _, drop := range r.receipt.Dropped {
		if drop.Reason == "diverged" && !tied && !r.hasDiverged(drop.Name) {
			r.violate(WrongRefusal, "%s is refused as diverged, but had the stage's state", drop.Name)
		}
	}
}
