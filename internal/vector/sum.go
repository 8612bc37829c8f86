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

// A Summer takes the Sum of the bytes that are written to it, as if zeros filled the last value up.
type Summer struct {
	sum    uint64
	values int
	rest   []byte
}

func (s *Summer) Write(data []byte) (int, error) {
	s.rest = append(s.rest, data...)
	whole := len(s.rest) / ValueBytes
	s.sum, s.values = s.sum+Sum(s.rest, s.values), s.values+whole
	s.rest = s.rest[:copy(s.rest, s.rest[whole*ValueBytes:])]
	return len(data), nil
}

// Sum is that of all the bytes so far.
func (s *Summer) Sum() uint64 {
	last := make([]byte, ValueBytes)
	copy(last, s.rest)
	return s.sum + Sum(last, s.values)
}
