package check

import (
	"cmp"
	"fmt"
	"slices"
)

// Phases say where a step's time went, from the last step's end to its own. Each runs from the end of the one before.
type Phases struct {
	// StartingS is until the first pass, and FillingS until every stage has made one.
	StartingS Figure `json:"starting_s"`
	FillingS  Figure `json:"filling_s"`
	// FlowingS is until the first stage's last forward pass, and DrainingS until every stage's microbatches are over.
	FlowingS  Figure `json:"flowing_s"`
	DrainingS Figure `json:"draining_s"`
	// HandingInS is until every stage has a hand-in. That is the lab's own time, in which it makes the gradients.
	HandingInS Figure `json:"handing_in_s"`
	// AveragingS is until the decision, and FetchingS until all who work in the next step hold the result.
	AveragingS Figure `json:"averaging_s"`
	FetchingS  Figure `json:"fetching_s"`
}

func (p Phases) total() Figure {
	return p.StartingS + p.FillingS + p.FlowingS + p.DrainingS + p.HandingInS + p.AveragingS + p.FetchingS
}

// workers has the peers that finished a microbatch in a step, and when each began.
func (r *run) workers(step uint64) map[string]float64 {
	workers := map[string]float64{}
	for _, e := range r.worked[step] {
		if len(e.Passes.Backward) > 0 {
			workers[e.Name] = cmp.Or(e.Passes.BeganS, e.AtS)
		}
	}
	return workers
}

// stepEndS is when a step was decided, and all who work in the next held its result.
// After the last step, its own workers stand in for those.
func (r *run) stepEndS(step uint64) float64 {
	if step == 0 {
		return r.stepStartS[1]
	}
	endS, next, isLast := 0.0, r.workers(step+1), step == uint64(r.Work.Rounds)
	for _, round := range r.roundsOf(step) {
		endS = max(endS, round.decidedS)
		for name, p := range round.parts {
			// One that holds it only later has begun from a checkpoint, or in another stage.
			if p.heldS <= next[name] || isLast && round.microbatchesOf(name) > 0 && p.heldS != never {
				endS = max(endS, p.heldS)
			}
		}
	}
	return endS
}

func (r *run) phasesOf(step uint64) Phases {
	firstPassS, filledS, dealtS, computedS, handedInS, decidedS := never, 0.0, 0.0, 0.0, 0.0, 0.0
	for _, round := range r.roundsOf(step) {
		beganS := never
		for _, e := range r.worked[step] {
			if slices.Contains(e.Passes.Stages, round.stage) {
				beganS = min(beganS, e.Passes.BeganS)
			}
			if slices.Contains(e.Passes.Stages, 0) {
				dealtS = max(dealtS, e.Passes.LastForwardS)
			}
		}
		firstPassS, filledS, computedS = min(firstPassS, beganS), max(filledS, beganS), max(computedS, round.computedS())
		handedInS, decidedS = max(handedInS, round.startS), max(decidedS, round.decidedS)
	}
	// A moment that comes out of turn, or never, takes no time from another phase than its own.
	atS := r.stepEndS(step - 1)
	endS := max(atS, r.stepEndS(step))
	until := func(markS float64) Figure {
		fromS := atS
		atS = min(max(atS, markS), endS)
		return Figure(atS - fromS)
	}
	if endS == never {
		return Phases{AveragingS: Figure(never)}
	}
	return Phases{until(firstPassS), until(filledS), until(dealtS), until(computedS), until(handedInS), until(decidedS), until(endS)}
}

// describeWork fills in what a step's trainers have recorded of it.
func (r *run) describeWork(step *Step) {
	busyS, workers := 0.0, r.workers(step.Round)
	for _, e := range r.worked[step.Round] {
		busyS += e.Passes.BusyS
		step.ActivationError, step.BackError = max(step.ActivationError, e.Passes.ActivationError), max(step.BackError, e.Passes.BackError)
	}
	running := 0
	for name := range r.peers {
		if workers[name] > 0 || r.couldWork(name, r.stepStartS[step.Round]) {
			running++
		}
	}
	step.Time, step.Working = r.phasesOf(step.Round), Figure(len(workers))/Figure(running)
	step.Computing = Figure(busyS) / Figure(len(workers)) / step.Time.total()
}

func timeTable(steps []Step) string {
	return tabulate("step\tseconds: starting\tfilling\tflowing\tdraining\thanding in\taveraging\tfetching\tworking\tcomputing\t", steps, func(s Step) string {
		p := s.Time
		return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t",
			s.Round, p.StartingS, p.FillingS, p.FlowingS, p.DrainingS, p.HandingInS, p.AveragingS, p.FetchingS, s.Working.percent(), s.Computing.percent())
	})
}

func (f Figure) percent() string {
	if !f.finite() {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100*float64(f))
}
