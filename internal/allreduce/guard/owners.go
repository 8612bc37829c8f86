package guard

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Whatever its weight, a member's values are expected to reach along the true mean by just its length. If most members find that
// an owner's results fall far short of that, or if the sums refute them, others compute the same slices again. Only if that changes the
// result is it held against the owner. Chunks that have changed hands are held against nobody: their new owner may only have passed
// on what it was sent.

const (
	// A member objects to results along which its values reach less than this part of what they do in other slices.
	leastReach = 0.25
	// That is taken to be this, if there is no other slice.
	loneReach = 0.4
	// One chunk counts for no more than this, either way.
	mostReach = 16
	// Shorter chunks show nothing.
	leastValues = 512
	// Coding adds to a norm, and a chunk that changes hands is measured twice. Neither makes it so many times as large.
	slack = 2
)

// A Result is one that is ready to commit.
type Result struct {
	Digest vector.Digest
	Chunks int
	Slices []allreduce.Slice
	// Noise is the expected squared error of its coding, over its squared norm. MeansNoise is that of a group's mean, or 0 in a stage of one group.
	Noise, MeansNoise float64
	// HasMoved says that chunks have changed hands, so Slices may not name who computed them.
	HasMoved bool
	// IsLate says that there is no time to make another.
	IsLate      bool
	IsLastOwner func(seat int) bool
}

func (r Result) ownersOf(chunk int) []int { return OwnersOf(r.Slices, chunk, chunk+1) }

// OwnersOf lists the seats that own any of a range of chunks, in any group.
func OwnersOf(all []allreduce.Slice, from, to int) (seats []int) {
	for _, slice := range all {
		if slice.From < to && from < slice.To && !slices.Contains(seats, slice.Owner) {
			seats = append(seats, slice.Owner)
		}
	}
	return seats
}

// A Verdict is on a Result. With nobody wild, no accused and no abort, it may commit.
type Verdict struct {
	// Wild has members whose norms are not what they said.
	Wild []admission.Rejection
	// Accused is an owner whose slices others are to compute again, or nil. Cleared is one without which the result was the same.
	Accused, Cleared *int
	Abort            string
}

// Review has the suspects of a result replaced one by one, for as long as it comes out the same.
func (s *Step) Review(peers []Peer, result Result) (verdict Verdict) {
	seen := partNorms(peers)
	if wild := s.refute(peers, seen, func(n seenNorm) float64 { return n.all - n.largest }); wild != nil {
		return Verdict{Wild: wild}
	}
	pending, isRepeated := s.pending[result.Digest]
	suspects := s.suspects(peers, result)
	if !isRepeated || s.hadMoved { // the wrong owner may have been replaced, and by the very one that had made its chunks
		pending = suspects
	}
	s.hadMoved = result.HasMoved
	if len(suspects) > 0 {
		clear(s.apart) // or the suspect may be the last owner
	}
	if i := slices.IndexFunc(s.accused, func(a accusation) bool { return a.digest == result.Digest }); i >= 0 {
		if a := s.accused[i]; result.IsLastOwner(a.seat) { // the others have failed since, so it has only repeated itself
			pending = append(pending, a)
		} else {
			verdict.Cleared = new(a.seat)
		}
		s.accused = slices.Delete(s.accused, i, i+1)
	}
	canReplace := func(a accusation) bool {
		return !result.IsLate && (verdict.Cleared != nil || !result.IsLastOwner(a.seat))
	}
	if i := slices.IndexFunc(pending, canReplace); i >= 0 {
		verdict.Accused, s.accused = new(pending[i].seat), append(s.accused, pending[i])
		s.pending[result.Digest] = slices.Delete(pending, i, i+1)
		return verdict
	}
	if norm, chunk := resultNorm(peers); s.isTooLarge(peers, norm) {
		s.isHearsay = !isRepeated
		verdict.Wild = s.refute(peers, seen, func(n seenNorm) float64 { return n.all }) // the result bears one owner's word out
		if verdict.Wild == nil && s.isTooLarge(peers, norm) {
			verdict.Abort = fmt.Sprintf("the average is larger than its members' gradients can make it, most of all in a slice of %s: "+
				"that peer or a member is broken or hostile, so consider `swarmweave revoke`", NamesOf(peers, result.ownersOf(chunk)))
		}
	}
	if i := slices.IndexFunc(pending, func(a accusation) bool { return a.isGrave }); i >= 0 && verdict.Wild == nil {
		verdict.Abort = cmp.Or(verdict.Abort, fmt.Sprintf("the members' gradients do not bear out the average in the slices of %q, and no other peer "+
			"could compute those in time: that peer or a member is broken or hostile, so consider `swarmweave revoke`", peers[pending[i].seat].Name))
	}
	return verdict
}

// IsRecomputing reports whether some owner's slices have been given to others, to see if the result changes.
func (s *Step) IsRecomputing() bool { return len(s.pending) > 0 }

func (s *Step) isTooLarge(peers []Peer, norm float64) bool {
	return norm > slack*s.meanNorm(peers)+leastNorm
}

// suspects lists the owners that may have spoilt a result, once each and the likeliest first.
func (s *Step) suspects(peers []Peer, result Result) (all []accusation) {
	proofs, worstOwners := addUp(peers, result)
	if norm, chunk := resultNorm(peers); s.isTooLarge(peers, norm) {
		for _, seat := range result.ownersOf(chunk) {
			all = append(all, accusation{seat: seat, isAnswerable: true, causes: understaters(peers, seat)})
		}
	}
	for _, isMoved := range []bool{false, true} {
		for _, a := range objectedTo(peers, isMoved, proofs) {
			a.isAnswerable, a.isGrave = !isMoved, result.IsLate || proofs[a.seat] != addsUp
			all = append(all, a)
		}
	}
	// Of more members, any could have every step aborted, and not be found. A late step is worth that risk, or a liar need only dawdle.
	members := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.contributes() })
	isSure := len(members) <= 2 && !slices.ContainsFunc(members, func(p Peer) bool { return p.Measures.GetResiduals() == nil })
	for _, seat := range worstOwners {
		all = append(all, accusation{seat: seat, isGrave: isSure || result.IsLate})
	}
	var once []accusation
	for _, a := range all {
		if i := slices.IndexFunc(once, func(b accusation) bool { return b.seat == a.seat }); i >= 0 {
			once[i].isGrave = once[i].isGrave || a.isGrave
		} else {
			a.digest, a.causes = result.Digest, append(a.causes, coOwners(peers, result.Slices, a.seat)...)
			once = append(once, a)
		}
	}
	return once
}

// coOwners have sent an owner the other groups' means of its chunks.
func coOwners(peers []Peer, all []allreduce.Slice, owner int) (ids []uint64) {
	for _, slice := range all {
		if slice.Owner != owner {
			continue
		}
		for _, seat := range OwnersOf(all, slice.From, slice.To) {
			if seat != owner {
				ids = append(ids, peers[seat].ID)
			}
		}
	}
	return ids
}

// understaters have sent an owner far larger parts than their own word allows, if it is to be believed.
func understaters(peers []Peer, owner int) (ids []uint64) {
	for _, part := range partsOf(peers[owner], len(peers)) {
		if p := peers[part.Seat]; int(part.Seat) != owner && float64(part.Norm) > slack*p.Norm {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// NamesOf is for a message.
func NamesOf(peers []Peer, seats []int) string {
	names := make([]string, len(seats))
	for i, seat := range seats {
		names[i] = peers[seat].Name
	}
	return fmt.Sprintf("%q", names)
}

// A seenNorm is the sum of the squares that owners have seen of a member, and the most that any one other person has.
type seenNorm struct{ all, largest float64 }

func partNorms(peers []Peer) []seenNorm {
	seen, byPerson := make([]seenNorm, len(peers)), map[[2]uint64]float64{}
	for owner, p := range peers {
		for _, part := range partsOf(p, len(peers)) {
			n, squares := &seen[part.Seat], float64(part.Norm)*float64(part.Norm)
			n.all += squares
			if int(part.Seat) == owner {
				continue
			}
			if pair := [2]uint64{voiceOn(peers[part.Seat], p.Person), uint64(part.Seat)}; pair[0] != 0 {
				byPerson[pair] += squares
				squares = byPerson[pair]
			}
			n.largest = max(n.largest, squares)
		}
	}
	return seen
}

// refute puts the owners' word in place of a member's own, where that is far less, and weighs them all again.
func (s *Step) refute(peers []Peer, seen []seenNorm, believed func(seenNorm) float64) []admission.Rejection {
	for seat, p := range peers {
		if p.contributes() && math.Sqrt(believed(seen[seat])) > slack*max(p.Norm, s.norms[seat], leastNorm) {
			s.norms[seat] = math.Sqrt(believed(seen[seat]))
		}
	}
	return s.Wild(peers)
}

// meanNorm bounds that of any true average.
func (s *Step) meanNorm(peers []Peer) (mean float64) {
	total := 0.0
	for seat, p := range peers {
		if p.contributes() {
			total += p.Weight
			mean += (max(p.Norm, s.norms[seat]) - mean) * (p.Weight / total)
		}
	}
	return mean
}

// resultNorm is what the middle one of its holders has measured.
func resultNorm(peers []Peer) (norm float64, largestChunk int) {
	var squares, chunks voice.Words
	for _, p := range peers {
		if p.IsMember && p.Norms.GetResultSquares() > 0 {
			squares.Add(p.Person, p.Norms.ResultSquares)
			chunks.Add(p.Person, float64(p.Norms.LargestChunk))
		}
	}
	return math.Sqrt(squares.Lower()), int(chunks.Upper())
}

// A vote is one member's reach in an owner's slices, and its usual one in the others'.
type vote struct {
	id, person               uint64
	weight, reach, elsewhere float64
}

// objectedTo accuses the owners to whom most members object in one kind of slice, the worst first.
func objectedTo(peers []Peer, isMoved bool, proofs []proof) (accused []accusation) {
	votes, reaches := make([][]vote, len(peers)), make([][]float64, len(peers))
	for seat, p := range peers {
		if !p.contributes() {
			continue
		}
		var all []float64
		measured := p.Measures.GetSlices()
		for _, slice := range ofOthers(measured, seat, len(peers)) {
			all = append(all, float64(slice.Reach))
		}
		elsewhere := min(median(all), 1) // one far larger gradient, or its own sign, may shorten its reach whoever owns
		if len(all) <= 1 {
			elsewhere = loneReach
		}
		if isMoved {
			measured = p.Measures.GetMovedSlices()
		}
		for _, slice := range ofOthers(measured, seat, len(peers)) {
			reach := float64(slice.Reach)
			votes[slice.Seat], reaches[slice.Seat] = append(votes[slice.Seat], vote{p.ID, p.Person, p.Weight, reach, elsewhere}), append(reaches[slice.Seat], reach)
		}
	}
	for seat, p := range peers {
		objectors, voices, isWeighty := mostObject(votes[seat], p)
		switch {
		case proofs[seat] == addsUp && (voices < 2 || !isWeighty): // an owner can fit its own word to a lie, so more than that still count
		case voices == 1: // which may send other parts the second time
			accused = append(accused, accusation{seat: seat, causes: objectors})
		case voices > 1:
			accused = append(accused, accusation{seat: seat})
		}
	}
	slices.SortStableFunc(accused, func(a, b accusation) int { return cmp.Compare(median(reaches[a.seat]), median(reaches[b.seat])) })
	return accused
}

// mostObject lists the objectors if they have most of the votes, by person and by weight, and counts their voices. Unless they are weighty,
// a heavy owner's own part may rightly prevail.
func mostObject(votes []vote, owner Peer) (objectors []uint64, voices int, isWeighty bool) {
	var weight, reach, objected float64
	for _, v := range votes {
		weight, reach = weight+v.weight, reach+v.weight*v.reach
	}
	least := leastReach
	if 2*reach > weight { // one member's large values there may be why the rest fall short, but not why they point the other way
		least = -leastReach
	}
	var poll voice.Poll
	var persons []uint64
	for _, v := range votes {
		objects := v.reach < least*v.elsewhere && v.elsewhere > leastReach
		poll.Add(v.person, objects)
		if objects {
			objectors, persons, objected = append(objectors, v.id), append(persons, voiceOn(owner, v.person)), objected+v.weight
		}
	}
	if !poll.Most() || 2*objected <= weight {
		return nil, 0, false
	}
	return objectors, voice.Count(persons...), 3*objected >= weight+owner.Weight
}

// partsOf has what an owner says of peers that exist, once for each.
func partsOf(owner Peer, peers int) []*pb.Measures_Part {
	return onceEach(owner.Measures.GetParts(), func(seat int) bool { return seat < peers })
}

func ofOthers(measured []*pb.Measures_Slice, own, peers int) []*pb.Measures_Slice {
	return onceEach(measured, func(seat int) bool { return seat < peers && seat != own })
}

func onceEach[T interface{ GetSeat() uint32 }](list []T, exists func(seat int) bool) []T {
	var named vector.Set
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool {
		seat := int(item.GetSeat())
		if !exists(seat) || named.Has(seat) {
			return true
		}
		named.Add(seat)
		return false
	})
}
