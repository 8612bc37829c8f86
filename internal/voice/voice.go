// Package voice takes majorities and medians in which a person has one voice, however many keys they have. It is pure.
//
// A person is the ID of a personal invite. A key that joined with a shared invite has the person 0, and a voice of its own.
// A person's voice is divided evenly among those of their keys that speak, so where all keys are one person's, the keys decide.
package voice

import (
	"cmp"
	"slices"
)

// Shares takes each key's person, and returns each key's part of a voice. Only the parts of one call can be compared.
func Shares(persons []uint64) []int64 {
	keys, shares := keysOf(persons), make([]int64, len(persons))
	whole := wholeFor(keys)
	for i, person := range persons {
		shares[i] = whole / max(1, keys[person])
	}
	return shares
}

// wholeFor is a voice that each person's number of keys divides, so that ties are exact. That is too large only for
// many persons with many keys each, and the parts are then rounded.
func wholeFor(keys map[uint64]int64) int64 {
	const largest = 1 << 44 // the sum of all voices must fit, twice
	whole := int64(1)
	for _, count := range keys {
		factor := count / gcd(whole, count)
		if whole > largest/factor {
			return largest
		}
		whole *= factor
	}
	return whole
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func keysOf(persons []uint64) map[uint64]int64 {
	keys := map[uint64]int64{}
	for _, person := range persons {
		if person != 0 {
			keys[person]++
		}
	}
	return keys
}

// Count is how many voices some keys have.
func Count(persons ...uint64) int {
	voices := len(persons)
	for _, keys := range keysOf(persons) {
		voices -= int(keys) - 1
	}
	return voices
}

// A Poll has some keys' yes or no. The zero value has none.
type Poll struct {
	persons []uint64
	ayes    []bool
}

// Add takes one key's answer.
func (p *Poll) Add(person uint64, aye bool) {
	p.persons, p.ayes = append(p.persons, person), append(p.ayes, aye)
}

// Most reports whether more than half of the voices say yes.
func (p Poll) Most() bool { return p.lead() > 0 }

// Half reports whether half of them do, or more.
func (p Poll) Half() bool { return p.lead() >= 0 }

func (p Poll) lead() (lead int64) {
	for i, share := range Shares(p.persons) {
		lead += signed(share, p.ayes[i])
	}
	return lead
}

// IsQuorum reports whether half of the persons say yes, each with half of their keys. A person who has lost one machine of ten
// still has a whole voice in that. If some keys are a quorum, they share one with any others whose absence leaves no quorum.
func (p Poll) IsQuorum() bool {
	var lead int64
	own := map[uint64]int64{}
	for i, person := range p.persons {
		if person == 0 {
			lead += signed(1, p.ayes[i])
		} else {
			own[person] += signed(1, p.ayes[i])
		}
	}
	for _, ownLead := range own {
		lead += signed(1, ownLead >= 0)
	}
	return lead >= 0
}

func signed(share int64, aye bool) int64 {
	if aye {
		return share
	}
	return -share
}

// Words are the figures that some keys have given. The zero value has none.
type Words struct {
	persons []uint64
	values  []float64
}

// Add takes one key's figure.
func (w *Words) Add(person uint64, value float64) {
	w.persons, w.values = append(w.persons, person), append(w.values, value)
}

// BreakTie adds a figure that is nobody's, such as the last step's, as one more of the Voices.
func (w *Words) BreakTie(value float64) {
	if Count(w.persons...) == 1 {
		w.persons = make([]uint64, len(w.values))
	}
	w.Add(0, value)
}

// BreakTieByKeys lets each key speak for itself, if two persons have all.
func (w *Words) BreakTieByKeys() {
	if Count(w.persons...) == 2 {
		w.persons = make([]uint64, len(w.values))
	}
}

// Voices is how many there are to check each other. If one person has all the keys, nobody else is judged, and each key is one.
func (w Words) Voices() int {
	if voices := Count(w.persons...); voices != 1 {
		return voices
	}
	return len(w.values)
}

// Lower is the median, and in a tie the lower one. Of nothing it is 0.
func (w Words) Lower() float64 { return w.passing(0) }

// Upper is likewise the upper one.
func (w Words) Upper() float64 { return w.passing(1) }

// passing is the least figure with which the voices so far lead the rest by so much.
func (w Words) passing(needed int64) float64 {
	shares, order := Shares(w.persons), make([]int, len(w.values))
	var lead int64
	for i, share := range shares {
		order[i], lead = i, lead-share
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(w.values[a], w.values[b]) })
	for _, i := range order {
		lead += 2 * shares[i]
		if lead >= needed {
			return w.values[i]
		}
	}
	return 0
}
