package vector

import (
	"encoding/binary"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Squares sums the squares of a chunk's values, from which a vector's norm follows. They are its values from first on.
// The exact ones do not count, but the sum is finite only if they all are.
func Squares(chunk []byte, first int, exact quantize.Span) float64 {
	return exact.SquaresOutside(quantize.FloatsOf(chunk), first)
}

// FirstNonFinite returns the index of the chunk's first NaN or infinity, or -1.
func FirstNonFinite(chunk []byte) int {
	const exponent = 0x7f800000
	for i := 0; i+ValueBytes <= len(chunk); i += ValueBytes {
		if binary.LittleEndian.Uint32(chunk[i:i+ValueBytes])&exponent == exponent {
			return i / ValueBytes
		}
	}
	return -1
}
