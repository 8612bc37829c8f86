package quantize

// A Rotation seeds the dither of one vector. The errors of vectors with different rotations
// are independent, and so cancel in a mean: give each sender, in each step, one of its own.
type Rotation uint64

// NewRotation derives a rotation from the numbers that name a vector, such as its step and its sender.
func NewRotation(names ...uint64) (r Rotation) {
	for _, name := range names {
		r = Rotation(mix(uint64(r) + golden + name))
	}
	return r
}

// golden and mix are the increment and the output function of SplitMix64.
const golden uint64 = 0x9e3779b97f4a7c15

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}
