package checkpoint

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Proof is how far a stage can come without some copy. Every deletion of a state or a result asks one, and so does every goodbye.
//
// It is one more than the last step to which there is a synced way: a checkpoint that anybody may load, and each result since.
// So the zero value replaces nothing, and that is what silence, a full disk and a missing record come to.
type Proof uint64

// WayTo is the proof of a synced way to a step.
func WayTo(step uint64) Proof { return Proof(step + 1) }

// SyncedPart is the proof that a disk's span gives.
func SyncedPart(span *pb.Span) Proof {
	if span.UnsyncedStep > 0 {
		return WayTo(min(span.ToStep, span.UnsyncedStep-1))
	}
	return WayTo(span.ToStep)
}

// Replaces reports whether a copy of a step may go.
func (p Proof) Replaces(step uint64) bool { return step < uint64(p) }

// Agreed is what other disks prove. It takes the claims of all that stay, and of the heirs, whose duty it is to have the
// stage's files. One key may claim what it lacks, so it takes two, or else every heir.
func Agreed(staying, heirs []Proof) (agreed Proof) {
	if len(staying) >= 2 {
		agreed = slices.Sorted(slices.Values(staying))[len(staying)-2]
	}
	if len(heirs) > 0 {
		agreed = max(agreed, slices.Min(heirs))
	}
	return agreed
}
