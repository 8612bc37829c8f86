// Package probation keeps a key that has spoilt a pipeline's step from spoiling the next ones.
package probation

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Steps is the shortest probation. A replica that was outvoted would spoil a step each time that it went astray again. So it
	// gets no microbatches until it has shown the right weights twice: as it has loaded them, and as it has updated them.
	Steps = 2
	// That doubles with each step that it has spoilt before, up to this. So many sound steps at work undo one doubling.
	longest = 1024
	// A receipt names so many keys at most.
	mostNamed = 16
)

// A Conduct belongs to a key. It outlasts the peer's lives, its place in the plan, and the leader.
type Conduct struct {
	Left     int // steps of probation
	Sentence int // its length after the last step that the key spoilt, or 0
	soundFor int // steps at work, since the sentence last changed
}

// A Showing is what a key has done in one step.
type Showing uint8

const (
	Nothing Showing = iota
	Sound
	// Astray is with the wrong weights, and at no cost to others.
	Astray
	Spoilt
)

// After is the conduct once a step is over.
func (c Conduct) After(showing Showing) Conduct {
	switch {
	case showing == Nothing:
	case showing == Spoilt:
		sentence := min(max(2*c.Sentence, Steps), longest)
		return Conduct{Left: sentence, Sentence: sentence}
	case showing == Astray:
		c.Left = max(c.Sentence, Steps)
	case c.Left > 0:
		c.Left--
	case c.Sentence > 0:
		c.soundFor++
		if c.soundFor == longest {
			c.Sentence, c.soundFor = c.Sentence/2, 0
		}
	}
	return c
}

// Message is the conduct as a receipt has it.
func (c Conduct) Message(id uint64) *pb.Conduct {
	return &pb.Conduct{Id: id, Probation: uint32(c.Left), Sentence: uint32(c.Sentence), SoundFor: uint32(c.soundFor)}
}

// Worst keeps those that a receipt has room for.
func Worst(all []*pb.Conduct) []*pb.Conduct {
	slices.SortStableFunc(all, func(a, b *pb.Conduct) int { return cmp.Compare(b.Sentence, a.Sentence) })
	return all[:min(len(all), mostNamed)]
}

// Inherit returns, by ID, the conducts that some receipts pass on.
func Inherit(last []*pb.Receipt) map[uint64]Conduct {
	conducts := map[uint64]Conduct{}
	for _, receipt := range last {
		for _, c := range receipt.GetConducts() {
			conducts[c.Id] = Conduct{Left: int(c.Probation), Sentence: int(c.Sentence), soundFor: int(c.SoundFor)}
		}
	}
	return conducts
}
