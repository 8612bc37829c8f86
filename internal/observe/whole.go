package observe

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A wholeRun is the ledger's chronicle, in bounded room.
type wholeRun struct {
	lastStep   uint64
	rollbacks  []*pb.Rollback
	heldOut    []*pb.Exports_Loss
	weight     float64
	weightLeft *float64
	passedOver uint64
	// Each span has 2^halvings losses, but for the last.
	spans    []lossSpan
	halvings int
}

type lossSpan struct {
	lastStep uint64
	count    int
	sum      float64
}

// LastChronicled is the step after which Chronicled wants the ledger's chronicle.
func (r *Record) LastChronicled() uint64 { return r.whole.lastStep }

// Chronicled takes the chronicle after a step. If it does not, as after a rewind, it wants it from the run's beginning.
func (r *Record) Chronicled(after uint64, more *pb.Chronicle) (isTaken bool) {
	w := &r.whole
	if after == 0 {
		*w = wholeRun{weight: more.WeightBefore}
	} else if after != w.lastStep || more.LastStep < after || len(more.Rollbacks) != len(w.rollbacks) {
		w.lastStep = 0
		return false
	}
	if len(more.Steps) > 0 {
		w.weightLeft = more.WeightLeft
	}
	w.lastStep, w.rollbacks, w.heldOut = more.LastStep, more.Rollbacks, more.HeldOut
	w.passedOver = more.PassedOver
	for _, figures := range more.Steps {
		if chronicle.IsGivenUp(w.rollbacks, figures.Step) {
			continue
		}
		if w.weight += figures.Weight; figures.Loss != nil {
			w.addLoss(figures.Step, float64(*figures.Loss))
		}
	}
	return true
}

func (w *wholeRun) addLoss(step uint64, loss float64) {
	if len(w.spans) == 0 || w.spans[len(w.spans)-1].count == 1<<w.halvings {
		if len(w.spans) == 2*mostLosses {
			var fewer []lossSpan
			for two := range slices.Chunk(w.spans, 2) {
				fewer = append(fewer, lossSpan{two[1].lastStep, two[0].count + two[1].count, two[0].sum + two[1].sum})
			}
			w.spans, w.halvings = fewer, w.halvings+1
		}
		w.spans = append(w.spans, lossSpan{})
	}
	last := &w.spans[len(w.spans)-1]
	*last = lossSpan{step, last.count + 1, last.sum + loss}
}

func (w *wholeRun) curve() (losses []Loss) {
	for _, span := range w.spans {
		losses = append(losses, Loss{span.lastStep, span.sum / float64(span.count)})
	}
	return losses
}

// finishAtMs is 0 unless the run's length and speed are known, and its end is within a century.
func (r *Record) finishAtMs(now time.Time) int64 {
	if r.whole.weightLeft == nil {
		return 0
	}
	var speeds []float64
	for _, speed := range r.speeds {
		speeds = append(speeds, speed.SamplesPerS)
	}
	if leftS := *r.whole.weightLeft / median(speeds); leftS > 0 && leftS < (100*365*day).Seconds() {
		return now.UnixMilli() + int64(1000*leftS)
	}
	return 0
}
