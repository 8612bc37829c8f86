package check

import (
	"slices"

	"github.com/commonweal/swarmweave/trainer"
)

// A round may be called off for a repair that would not fit its hard end. The next begins with the repair's last contribution.

const mostCalledOff = 3

func (r *round) wasCalledOff() bool { return r.receipt != nil && len(r.receipt.CalledOffS) > 0 }

// findLastRound follows findStart. A step that has aborted may have had no further round, and only its receipt says if.
func (r *round) findLastRound() {
	if !r.wasCalledOff() {
		return
	}
	r.wholeS += r.lastRepairS()
	if !r.committed() {
		r.wholeS = r.decidedS - r.receipt.ElapsedS
	}
}

// checkCalledOff wants lost microbatches as the reason. A round always has a whole deadline left after a third of one.
func (r *round) checkCalledOff() {
	if !r.wasCalledOff() {
		return
	}
	hasLost := slices.ContainsFunc(r.receipt.Repairs, func(repair trainer.Repair) bool { return repair.Microbatches > 0 })
	if ranS := r.receipt.CalledOffS; !hasLost || len(ranS) > mostCalledOff || slices.Min(ranS) < r.Work.DeadlineS/3 || slices.Max(ranS) > r.Work.HardEndS() {
		r.violate(MissedHardEnd, "rounds were called off after %.1f s, for the repairs %v", ranS, r.receipt.Repairs)
	}
}

// lastRoundS is when the last round of the step began that followed a call-off, or 0.
func (r *round) lastRoundS() (atS float64) {
	for _, other := range r.roundsOf(r.step) {
		if other.wasCalledOff() {
			atS = max(atS, other.wholeS)
		}
	}
	return atS
}
