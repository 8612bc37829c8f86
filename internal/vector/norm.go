package vector

import (
	"encoding/binary"
	"math"
)

// Squares sums the squares of a chunk's values, from which a vector's norm follows. It is finite only if they all are.
func Squares(chunk []byte) float64 {
	square := func(b []byte) float64 {
		value := float64(math.Float32frombits(binary.LittleEndian.Uint32(b)))
		return value * value
	}
	var w, x, y, z float64 // four sums, so that no addition waits for the last
	for ; len(chunk) >= 4*ValueBytes; chunk = chunk[4*ValueBytes:] {
		w, x, y, z = w+square(chunk), x+square(chunk[4:]), y+square(chunk[8:]), z+square(chunk[12:])
	}
	for ; len(chunk) >= ValueBytes; chunk = chunk[ValueBytes:] {
		w += square(chunk)
	}
	return w + x + y + z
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
