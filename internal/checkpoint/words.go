package checkpoint

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Words are those on which some replicas rest that agree with each other: for each, the last step whose state it
// has taken from a single replica, or 0. A copy is no witness. It bears out only what it has computed since.
type Words []uint64

// Shared is the step up to which no two of the replicas have computed their state apart, or 0.
func (w Words) Shared() uint64 {
	return slices.Sorted(slices.Values(w))[min(len(w), vouchers)-1]
}

// Count is how many voices the replicas have in the step after a receipt. Those that have copied what could still be
// recomputed have none of their own. In a tie, the dispute says instead whose copies are void.
func (w Words) Count(last *pb.Receipt) int {
	if len(last.GetTie()) > 0 || last.GetStep() > last.GetAgreedStep()+RecomputedSteps {
		return len(w)
	}
	own := 0
	for _, word := range w {
		if word <= last.GetAgreedStep() {
			own++
		}
	}
	return min(max(own, 1), len(w))
}
