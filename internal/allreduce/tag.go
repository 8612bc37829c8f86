// Package allreduce is the averaging protocol. It does no I/O and reads no clock: events go in, actions come out.
//
// This package has the words that both sides share. Package member is a peer's side and package conductor
// the coordinator's. docs/protocol.md tells the story.
package allreduce

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// NoData is the hand-in of a member whose weight is 0.
const NoData = 1

// A Contribution is what one member adds to an average.
type Contribution struct {
	HandIn uint64
	Weight float64
}

// Known reports whether the member has been heard to hand in.
func (c Contribution) Known() bool { return c.HandIn != 0 }

// A Tag hashes a membership. Every mean and result carries one, so that chunks made from different
// members, hand-ins, weights or plans can never end up in one vector.
type Tag struct{ words []byte }

// NewTag starts the tag of a group or of a whole stage.
func NewTag(plan, step uint64, attempt uint32) *Tag {
	return (&Tag{words: make([]byte, 0, 128)}).add(plan, step, uint64(attempt))
}

// Member adds a member to a group's tag.
func (t *Tag) Member(id uint64, c Contribution) { t.add(id, c.HandIn, math.Float64bits(c.Weight)) }

// Group adds a group's tag to a stage's.
func (t *Tag) Group(tag uint64) { t.add(tag) }

// Sum returns the tag, which is never 0.
func (t *Tag) Sum() uint64 {
	hash := blake3.Sum256(t.words)
	return binary.LittleEndian.Uint64(hash[:]) | 1
}

func (t *Tag) add(words ...uint64) *Tag {
	for _, word := range words {
		t.words = binary.LittleEndian.AppendUint64(t.words, word)
	}
	return t
}

// MembershipTag is that of the hand-ins that a whole schedule names, in some attempt.
func (s *Schedule) MembershipTag(attempt uint32) uint64 {
	tag := NewTag(s.Plan, s.Step, attempt)
	for _, members := range s.Members {
		group := NewTag(s.Plan, s.Step, attempt)
		for _, i := range members {
			group.Member(s.Seats[i].Id, Contribution{s.Seats[i].HandIn, s.Seats[i].Weight})
		}
		if len(members) > 0 {
			tag.Group(group.Sum())
		}
	}
	return tag.Sum()
}

// Codings hashes the precisions of an attempt: the result's, and those of its members in order of seat.
// Without a target it is 0.
func Codings(resultBits quantize.Bits, members []Coding) uint64 {
	if resultBits == 0 {
		return 0
	}
	t := new(Tag).add(uint64(resultBits))
	for _, coding := range members {
		t.add(uint64(len(coding)))
		for _, r := range coding {
			t.add(uint64(r.FromTurn), uint64(r.Bits))
		}
	}
	return t.Sum()
}

// CodedTag returns the tag of a whole result, given those of its membership and of its Codings.
func CodedTag(membership, codings uint64) uint64 {
	if codings == 0 {
		return membership
	}
	return new(Tag).add(membership, codings).Sum()
}

// tagCodings hashes the members' codings, as a whole and span by span.
func (s *Schedule) tagCodings() {
	var members []Coding
	var starts []float64
	for seat, coding := range s.Codings {
		if s.IsMember(seat) {
			members = append(members, coding)
			for _, r := range coding {
				starts = append(starts, r.From())
			}
		}
	}
	s.whole.Codings = Codings(s.Layout.Bits, members)
	slices.Sort(starts)
	for _, from := range slices.Compact(starts) {
		there := make([]Coding, len(members))
		for i, coding := range members {
			there[i] = Uniform(coding.At(from))
		}
		s.whole.Spans = append(s.whole.Spans, &pb.Schedule_Span{From: from, Codings: Codings(s.Layout.Bits, there)})
	}
}

// CodingsOf hashes the bits that go into one chunk's means and result. So a coding that changes in mid-round voids
// only the chunks that it changes. Without a target it is 0.
func (s *Schedule) CodingsOf(chunk int) uint64 {
	spans := s.whole.Spans
	if i := sort.Search(len(spans), func(i int) bool { return spans[i].GetFrom() > s.TurnOf(chunk) }); i > 0 {
		return spans[i-1].GetCodings()
	}
	return 0
}

// CodingsTag hashes the codings of the members, and the result's bits.
func (s *Schedule) CodingsTag() uint64 { return s.whole.Codings }
