package archive

import "math"

// Two checkpoints that are kept lie apart by at most this share of the newer one's age, if the budget allows.
const spacing = 0.25

// A keepsake is a checkpoint of one line, as thinning sees it.
type keepsake struct {
	step, sizeBytes uint64
	// pinned ones stay, and are outside the budget.
	pinned bool
}

// thin returns the steps of the checkpoints to delete, given all in order of step, and what the unpinned others take.
// The one that leaves the least gap for its age goes first, so the further back, the fewer stay. The oldest goes last.
func thin(all []keepsake, budgetBytes uint64) (doomed []uint64, keptBytes uint64) {
	for _, k := range all {
		if !k.pinned {
			keptBytes += k.sizeBytes
		}
	}
	for keptBytes > 0 {
		i, gap := leastMissed(all)
		if gap > spacing && keptBytes <= budgetBytes {
			break
		}
		doomed, keptBytes = append(doomed, all[i].step), keptBytes-all[i].sizeBytes
		all = append(all[:i:i], all[i+1:]...)
	}
	return doomed, keptBytes
}

// leastMissed needs one that is not pinned. The gap is as a share of its age.
func leastMissed(all []keepsake) (index int, gap float64) {
	index, gap = -1, math.Inf(1)
	for i, k := range all {
		own := math.MaxFloat64
		if 0 < i && i < len(all)-1 {
			own = float64(all[i+1].step-all[i-1].step) / float64(all[len(all)-1].step-all[i+1].step+1)
		}
		if !k.pinned && own < gap {
			index, gap = i, own
		}
	}
	return index, gap
}
