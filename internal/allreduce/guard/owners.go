package guard

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Whatever its weight, a member's values are expected to reach along the true mean by just its length. If most members find that
// an owner's results fall far short of that, others compute the same slices again. Only if that changes the result is it held
// against the owner, so no word of the members can frame one. Chunks that have changed hands are computed again too, but held
// against nobody: their new owner may only have passed on what it was sent.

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

// A Verdict is on a result that is ready to commit. With none of its fields set, it may.
type Verdict struct {
	// Limits are on members whose norms are not what they said.
	Limits []Limit
	// Accused is an owner whose slices others are to compute again, or nil.
	Accused *int
	Abort   string
}

// Review takes a result's digest, and the seats that own some chunk. An owner is accused only if others can take its slices.
func (s *Step) Review(peers []Peer, digest vector.Digest, ownersOf func(chunk int) []int, canReplace func(seat int) bool) Verdict {
	seen := partNorms(peers)
	if limits := s.refute(peers, seen, func(n seenNorm) float64 { return n.all - n.largest }); limits != nil {
		return Verdict{Limits: limits}
	}
	suspects := objectedTo(peers, (*pb.Measures).GetSlices)
	norm, largestChunk := resultNorm(peers)
	isTooLarge := norm > slack*s.meanNorm(peers)+leastNorm
	if isTooLarge {
		suspects = append(ownersOf(largestChunk), suspects...)
	}
	isRepeated := slices.ContainsFunc(s.accused, func(a accusation) bool { return a.digest == digest })
	if i := slices.IndexFunc(suspects, canReplace); i >= 0 && !isRepeated {
		s.accused = append(s.accused, accusation{suspects[i], digest})
		return Verdict{Accused: &suspects[i]}
	}
	if !isTooLarge {
		return s.reviewMoved(peers, digest, func(seat int) bool { return !isRepeated && canReplace(seat) })
	}
	s.isHearsay = !isRepeated
	limits := s.refute(peers, seen, func(n seenNorm) float64 { return n.all }) // the result bears one owner's word out
	if limits != nil || norm <= slack*s.meanNorm(peers) {
		s.accused = slices.DeleteFunc(s.accused, func(a accusation) bool { return a.digest == digest })
		return Verdict{Limits: limits}
	}
	return Verdict{Abort: fmt.Sprintf("the average is larger than its members' gradients can make it, most of all in a slice of %s: "+
		"that peer or a member is broken or hostile, so consider `swarmweave revoke`", NamesOf(peers, ownersOf(largestChunk)))}
}

// reviewMoved is for a result that has passed in all other chunks.
func (s *Step) reviewMoved(peers []Peer, digest vector.Digest, canReplace func(seat int) bool) Verdict {
	owners := objectedTo(peers, (*pb.Measures).GetMovedSlices)
	i := slices.IndexFunc(owners, canReplace)
	if i < 0 || slices.Contains(s.doubted, digest) {
		return Verdict{}
	}
	s.doubted = append(s.doubted, digest)
	return Verdict{Accused: &owners[i]}
}

// NamesOf is for a message.
func NamesOf(peers []Peer, seats []int) string {
	names := make([]string, len(seats))
	for i, seat := range seats {
		names[i] = peers[seat].Name
	}
	return fmt.Sprintf("%q", names)
}

// A seenNorm is the sum of the squares that owners have seen of a member, and the most that any one other has.
type seenNorm struct{ all, largest float64 }

func partNorms(peers []Peer) []seenNorm {
	seen := make([]seenNorm, len(peers))
	for owner, p := range peers {
		for _, part := range partsOf(p, len(peers)) {
			n, squares := &seen[part.Seat], float64(part.Norm)*float64(part.Norm)
			if n.all += squares; int(part.Seat) != owner {
				n.largest = max(n.largest, squares)
			}
		}
	}
	return seen
}

// refute puts the owners' word in place of a member's own, where that is far less, and weighs them all again.
func (s *Step) refute(peers []Peer, seen []seenNorm, believed func(seenNorm) float64) []Limit {
	for seat, p := range peers {
		if p.contributes() && math.Sqrt(believed(seen[seat])) > slack*max(p.Norm, s.norms[seat], leastNorm) {
			s.norms[seat] = math.Sqrt(believed(seen[seat]))
		}
	}
	return s.Weigh(peers)
}

// meanNorm bounds that of any true average.
func (s *Step) meanNorm(peers []Peer) (mean float64) {
	total := 0.0
	for seat, p := range peers {
		if p.contributes() {
			total += p.counted()
			mean += (max(p.Norm, s.norms[seat]) - mean) * (p.counted() / total)
		}
	}
	return mean
}

// resultNorm is what the middle one of its holders has measured.
func resultNorm(peers []Peer) (norm float64, largestChunk int) {
	var squares, chunks []float64
	for _, p := range peers {
		if p.IsMember && p.Norms.GetResultSquares() > 0 {
			squares, chunks = append(squares, p.Norms.ResultSquares), append(chunks, float64(p.Norms.LargestChunk))
		}
	}
	return math.Sqrt(lowerMedian(squares)), int(median(chunks))
}

// A vote is one member's reach in an owner's slices, and its usual one in the others'.
type vote struct{ weight, reach, elsewhere float64 }

// objectedTo lists the owners to whom most members object in one kind of slice, the worst first.
func objectedTo(peers []Peer, kind func(*pb.Measures) []*pb.Measures_Slice) (owners []int) {
	votes, reaches := make([][]vote, len(peers)), make([][]float64, len(peers))
	for seat, p := range peers {
		if !p.contributes() || p.Ceiling > 0 {
			continue
		}
		var all []float64
		for _, slice := range ofOthers(p.Measures.GetSlices(), seat, len(peers)) {
			all = append(all, float64(slice.Reach))
		}
		elsewhere := min(median(all), 1) // one far larger gradient, or its own sign, may shorten its reach whoever owns
		if len(all) <= 1 {
			elsewhere = loneReach
		}
		for _, slice := range ofOthers(kind(p.Measures), seat, len(peers)) {
			reach := float64(slice.Reach)
			votes[slice.Seat], reaches[slice.Seat] = append(votes[slice.Seat], vote{p.Weight, reach, elsewhere}), append(reaches[slice.Seat], reach)
		}
	}
	for seat, p := range peers {
		if isObjectedTo(votes[seat], p.counted()) {
			owners = append(owners, seat)
		}
	}
	slices.SortStableFunc(owners, func(a, b int) int { return cmp.Compare(median(reaches[a]), median(reaches[b])) })
	return owners
}

// isObjectedTo takes most of the votes, by number and by weight.
func isObjectedTo(votes []vote, ownersWeight float64) bool {
	var weight, reach, objectors, objected float64
	for _, v := range votes {
		weight, reach = weight+v.weight, reach+v.weight*v.reach
	}
	least := leastReach
	if 2*reach > weight { // one member's large values there may be why the rest fall short, but not why they point the other way
		least = -leastReach
	}
	for _, v := range votes {
		if v.reach < least*v.elsewhere && v.elsewhere > leastReach {
			objectors, objected = objectors+1, objected+v.weight
		}
	}
	isMost := objectors >= 2 && 2*objectors > float64(len(votes)) && 2*objected > weight
	return isMost && 3*objected >= weight+ownersWeight // a heavy owner's own part may rightly prevail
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
