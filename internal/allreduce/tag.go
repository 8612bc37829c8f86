// Package allreduce is the averaging protocol. It does no I/O and reads no clock: events go in, actions come out.
//
// This package has the words that both sides share. Package member is a peer's side and package conductor
// the coordinator's. docs/protocol.md tells the story.
package allreduce

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/blake3"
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
