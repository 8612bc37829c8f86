package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/planning"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// steps sums up the rows of each step, if the run has a pipeline.
func (r *run) steps(rows []Round) (steps []Step) {
	if r.Work.Microbatches == 0 {
		return nil
	}
	var present []scenario.Peer
	var freshS float64
	for rows := range slices.Chunk(rows, r.Work.Stages) {
		step := r.sumUp(rows)
		if now := r.runningAt(r.stepStartS[step.Round]); !slices.EqualFunc(now, present, func(a, b scenario.Peer) bool { return a.Name == b.Name }) {
			present, freshS = now, planning.FreshS(r.Scenario, now)
		}
		step.FreshS = Figure(freshS)
		steps = append(steps, step)
	}
	return steps
}

// runningAt lists the peers that ran at some moment, placed or not, by name.
func (r *run) runningAt(atS float64) (peers []scenario.Peer) {
	for _, name := range slices.Sorted(maps.Keys(r.firstStartS)) {
		if peer, isPeer := r.peers[name]; isPeer && r.runsThrough(name, span{atS, atS}) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// sumUp scores one step from the rows of its stages.
func (r *run) sumUp(rows []Round) Step {
	number := rows[0].Round
	step := Step{Round: number, Plan: r.planInForce(number).version, Microbatches: rows[0].Microbatches}
	for stage, row := range rows {
		step.StepS, step.Microbatches = max(step.StepS, row.StepS), min(step.Microbatches, row.Microbatches)
		step.PipelineS = max(step.PipelineS, Figure(r.round(number, stage).startS-r.stepStartS[number]))
	}
	if r.describeWork(&step); r.Work.IsRealJob() {
		step.StepS = step.Time.total()
		if step.Spoilt = r.whySpoilt(step, rows); step.Spoilt != "" {
			step.StepS = Figure(never)
		}
		for i := range rows {
			rows[i].StepS = step.StepS
		}
	}
	step.Lost = max(0, r.Work.Microbatches-step.Microbatches)
	step.MicrobatchesPerS = Figure(step.Microbatches) / step.StepS

	peers, stages, idled := r.placedAndRunning(number)
	step.PredictedS = Figure(planning.PredictS(r.Scenario, peers, stages, idled))
	step.PipelineFloorS = Figure(r.swarm(peers, r.Work.Stages).PipelineS(r.Work))
	averagingS, _ := r.butterflyS(peers, r.Work.Stages) // the rounds' floors report any error
	step.AveragingFloorS = Figure(averagingS)
	step.Ratio = step.StepS / (step.PipelineFloorS + step.AveragingFloorS)
	return step
}

// placedAndRunning returns the peers of a step's plan that ran when it began, their names by stage and group, and the idled.
func (r *run) placedAndRunning(step uint64) (peers []scenario.Peer, stages [][][]string, idled []string) {
	stages = make([][][]string, r.Work.Stages)
	for _, seat := range r.seatsRunning(step) {
		peers = append(peers, r.peers[seat.name])
		for len(stages[seat.stage]) <= seat.group {
			stages[seat.stage] = append(stages[seat.stage], nil)
		}
		stages[seat.stage][seat.group] = append(stages[seat.stage][seat.group], seat.name)
		if seat.idled {
			idled = append(idled, seat.name)
		}
	}
	return peers, stages, idled
}

type namedSeat struct {
	seat
	name string
}

// seatsRunning is in order of name.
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
