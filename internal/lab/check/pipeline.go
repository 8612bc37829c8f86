package check

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
)

// In a pipeline, a member's weight is the microbatches that its trainer finished: each with the right bytes, under
// the plan in force, after the next stage had finished it, and nowhere else in its stage.

// computedS is when a trainer first heard that all of its stage's microbatches were over, or its contributions were whole.
func (r *round) computedS() float64 {
	atS := r.wholeS
	for _, e := range r.worked[r.step] {
		if e.Code == "" && !e.Early && slices.Contains(e.Passes.Stages, r.stage) {
			atS = min(atS, e.AtS)
		}
	}
	return atS
}

// checkMicrobatchesEnd holds the first stage, which ends last, to the scenario's own limit.
func (r *round) checkMicrobatchesEnd() {
	startS, begun := r.stepStartS[r.step]
	if tookS := min(r.computedS(), r.decidedS, r.endS) - startS; begun && r.stage == 0 && r.Work.MicrobatchesWithinS > 0 && tookS > r.Work.MicrobatchesWithinS {
		r.violate(MissedDeadline, "the step's microbatches took %.1f s, and the scenario allows %.1f", tookS, r.Work.MicrobatchesWithinS)
	}
}

// findStart starts a round that takes contributions once those have every microbatch. A later one is a repair, and does not start it again.
func (r *round) findStart() {
	if !r.repairs {
		return
	}
	var sums []contribution
	for _, p := range r.parts {
		for _, e := range p.handIns {
			if work := r.workBehind(e); work != nil && valid(e) && r.isOfLastTry(work.Passes) {
				sums = append(sums, contribution{handIn: e, work: work})
			}
		}
	}
	slices.SortFunc(sums, func(a, b contribution) int { return cmp.Compare(a.handIn.AtS, b.handIn.AtS) })
	batch, handedIn := r.Work.Microbatches, 0
	if r.committed() {
		batch = len(slices.Compact(r.batch()))
	}
	for i, sum := range sums {
		if handedIn += len(sum.work.Passes.Backward); handedIn >= batch && r.standing(sums[:i+1], sum.handIn.AtS) >= batch {
			r.startS, r.wholeS = sum.handIn.AtS, sum.handIn.AtS
			return
		}
	}
}

func (r *round) isOfLastTry(passes *history.Passes) bool {
	return (passes.Base == nil || *passes.Base >= r.base()) && (r.receipt == nil || slices.Contains(passes.Plans, r.receipt.Plan))
}

// standing counts the microbatches of the sums that no fault may have made void by some time.
func (r *round) standing(sums []contribution, atS float64) int {
	microbatches := map[uint64]bool{}
	for _, sum := range sums {
		counts := slices.ContainsFunc(r.counted, func(c contribution) bool { return c.handIn.Seed == sum.handIn.Seed })
		isStruck := func(f *fault) bool { return f.overlaps(span{sum.work.Passes.BeganS, atS + hearingS}) }
		if counts || !slices.ContainsFunc(r.faultsOn[sum.handIn.Name], isStruck) {
			for _, microbatch := range sum.work.Passes.Backward {
				microbatches[microbatch] = true
			}
		}
	}
	return len(microbatches)
}

func (r *round) checkMicrobatches() {
	if r.Work.Microbatches == 0 {
		return
	}
	r.checkBatch()
	finishedNext := map[uint64]bool{}
	for _, e := range r.worked[r.step] {
		if wrong := slices.DeleteFunc(slices.Clone(e.Passes.Wrong), r.wasForgedNextDoor); slices.Contains(e.Passes.Stages, r.stage) && len(wrong) > 0 {
			r.violate(WrongMicrobatch, "%s was given microbatch %d with the wrong bytes, or out of turn", e.Name, wrong[0])
		}
		if slices.Contains(e.Passes.Stages, r.stage+1) && slices.Contains(e.Passes.Plans, r.receipt.Plan) {
			for _, microbatch := range e.Passes.Backward {
				finishedNext[microbatch] = true
			}
		}
	}
	countedBy := map[uint64]string{}
	for _, c := range r.counted {
		m, work := c.Member, c.work
		if m.Weight == 0 {
			continue
		}
		if work == nil || work.Code != "" || float64(len(work.Passes.Backward))*boastOf(c.handIn) != c.handIn.Weight {
			r.violate(FalseMember, "%s is counted with weight %v, but its trainer did not finish that many microbatches", m.Name, m.Weight)
			continue
		}
		if !slices.Equal(work.Passes.Plans, []uint64{r.receipt.Plan}) || !slices.Equal(work.Passes.Stages, []int{r.stage}) {
			r.violate(MixedPlans, "%s is counted under plan %d, with microbatches of plans %v and stages %v",
				m.Name, r.receipt.Plan, work.Passes.Plans, work.Passes.Stages)
		}
		if base := work.Passes.Base; base != nil && (*base < r.base() || *base >= r.step) {
			r.violate(WrongMicrobatch, "%s is counted with a gradient of the state after step %d, not %d", m.Name, *base, r.base())
		}
		for _, microbatch := range work.Passes.Backward {
			if other, twice := countedBy[microbatch]; twice {
				r.violate(CountedTwice, "%s and %s both count microbatch %d", other, m.Name, microbatch)
			}
			countedBy[microbatch] = m.Name
			if r.stage+1 < r.Work.Stages && !finishedNext[microbatch] {
				r.violate(WrongMicrobatch, "%s counts microbatch %d, whose gradient the next stage never made", m.Name, microbatch)
			}
		}
	}
}

// base is the earliest step after whose state the round's gradients may be computed. No abort may lie between.
func (r *round) base() uint64 {
	base := r.step - 1
	for base > 0 && r.step-base < r.Work.OpenSteps() && r.round(base, r.stage).committed() {
		base--
	}
	return base
}

func (r *round) checkAllOrNone() {
	for _, other := range r.roundsOf(r.step) {
		if r.Work.Microbatches > 0 && r.committed() && !other.committed() {
			r.violate(SplitStep, "it committed, but stage %d did not", other.stage)
		}
	}
}

// batch lists the microbatches in the round's average, by its trainers' own records.
func (r *round) batch() (numbers []uint64) {
	for _, c := range r.counted {
		if c.Weight > 0 && c.work != nil {
			numbers = append(numbers, c.work.Passes.Backward...)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// checkBatch excuses no fault: a step that cannot have one batch must abort.
func (r *round) checkBatch() {
	own := r.batch()
	if 2*len(own) < r.Work.Microbatches || len(own) > r.Work.Microbatches {
		r.violate(SplitStep, "it committed with %d of %d microbatches", len(own), r.Work.Microbatches)
	}
	if first := r.round(r.step, 0); first.committed() && !slices.Equal(own, first.batch()) {
		r.violate(SplitStep, "it counts other microbatches than stage 0")
	}
}
