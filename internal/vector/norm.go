package vector

import (
	"encoding/binary"
	"math"
)

// A Squarer sums the squares of chunks' values, from which their vector's norm follows.
type Squarer struct {
	Codec  Codec
	values []float32
}

// Sum is NaN or infinite if any value is.
func (s *Squarer) Sum(chunk []byte) float64 {
	square := func(b []byte) float64 {
		value := float64(math.Float32frombits(binary.LittleEndian.Uint32(b)))
		return value * value
	}
	var a, b, c, d float64 // four sums, so that no addition waits for the last
	for ; s.Codec == Float32 && len(chunk) >= 4*ValueBytes; chunk = chunk[4*ValueBytes:] {
		a, b, c, d = a+square(chunk), b+square(chunk[4:]), c+square(chunk[8:]), d+square(chunk[12:])
	}
	s.values = s.Codec.Decode(s.values, chunk)
	for _, value := range s.values {
		a += float64(value) * float64(value)
	}
	return a + b + c + d
}
