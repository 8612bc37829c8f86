package sim

import (
	"math"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, every stage applies a step or none does.

// roundEnded takes a receipt as its conductor sends it to the ledger.
func (j *judge) roundEnded(t *term, r *pb.Receipt) {
	if t.epoch != j.w.ledger.epoch {
		return // it can store nothing
	}
	key := stepKey{r.Stage, r.Step}
	j.noteSilences(t, r)
	j.archivedBy[key], j.endedIn[key] = j.archiveOf[r.Stage], t.epoch
}

// waitsForOthers lists the times in which a round waited to begin, or in which that of another stage of its pipeline had yet to.
func (j *judge) waitsForOthers(key stepKey) (waits []span) {
	for _, stage := range j.w.lineOf(key.stage) {
		other := stepKey{stage, key.step}
		switch clock := j.clocks[other]; {
		case stage == key.stage:
		case clock == nil || clock.epoch != j.w.ledger.epoch:
			waits = append(waits, span{0, j.w.now})
		default:
			waits = append(waits, span{0, clock.startedAt})
		}
	}
	if stall, has := j.stalls[key]; has {
		waits = append(waits, stall)
	}
	return waits
}

// checkAllOrNone looks at the ledger after each write.
func (j *judge) checkAllOrNone(step uint64) {
	if !j.w.isPipelined() {
		return
	}
	var receipts []*pb.Receipt
	squares := 0.0
	for stage := range j.w.settings.Stages {
		r := j.w.ledger.receipt(int(stage), step)
		if r == nil {
			j.violate(allOrNone, "step %d is stored, but not in stage %d", step, stage)
		}
		receipts = append(receipts, r)
		squares += j.gradientSquares(stage, j.results[stepKey{stage, step}])
	}
	failed, from := receipts[0].Aborted != "", j.stepBefore(0, step)
	for _, r := range receipts {
		if (r.Aborted != "") != failed || (r.Cause != "") != failed || r.Cause != receipts[0].Cause {
			j.violate(allOrNone, "stage %d ends step %d otherwise than stage 0, or has no cause for that: %q", r.Stage, step, r.Aborted)
		}
		if before := j.stepBefore(r.Stage, step); before != from {
			j.violate(allOrNone, "stage %d comes to step %d from step %d, and not from step %d", r.Stage, step, before, from)
		}
		if r.History != history.Extend(j.w.ledger.receipt(int(r.Stage), step-1).GetHistory(), r) {
			j.violate(oneOutcome, "the history of stage %d does not lead to its receipt for step %d", r.Stage, step)
		}
		if norm := math.Sqrt(squares); math.Abs(r.Norm-norm) > 1e-9*norm || r.Norm != receipts[0].Norm {
			j.violate(rightAverage, "stage %d is told the norm %g in step %d, whose results have %g", r.Stage, r.Norm, step, norm)
		}
	}
	if failed {
		j.checkAbort(receipts)
	} else {
		j.checkBatch(receipts)
	}
}
