package check

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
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
	Goodput
	Limit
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
	goodput := r.goodput(steps)
	return &Job{StepS: spreadOf(lengths), TokensPerS: Figure(tokens) / totalS, Goodput: goodput, Limit: r.limit(goodput.MeanStepS)}
}

func jobLine(j *Job) string {
	if j == nil {
		return ""
	}
	return fmt.Sprintf("after step %d: step median %s s, p99 %s s, worst %s s; %s tokens a second\n",
		settlingSteps, j.StepS.Median, j.StepS.P99, j.StepS.Worst, j.TokensPerS) + j.Goodput.line() + j.Limit.line()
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
	case !r.hasEnough(step):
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

func (r *run) hasEnough(step Step) bool {
	return float64(step.Microbatches) >= leastCounted*float64(r.Work.Microbatches)
}
