// Package alarm compares the sketches that came with one step's hand-ins. It is pure.
//
// A sketch makes nothing true. A replica that is unlike most others is left out of the step, and replays from a checkpoint.
// If no state has a majority, the step aborts and all replay.
package alarm

import (
	"cmp"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A Ballot has a vote for each key, and one voice for each person. The zero value has none.
type Ballot struct {
	votes map[uint64]vote
	// equalFor is, by key, in how many commits in a row before this step it has had the very sketch that won.
	equalFor map[uint64]int
	// contradictedBy are the states that an archive has shown against all trainers, in the tie that stands.
	contradictedBy []*pb.Sketch
	// These are of the last count, which is repeated only when something has changed.
	counted bool
	others  Others
	tally   Tally
}

type vote struct {
	name   string
	person uint64
	sketch *pb.Sketch
	binds  bool
	// torn means that the key has shown another state too, as one may that has restarted. It is then like no other.
	torn bool
}

// Others are what bears on a count beside the votes.
type Others struct {
	// ToCome has the person of each member that has yet to hand in. Unsketched is how many have without a sketch.
	ToCome     []uint64
	Unsketched int
	// Archive is a computing archive's sketch of the state on which the step is computed, or nil.
	Archive *pb.Sketch
}

// A Tally is what the votes so far say.
type Tally struct {
	// Settled means that the votes to come cannot change the outcome.
	Settled bool
	// Camps are the keys whose states agree, each with the sketch in its middle. The largest is first, or else the winner.
	Camps []*pb.Camp
	// Winner is nil in a tie, and if most trainers send no sketches.
	Winner *pb.Camp
	// Tied means that all voters must replay. Contradicted means that this is because none is like the archive.
	Tied, Contradicted bool
	// Recurs means that the archive has come to that state twice, or has contradicted them three times.
	Recurs bool
}

// Vote takes a key's sketch, if it is sound. One that binds came with the hand-in that counts, and no other replaces it.
func (b *Ballot) Vote(id, person uint64, name string, sketch *pb.Sketch, binds bool) {
	if drift.Check(sketch) != nil {
		return
	}
	if b.votes == nil {
		b.votes = map[uint64]vote{}
	}
	was, has := b.votes[id]
	now := was
	now.torn = was.torn || (has && !agree(was.sketch, sketch))
	if !has || (binds && !was.binds) {
		now.name, now.person, now.sketch, now.binds = name, person, sketch, binds
	}
	b.votes[id], b.counted = now, b.counted && now == was
}

// Unbound returns a ballot with the same votes, which later hand-ins may replace.
func (b *Ballot) Unbound() (kept Ballot) {
	kept.votes, kept.equalFor, kept.contradictedBy = maps.Clone(b.votes), b.equalFor, b.contradictedBy
	for id, v := range kept.votes {
		v.binds = false
		kept.votes[id] = v
	}
	return kept
}

// Strike takes a key's vote out.
func (b *Ballot) Strike(id uint64) {
	if b.Of(id) != nil {
		delete(b.votes, id)
		b.counted = false
	}
}

// Of returns a key's sketch, or nil.
func (b *Ballot) Of(id uint64) *pb.Sketch { return b.votes[id].sketch }

// IsEmpty reports whether nobody has voted.
func (b *Ballot) IsEmpty() bool { return len(b.votes) == 0 }

// Keys lists those that have voted, in order.
func (b *Ballot) Keys() []uint64 { return slices.Sorted(maps.Keys(b.votes)) }

// Binding returns a key's sketch if that binds, or nil.
func (b *Ballot) Binding(id uint64) *pb.Sketch {
	if !b.votes[id].binds {
		return nil
	}
	return b.Of(id)
}

// Count returns the tally. Do not change it.
func (b *Ballot) Count(others Others) Tally {
	if b.counted && slices.Equal(others.ToCome, b.others.ToCome) && others.Unsketched == b.others.Unsketched && others.Archive == b.others.Archive {
		return b.tally
	}
	shares, all := b.shares(others.ToCome)
	camps, isLikeArchive := b.camps(shares, others.Archive)
	t, votes := Tally{Camps: camps, Settled: len(others.ToCome) == 0}, len(b.votes)
	switch hasMost := len(camps) > 0 && 2*voicesOf(camps[0], shares) > all; {
	case votes == 0, votes == 1 && others.Unsketched+len(others.ToCome) > 1: // or one key could have all refused in a run that only averages
	case isLikeArchive || (hasMost && others.Archive == nil):
		if sound := b.withoutMishaps(camps[0]); sound == camps[0] || t.Settled { // those to come may show whose mishap it is
			t.Settled, t.Winner, t.Tied = true, sound, sound == nil
		}
	default:
		t.Tied, t.Contradicted = t.Settled, t.Settled && others.Archive != nil
		t.Recurs = t.Contradicted && (len(b.contradictedBy) > 1 || len(b.contradictedBy) == 1 && agree(b.contradictedBy[0], others.Archive))
	}
	for _, id := range b.keys(true) {
		t.Camps = append(t.Camps, &pb.Camp{Sketch: b.Of(id), Voters: []*pb.Volunteer{b.voter(id)}})
	}
	b.counted, b.others, b.tally = true, others, t
	return t
}

// shares has each key's part of a voice, and the sum of all, with those to come.
func (b *Ballot) shares(toCome []uint64) (byKey map[uint64]int64, all int64) {
	ids, byKey := slices.Collect(maps.Keys(b.votes)), map[uint64]int64{}
	for i, share := range voice.Shares(append(b.persons(ids), toCome...)) {
		all += share
		if i < len(ids) {
			byKey[ids[i]] = share
		}
	}
	return byKey, all
}

func (b *Ballot) persons(ids []uint64) []uint64 {
	persons := make([]uint64, len(ids))
	for i, id := range ids {
		persons[i] = b.votes[id].person
	}
	return persons
}

func voicesOf(camp *pb.Camp, shares map[uint64]int64) (sum int64) {
	for _, v := range camp.Voters {
		sum += shares[v.Id]
	}
	return sum
}

func (b *Ballot) voter(id uint64) *pb.Volunteer {
	return &pb.Volunteer{Id: id, Name: b.votes[id].name, Ticket: b.votes[id].person}
}

func (b *Ballot) keys(torn bool) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.votes)), func(id uint64) bool { return b.votes[id].torn != torn })
}

// camps sorts the votes that are not torn. If any is like the archive's sketch, those make the first camp.
func (b *Ballot) camps(shares map[uint64]int64, archive *pb.Sketch) (camps []*pb.Camp, isLikeArchive bool) {
	ids := b.keys(false)
	votes := make([]*pb.Sketch, len(ids))
	for i, id := range ids {
		votes[i] = b.votes[id].sketch
	}
	size := func(camp []int) (sum int64) {
		for _, i := range camp {
			sum += shares[ids[i]]
		}
		return sum
	}
	sorted := sortVotes(votes, size)
	isLikeArchive = archive != nil && slices.ContainsFunc(votes, func(v *pb.Sketch) bool { return agree(v, archive) })
	if isLikeArchive {
		sorted = campsAround(votes, archive, size)
	}
	for _, members := range sorted {
		camp := &pb.Camp{Sketch: middle(votes, members)}
		for _, i := range members {
			camp.Voters = append(camp.Voters, b.voter(ids[i]))
		}
		camps = append(camps, camp)
	}
	return camps, isLikeArchive
}

// Has reports whether a camp, which may be nil, has a key.
func Has(camp *pb.Camp, id uint64) bool {
	_, found := slices.BinarySearchFunc(camp.GetVoters(), id, func(v *pb.Volunteer, id uint64) int { return cmp.Compare(v.Id, id) })
	return found
}

// Voters lists all who have voted.
func (t Tally) Voters() (all []*pb.Volunteer) {
	for _, camp := range t.Camps {
		all = append(all, camp.Voters...)
	}
	return all
}
