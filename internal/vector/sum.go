package vector

import "github.com/commonweal/swarmweave/internal/vector/quantize"

// sumBlockValues is the length of the blocks of a Sum.
const sumBlockValues = 1024

// Sum lets a trainer check, in any language and at the speed of memory, that it has read a result as the peer did.
// It adds the values as integers, each times an odd number for its block, as docs/local-api.md says. Data are those from
// a first value on, and the sums of a vector's pieces add up to its own.
func Sum(data []byte, first int) (sum uint64) {
	for len(data) >= ValueBytes {
		values := min(len(data)/ValueBytes, sumBlockValues-first%sumBlockValues)
		sum += quantize.SumBits(quantize.FloatsOf(data[:values*ValueBytes])) * uint64(2*(first/sumBlockValues)+1)
		data, first = data[values*ValueBytes:], first+values
	}
	return sum
}
