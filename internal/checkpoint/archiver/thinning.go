package archiver

import (
	"math"
	"slices"
)

// Two checkpoints that are kept lie apart by at most this share of the newer one's age, if the budget allows.
const spacing = 0.25

// A keepsake is a model that may be thinned out. One that is pinned stays, and is outside the budget.
type keepsake struct {
	*model
	pinned bool
}

func (k keepsake) sizeBytes() (sum uint64) {
	for _, item := range k.files {
		if !k.pinned {
			sum += item.SizeBytes
		}
	}
	return sum
}

// thin takes models in order of step, and returns those that stay, and how much of the budget they take.
// The one that leaves the least gap for its age goes first, so the further back, the fewer stay. The oldest goes last.
func thin(all []keepsake, budgetBytes uint64) (kept []*model, keptBytes uint64) {
	for _, k := range all {
		keptBytes += k.sizeBytes()
	}
	for keptBytes > 0 {
		i, gap := leastMissed(all)
		if gap > spacing && keptBytes <= budgetBytes {
			break
		}
		keptBytes -= all[i].sizeBytes()
		all = slices.Delete(all, i, i+1)
	}
	for _, k := range all {
		kept = append(kept, k.model)
	}
	return kept, keptBytes
}

// leastMissed needs one that is not pinned. The gap is a share of its age.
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

// DefaultHistoryBytes lets older checkpoints grow to half of the room that there is for them. If other files then take
// the rest, they do not shrink, as nothing could bring them back.
func DefaultHistoryBytes(heldBytes, freeBytes uint64) uint64 {
	return max(heldBytes, heldBytes/2+freeBytes/2)
}
