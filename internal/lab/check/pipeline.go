package check

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/floor"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/planning"
)

// In a pipeline, a member's weight is the microbatches that its trainer finished: each with the right bytes, under
// the plan in force, after the next stage had finished it, and nowhere else in its stage.

// A Step is the score of one whole step of a pipeline.
type Step struct {
	Round uint64 `json:"round"`
	Plan  uint64 `json:"plan"`
	// StepS is the slowest stage's. PipelineS is the part of it before every stage has a hand-in.
	StepS     Figure `json:"step_s"`
	PipelineS Figure `json:"pipeline_s"`
	// Ratio is StepS over the sum of the two floors, which are those of the peers that ran when the step began.
	PipelineFloorS  Figure `json:"pipeline_floor_s"`
	AveragingFloorS Figure `json:"averaging_floor_s"`
	Ratio           Figure `json:"ratio"`
	// PredictedS is what the planner's model gives for the plan in force, on the scenario's true links.
	PredictedS Figure `json:"predicted_s"`
	// Microbatches is the fewest that any stage committed, and Lost the rest.
	Microbatches     int    `json:"microbatches"`
	Lost             int    `json:"lost"`
	MicrobatchesPerS Figure `json:"microbatches_per_s"`
}

// workBehind returns the pipeline request from which a hand-in's gradient comes, or nil.
func (r *run) workBehind(handIn history.Event) *history.Event {
	for _, e := range slices.Backward(r.worked[handIn.Step]) {
		if e.Name == handIn.Name && e.AtS <= handIn.AtS {
			return &e
		}
	}
	return nil
}

func (r *round) checkMicrobatches() {
	if r.Work.Microbatches == 0 {
		return
	}
	finishedNext := map[uint64]bool{}
	for _, e := range r.worked[r.step] {
		if slices.Contains(e.Passes.Stages, r.stage) && len(e.Passes.Wrong) > 0 {
			r.violate(WrongMicrobatch, "%s was given microbatch %d with the wrong bytes, or out of turn", e.Name, e.Passes.Wrong[0])
		}
		if slices.Contains(e.Passes.Stages, r.stage+1) && slices.Contains(e.Passes.Plans, r.receipt.Plan) {
			for _, microbatch := range e.Passes.Backward {
				finishedNext[microbatch] = true
			}
		}
	}
	countedBy := map[uint64]string{}
	for _, m := range r.receipt.Members {
		handIns := r.candidates(m)
		if m.Weight == 0 || len(handIns) == 0 {
			continue // the latter is a false member
		}
		work := r.workBehind(handIns[0])
		if work == nil || work.Code != "" || float64(len(work.Passes.Backward)) != m.Weight {
			r.violate(FalseMember, "%s is counted with weight %v, but its trainer did not finish that many microbatches", m.Name, m.Weight)
			continue
		}
		if !slices.Equal(work.Passes.Plans, []uint64{r.receipt.Plan}) || !slices.Equal(work.Passes.Stages, []int{r.stage}) {
			r.violate(MixedPlans, "%s is counted under plan %d, with microbatches of plans %v and stages %v",
				m.Name, r.receipt.Plan, work.Passes.Plans, work.Passes.Stages)
		}
		for _, microbatch := range work.Passes.Backward {
			if other, twice := countedBy[microbatch]; twice {
				r.violate(CountedTwice, "%s and %s both count microbatch %d", other, m.Name, microbatch)
			}
			if countedBy[microbatch] = m.Name; r.stage+1 < r.Work.Stages && !finishedNext[microbatch] {
				r.violate(WrongMicrobatch, "%s counts microbatch %d, whose gradient the next stage never made", m.Name, microbatch)
			}
		}
	}
}

// steps sums up the rows of each step, if the run has a pipeline.
func (r *run) steps(rows []Round) (steps []Step) {
	if r.Work.Microbatches == 0 {
		return nil
	}
	for rows := range slices.Chunk(rows, r.Work.Stages) {
		number := rows[0].Round
		step := Step{Round: number, Plan: r.planInForce(number).version, Microbatches: rows[0].Microbatches}
		for i, row := range rows {
			step.StepS, step.Microbatches = max(step.StepS, row.StepS), min(step.Microbatches, row.Microbatches)
			step.PipelineS = max(step.PipelineS, Figure(r.round(number, i).startS-r.stepStartS[number]))
		}
		running := floor.Swarm{Network: &r.Network, VectorMB: r.Work.WireMB(), Stages: r.Work.Stages}
		stages := make([][][]string, r.Work.Stages)
		for _, seat := range r.seatsRunning(number) {
			running.Peers = append(running.Peers, r.peers[seat.name])
			for len(stages[seat.stage]) <= seat.group {
				stages[seat.stage] = append(stages[seat.stage], nil)
			}
			stages[seat.stage][seat.group] = append(stages[seat.stage][seat.group], seat.name)
		}
		averagingS, _ := r.butterflyS(running.Peers, r.Work.Stages) // the rounds' floors report any error
		step.PipelineFloorS, step.AveragingFloorS = Figure(running.PipelineS(r.Work)), Figure(averagingS)
		step.Ratio = step.StepS / (step.PipelineFloorS + step.AveragingFloorS)
		step.PredictedS = Figure(planning.PredictS(r.Scenario, running.Peers, stages))
		step.Lost, step.MicrobatchesPerS = max(0, r.Work.Microbatches-step.Microbatches), Figure(step.Microbatches)/step.StepS
		steps = append(steps, step)
	}
	return steps
}

type namedSeat struct {
	seat
	name string
}

// seatsRunning lists the peers of a step's plan that ran when it began.
func (r *run) seatsRunning(step uint64) (seats []namedSeat) {
	startS := r.stepStartS[step]
	for id, seat := range r.planInForce(step).seats {
		name := r.nameOf[id]
		if _, known := r.peers[name]; known && seat.stage < r.Work.Stages && r.runsThrough(name, span{startS, startS}) {
			seats = append(seats, namedSeat{seat, name})
		}
	}
	slices.SortFunc(seats, func(a, b namedSeat) int { return cmp.Compare(a.name, b.name) })
	// A peer that came back on an empty disk has two seats for a while.
	return slices.CompactFunc(seats, func(a, b namedSeat) bool { return a.name == b.name })
}
