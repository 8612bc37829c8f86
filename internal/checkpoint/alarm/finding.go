package alarm

import (
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Finding is what the votes so far say of one key's state. It needs no majority, and so puts nobody out of a step:
// it tells whether a pipeline's replica should begin, where a wrong state would spoil all stages' sums.
type Finding uint8

const (
	// BorneOut is like another key's, or the archive's.
	BorneOut Finding = iota
	// Alone has nothing to be compared with.
	Alone
	// Disputed is like no other, and no two of those are alike either.
	Disputed
	// Outvoted is like no other, though two of those are alike.
	Outvoted
)

// Find takes the sketch that a key shows now, and the archive's or nil.
func (b *Ballot) Find(id uint64, sketch, archive *pb.Sketch) Finding {
	type voice struct {
		sketch  *pb.Sketch
		isExact bool
	}
	var others []voice
	for _, other := range b.keys(false) {
		if other != id {
			others = append(others, voice{b.Of(other), b.equalFor[other] >= ExactAfter})
		}
	}
	if archive != nil {
		others = append(others, voice{sketch: archive})
	}
	isAmong := func(v voice, others []voice) bool {
		for _, other := range others {
			if gap := drift.Between(v.sketch, other.sketch); gap.None() || (!gap.Diverged() && (!v.isExact || !other.isExact)) {
				return true
			}
		}
		return false
	}
	if len(others) == 0 {
		return Alone
	}
	if !b.votes[id].torn && isAmong(voice{sketch, b.equalFor[id] >= ExactAfter}, others) {
		return BorneOut
	}
	for i, other := range others {
		if isAmong(other, others[:i]) {
			return Outvoted
		}
	}
	return Disputed
}
