//go:build !amd64

package quantize

const useAVX2 = false

// The compiler removes every call to these.
var (
	largestBitsAVX2 func(values *floats) uint32
	addWeightedAVX2 func(sums *float64, values *float32, count int, weight float64)

	sumGroupsAVX2    func(sums, values *float32, groups int)
	roundSmallAVX2   func(tokens *byte, values *float32, count int, inverse float32, seed uint32, large byte)
	restoreSmallAVX2 func(tokens *byte, values *float32, count int, step float32, seed uint32)
	addSquaresAVX2   func(sums *[16]float64, values *float32, count int)
	encodeTokensBMI2 func(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[tokenKinds]encoding) int
	decodeTokensBMI2 func(states *[lanes]uint64, words *[mostWords]uint32, tokens *byte, count int, table *[slots]decoding)
	divideAVX2       func(values *float32, sums *float64, count int, total float64)
	carriesAVX2      func(sums *float64, count int) int
	countUpAVX2      func(table *decoding, count int, first decoding)
	sumBitsAVX2      func(values *float32, count int) uint64
)
