package sim

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, every stage applies a step or none does.

// A verdict is how a conductor has ended a stage's round. In a pipeline it then waits for the other stages' verdicts.
type verdict struct {
	*pb.Receipt
	wait      span
	withdrawn bool
}

const stillWaits = time.Duration(math.MaxInt64)

func (j *judge) roundEnded(t *term, r *pb.Receipt) {
	if t.epoch != j.w.ledger.epoch {
		return // it can store nothing
	}
	key := stepKey{r.Stage, r.Step}
	j.noteSilences(t, r)
	j.archivedBy[key] = j.archiveOf[r.Stage]
	j.verdicts[key] = append(j.verdicts[key], verdict{Receipt: r, wait: span{j.w.now, stillWaits}})
	if !j.w.isPipelined() {
		j.endWait(key)
		return
	}
	for stage := range j.w.settings.Stages {
		if !slices.ContainsFunc(j.verdicts[stepKey{stage, r.Step}], func(v verdict) bool { return v.isHeldIn(t.epoch) }) {
			return
		}
	}
	for stage := range j.w.settings.Stages {
		j.endWait(stepKey{stage, r.Step})
	}
}

func (v verdict) isHeldIn(epoch uint64) bool { return v.Epoch == epoch && !v.withdrawn }

// withdrawn has a round's time count again.
func (j *judge) withdrawn(t *term, stage uint32) {
	if t.epoch == j.w.ledger.epoch {
		key := stepKey{stage, j.w.ledger.openStep(int(stage))}
		j.endWait(key)
		j.verdicts[key][len(j.verdicts[key])-1].withdrawn = true
	}
}

func (j *judge) endWait(key stepKey) {
	for i, v := range j.verdicts[key] {
		j.verdicts[key][i].wait.to = min(v.wait.to, j.w.now)
	}
}

// waitsForOthers lists the times in which a round was over, and another stage's was not, or in which it waited to begin.
func (j *judge) waitsForOthers(key stepKey) (waits []span) {
	for _, v := range j.verdicts[key] {
		waits = append(waits, span{v.wait.from, min(v.wait.to, j.w.now)})
	}
	if stall, has := j.stalls[key]; has {
		waits = append(waits, stall)
	}
	return waits
}

// verdictBehind returns what a stage's own round came to, in the term that stores this receipt.
func (j *judge) verdictBehind(r *pb.Receipt) *pb.Receipt {
	verdicts := j.verdicts[stepKey{r.Stage, r.Step}]
	return verdicts[len(verdicts)-1].Receipt
}

// checkAllOrNone looks at the ledger after each write.
func (j *judge) checkAllOrNone(step uint64) {
	if !j.w.isPipelined() {
		return
	}
	var receipts []*pb.Receipt
	failed, squares, from := false, 0.0, step-1
	for stage := range j.w.settings.Stages {
		r := j.w.ledger.receipt(int(stage), step)
		if r == nil {
			j.violate(allOrNone, "step %d is stored, but not in stage %d", step, stage)
		}
		receipts, failed = append(receipts, r), failed || j.verdictBehind(r).Aborted != ""
		if own := j.verdictBehind(r).Rollback(); own != nil {
			from = min(from, own.ToStep)
		}
		squares += squaresOf(j.results[stepKey{stage, step}])
	}
	for _, r := range receipts {
		if (r.Aborted != "") != failed {
			j.violate(allOrNone, "stage %d ends step %d otherwise than all the rounds together call for: %q", r.Stage, step, r.Aborted)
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
		if r.Aborted != j.verdictBehind(r).Aborted {
			j.w.tally.Vetoed++
		}
	}
	if !failed {
		j.checkBatch(receipts)
	}
}
