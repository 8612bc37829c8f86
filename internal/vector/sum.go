package vector

import "encoding/binary"

// sumBlockValues is the length of the blocks of a Sum.
const sumBlockValues = 1024

// Sum lets a trainer check, in any language and at the speed of memory, that it has read a result as the peer did.
// It adds the values as integers, each times an odd number for its block, as docs/local-api.md says. Data are those from
// a first value on, and the sums of a vector's pieces add up to its own.
func Sum(data []byte, first int) (sum uint64) {
	for len(data) >= ValueBytes {
		values := min(len(data)/ValueBytes, sumBlockValues-first%sumBlockValues)
		sum += sumOfWords(data[:values*ValueBytes]) * uint64(2*(first/sumBlockValues)+1)
		data, first = data[values*ValueBytes:], first+values
	}
	return sum
}

// sumOfWords adds two at a time, and then moves the high ones' sum down.
func sumOfWords(b []byte) uint64 {
	var pairs, highs uint64
	for ; len(b) >= 32; b = b[32:] {
		little := binary.LittleEndian
		w, x, y, z := little.Uint64(b), little.Uint64(b[8:]), little.Uint64(b[16:]), little.Uint64(b[24:])
		pairs, highs = pairs+(w+x+y+z), highs+(w>>32+x>>32+y>>32+z>>32)
	}
	for ; len(b) >= ValueBytes; b = b[ValueBytes:] {
		pairs += uint64(binary.LittleEndian.Uint32(b))
	}
	return pairs - highs<<32 + highs
}
