package alarm

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// ExactAfter is for how many commits in a row replicas must have had the very same sketch to be taken to round alike.
// Any difference between them is then a mishap, however small.
const ExactAfter = 16

// Following returns an empty ballot for the step after this one's, whose receipt is given.
func (b *Ballot) Following(receipt *pb.Receipt) Ballot {
	next := Ballot{equalFor: map[uint64]int{}}
	if len(receipt.GetTie()) > 0 {
		next.contradictedBy = b.contradictedBy
		if b.tally.Contradicted && len(b.contradictedBy) < 2 {
			next.contradictedBy = append(slices.Clip(b.contradictedBy), b.others.Archive)
		}
	}
	for id, v := range b.votes {
		if receipt.GetSketch() != nil && drift.Between(v.sketch, receipt.Sketch).None() {
			next.equalFor[id] = b.equalFor[id]
			if receipt.Aborted == "" {
				next.equalFor[id]++
			}
		}
	}
	return next
}

// Reloaded says that a key's trainer was given a state so many steps ago. It has been equal to others for no longer.
func (b *Ballot) Reloaded(id uint64, stepsAgo uint64) {
	if uint64(b.equalFor[id]) > stepsAgo {
		b.equalFor[id], b.counted = int(stepsAgo), false
	}
}

// withoutMishaps takes those out of a camp that were exact, and are now unlike most others that were.
// It is nil if that leaves nobody.
func (b *Ballot) withoutMishaps(camp *pb.Camp) *pb.Camp {
	isExact := func(v *pb.Volunteer) bool { return b.equalFor[v.Id] >= ExactAfter }
	var exact []uint64
	for _, v := range camp.Voters {
		if isExact(v) {
			exact = append(exact, v.Id)
		}
	}
	usual := b.commonest(exact)
	if usual == nil { // one that has come later, and rounds as they do, may tell
		usual = b.commonest(b.equalToAny(camp, exact))
	}
	sound := slices.DeleteFunc(slices.Clone(camp.Voters), func(v *pb.Volunteer) bool {
		return isExact(v) && (usual == nil || !drift.Between(b.Of(v.Id), usual).None())
	})
	switch {
	case len(sound) == len(camp.Voters):
		return camp
	case len(sound) == 0:
		return nil
	case usual == nil:
		usual = b.Of(sound[0].Id)
	}
	return &pb.Camp{Sketch: usual, Voters: sound}
}

func (b *Ballot) equalToAny(camp *pb.Camp, ids []uint64) (equal []uint64) {
	for _, v := range camp.Voters {
		if slices.ContainsFunc(ids, func(id uint64) bool { return drift.Between(b.Of(id), b.Of(v.Id)).None() }) {
			equal = append(equal, v.Id)
		}
	}
	return equal
}

// commonest returns the sketch that more than half of some keys' voices are equal to, or nil. It is Boyer and Moore's vote.
func (b *Ballot) commonest(ids []uint64) (found *pb.Sketch) {
	isEqual := func(id uint64) bool { return found != nil && drift.Between(b.Of(id), found).None() }
	var lead int64
	for i, share := range voice.Shares(b.persons(ids)) {
		if isEqual(ids[i]) {
			lead += share
		} else if lead -= share; lead < 0 {
			found, lead = b.Of(ids[i]), -lead
		}
	}
	var equal voice.Poll
	for _, id := range ids {
		equal.Add(b.votes[id].person, isEqual(id))
	}
	if !equal.Most() {
		return nil
	}
	return found
}
