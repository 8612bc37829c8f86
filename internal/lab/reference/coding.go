// Package reference is the judges' own arithmetic for rounds with a target. It follows docs/coding.md and
// docs/protocol.md, and shares no code with the product.
package reference

import "slices"

// Lossless is the bits of a float32.
const Lossless = 32

// A Span is the values from one index up to, but without, another.
type Span struct{ From, To int }

func (s Span) has(index int) bool { return s.From <= index && index < s.To }

// A Coding is the bits of each value, the rotation, and the values that are exact.
type Coding struct {
	Bits     int
	Rotation uint64
	Exact    Span
}

const golden = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Rotation is that which some numbers name.
func Rotation(names ...uint64) (r uint64) {
	for _, name := range names {
		r = mix(r + golden + name)
	}
	return r
}

// Apply replaces values by what is left of them after coding and decoding. They are those of a vector from first on,
// and unless they are lossless are one chunk. Unless coded is nil, the bytes that travel are appended to it.
func (c Coding) Apply(values []float32, first int, coded *[]byte) {
	if c.Bits == Lossless {
		if coded != nil {
			*coded = appendFloats(*coded, values)
		}
		return
	}
	from, to := min(len(values), max(0, c.Exact.From-first)), min(len(values), max(0, c.Exact.To-first))
	exact := slices.Clone(values[from:to])
	clear(values[from:to])
	c.applyRate(values, first, coded)
	if copy(values[from:], exact); coded != nil {
		*coded = appendFloats(*coded, exact)
	}
}
