package check

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/trainer"
)

// The real job is scored by whole steps, from the end of one to the end of the next.

const (
	// settlingSteps are left out of its summary.
	settlingSteps = 3
	// leastCounted is the share of a step's microbatches that every stage must count.
	leastCounted = 0.8
)

// A Job sums up the real job's steps after the third.
type Job struct {
	StepS      Spread `json:"step_s"`
	TokensPerS Figure `json:"tokens_per_s"`
}

func (r *run) job(steps []Step) *Job {
	if !r.Work.IsRealJob() {
		return nil
	}
	var lengths []Figure
	tokens, totalS := 0, Figure(0)
	for _, step := range steps[min(settlingSteps, len(steps)):] {
		lengths = append(lengths, step.StepS)
		tokens, totalS = tokens+step.Microbatches*r.Work.MicrobatchTokens, totalS+step.Time.total()
	}
	return &Job{StepS: spreadOf(lengths), TokensPerS: Figure(tokens) / totalS}
}

func jobLine(j *Job) string {
	if j == nil {
		return ""
	}
	return fmt.Sprintf("after step %d: step median %s s, p99 %s s, worst %s s; %s tokens a second\n",
		settlingSteps, j.StepS.Median, j.StepS.P99, j.StepS.Worst, j.TokensPerS)
}

// whySpoilt is empty for a step whose time counts.
func (r *run) whySpoilt(step Step, rows []Round) string {
	roundError := 0.0
	for _, row := range rows {
		if row.Precision != nil {
			roundError = max(roundError, row.Error, row.RunError)
		}
	}
	switch {
	case slices.ContainsFunc(r.roundsOf(step.Round), (*round).isWrong):
		return "a result is wrong"
	case float64(step.Microbatches) < leastCounted*float64(r.Work.Microbatches):
		return "a stage counted too few microbatches"
	case r.Work.Noise > 0 && roundError > r.Work.Noise:
		return fmt.Sprintf("an average has an error of %.3g", roundError)
	case step.ActivationError > history.MostActivationError:
		return fmt.Sprintf("an activation has an error of %.3g", step.ActivationError)
	case step.BackError > history.MostBackError:
		return fmt.Sprintf("a gradient on its way back has an error of %.3g", step.BackError)
	}
	return ""
}

// rests reports whether a peer is idled, and was not woken for the round.
func (r *round) rests(id string) bool {
	return r.receipt != nil && r.planIn(r.stage, r.step).seats[id].idled &&
		!slices.ContainsFunc(r.receipt.Members, func(m trainer.Member) bool { return m.ID == id })
}

// isSpared reports whether the plan gives a peer no microbatches in a step, and it has done none, so that it needs no result.
func (r *run) isSpared(name string, step uint64) bool {
	for id, seat := range r.planInForce(step).seats {
		if seat.idled && r.nameOf[id] == name && seat.stage < r.Work.Stages {
			round := r.round(step, seat.stage)
			p := round.parts[name]
			hasWorked := p != nil && slices.ContainsFunc(p.handIns, func(h history.Event) bool { return h.Microbatches > 0 })
			return round.rests(id) && !hasWorked && r.Work.Microbatches+r.Work.MicrobatchTokens > 0
		}
	}
	return false
}

func (r *round) ownsInFirstAttempt(name string) bool {
	return r.receipt != nil && slices.ContainsFunc(r.receipt.FirstSlices, func(s trainer.Slice) bool { return r.ownerName(s) == name })
}
