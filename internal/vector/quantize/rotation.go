package quantize

import (
	"encoding/binary"
	"math"
)

// A Rotation seeds the random signs of every block of one vector. The errors of vectors with different rotations
// are independent, and so cancel in a mean: give each sender, in each step, one of its own.
type Rotation uint64

// NewRotation derives a rotation from the numbers that name a vector, such as its step and its sender.
func NewRotation(names ...uint64) (r Rotation) {
	for _, name := range names {
		r = Rotation(mix(uint64(r) + golden + name))
	}
	return r
}

// A mask has a bit for each value of a block.
type mask = [planeBytes]byte

// flips says which values are negated before the first Hadamard transform, and which before the second.
// One transform would not do: the largest value of a block would decide every sign, and the others would be lost.
type flips [2]mask

// draw sets f to the flips of the block that starts at the given value.
func (r Rotation) draw(f *flips, first int) {
	state := uint64(r) + golden*uint64(4*(first/BlockValues))
	for word := range 4 {
		state += golden
		binary.LittleEndian.PutUint64(f[word/2][word%2*8:], mix(state))
	}
}

var noFlips mask

// Signs and Hadamard transforms alone would put one large value's images on a lattice. The small ones would then decide
// the signs of those at zero, and come out too large. So between the transforms, each value of the first half is turned
// with its partner in the second, by an angle of its own.
type angles struct{ cos, sin [BlockValues / 2]int32 }

const angleBits = 24

var forth, back = anglesOf(1), anglesOf(-1)

func anglesOf(direction int32) *angles {
	var a angles
	for i := range a.cos {
		cos := mix(uint64(i+1)) >> (64 - angleBits)
		a.cos[i], a.sin[i] = int32(cos), direction*int32(math.Sqrt(float64(1<<(2*angleBits)-cos*cos)))
	}
	return &a
}

// golden and mix are the increment and the output function of SplitMix64.
const golden uint64 = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
