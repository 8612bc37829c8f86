package vector

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A Set holds chunk numbers. The zero value is empty.
type Set []uint64

// Has reports whether the chunk is in the set.
func (s Set) Has(chunk int) bool { return s.word(chunk/64)>>(chunk%64)&1 == 1 }

// Add puts the chunk in the set.
func (s *Set) Add(chunk int) {
	s.grow(chunk/64 + 1)
	(*s)[chunk/64] |= 1 << (chunk % 64)
}

// AddRange puts the chunks [from, to) in the set.
func (s *Set) AddRange(from, to int) {
	for from < to {
		count := min(to-from, 64-from%64)
		s.grow(from/64 + 1)
		(*s)[from/64] |= (1<<count - 1) << (from % 64)
		from += count
	}
}

// Remove takes the chunk out of the set.
func (s Set) Remove(chunk int) {
	if s.Has(chunk) {
		s[chunk/64] &^= 1 << (chunk % 64)
	}
}

// AddAll puts every chunk of other in the set.
func (s *Set) AddAll(other Set) {
	s.grow(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

// RemoveAll takes every chunk of other out of the set.
func (s Set) RemoveAll(other Set) {
	for i := range s {
		s[i] &^= other.word(i)
	}
}

// All yields the chunks in order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// CountWithout counts the chunks that are in none of the others.
func (s Set) CountWithout(others ...Set) int {
	count := 0
	for i, word := range s {
		for _, other := range others {
			word &^= other.word(i)
		}
		count += bits.OnesCount64(word)
	}
	return count
}

// IsWithin reports whether each chunk is in one of the others.
func (s Set) IsWithin(others ...Set) bool {
	for i, word := range s {
		for _, other := range others {
			word &^= other.word(i)
		}
		if word != 0 {
			return false
		}
	}
	return true
}

// Intersect returns the chunks that are in both sets.
func (s Set) Intersect(other Set) Set {
	both := make(Set, min(len(s), len(other)))
	for i := range both {
		both[i] = s[i] & other[i]
	}
	return both
}

// Bytes is about the size of the set's encoding.
func (s Set) Bytes() int { return 8 * len(s) }

// Append adds the set's encoding to b.
func (s Set) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	for _, word := range s {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

// ParseSet decodes a set from the front of b and returns the rest.
func ParseSet(b []byte) (s Set, rest []byte, ok bool) {
	words, n := binary.Uvarint(b)
	if n <= 0 || words > uint64(len(b)-n)/8 {
		return nil, nil, false
	}
	s, b = make(Set, words), b[n:]
	for i := range s {
		s[i], b = binary.LittleEndian.Uint64(b), b[8:]
	}
	return s, b, true
}

func (s Set) word(i int) uint64 {
	if i < len(s) {
		return s[i]
	}
	return 0
}

func (s *Set) grow(words int) {
	if words > len(*s) {
		*s = append(*s, make(Set, words-len(*s))...)
	}
}
