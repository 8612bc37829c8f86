package warrant

import (
	"fmt"

	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

// countsTheSameMicrobatches holds a pipeline's step to one batch. No stage can take a microbatch out of its sum, so any
// difference is final.
func countsTheSameMicrobatches(step Step) (objections []Objection) {
	workers := make([][]crew.Worker, len(step.Stages))
	for i, stage := range step.Stages {
		workers[i] = stage.Workers
	}
	why, inquire := compareBatches(step)
	if why == "" {
		return nil
	}
	suspects, cause := inquire(workers)
	if suspects == nil {
		return []Objection{{Why: why, IsFinal: true}}
	}
	for _, suspect := range suspects {
		objections = append(objections, Objection{Stage: uint32(suspect.Stage), Why: why + ", as " + cause, IsFinal: true, Suspects: []crew.Worker{suspect}})
	}
	return objections
}

// compareBatches says what is wrong with the step's batch, if anything, and how to find the cause.
func compareBatches(step Step) (why string, inquire crew.Inquiry) {
	var batches []crew.Batch
	for _, stage := range step.Stages {
		batches = append(batches, crew.Join(stage.Workers, crew.Worker.Backward))
	}
	if step.IsRing {
		batches = append(batches, crew.Join(step.Stages[0].Workers, crew.Worker.Losses))
	}
	first, count := step.Stages[0].Receipt, batches[0].CountWithout()
	for position, batch := range batches {
		if batch.Overlapping != nil {
			return fmt.Sprintf("stage %d has counted a microbatch twice", position%len(step.Stages)), batch.WhoOverlaps
		}
		if lacked, extra := batches[0].CountWithout(batch.Set), batch.CountWithout(batches[0].Set); lacked+extra > 0 {
			return fmt.Sprintf("the stages have counted different microbatches: stage 0 has %d, stage %d has %d, and they share %d",
				count, position%len(step.Stages), batch.CountWithout(), count-lacked), crew.WhoSplit
		}
	}
	if 2*count < int(first.Microbatches) {
		return fmt.Sprintf("only %d of %d microbatches were done, and a step needs half", count, first.Microbatches), crew.WhoSplit
	}
	// A trainer may have left a microbatch out without saying so.
	for _, stage := range step.Stages {
		if want, own := first.ClaimedWeight(), stage.Receipt.ClaimedWeight(); !crew.WeighAlike(own, want) {
			return fmt.Sprintf("the stages have counted different microbatches, of weight %g and %g", want, own), crew.WhoMisweighed
		}
	}
	return "", nil
}
