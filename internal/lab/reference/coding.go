// Package reference is the judges' own arithmetic for rounds with a target. It follows docs/coding.md and
// docs/protocol.md, and shares no code with the product.
package reference

// Lossless is the bits of a float32.
const Lossless = 32

// A Coding is the bits of each value, and the rotation.
type Coding struct {
	Bits     int
	Rotation uint64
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
	c.applyRate(values, first, coded)
}
