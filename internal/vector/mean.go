package vector

import (
	"encoding/binary"
	"math"
	"slices"
)

// MaxWeight keeps every weighted sum far from overflow.
const MaxWeight = 1e15

// ValidWeight reports whether a contribution may have this weight.
func ValidWeight(weight float64) bool { return weight >= 0 && weight <= MaxWeight }

// A Mean accumulates the weighted mean of one chunk. Its bits depend only on the order of the calls to Add.
type Mean struct {
	sums  []float64
	total float64
}

// Reset starts a chunk of the given size.
func (m *Mean) Reset(sizeBytes int) {
	values := sizeBytes / ValueBytes
	m.sums = slices.Grow(m.sums[:0], values)[:values]
	clear(m.sums)
	m.total = 0
}

// Add counts one contribution.
func (m *Mean) Add(chunk []byte, weight float64) {
	sums := m.sums
	m.total += weight
	for i := range sums {
		value := math.Float32frombits(binary.LittleEndian.Uint32(chunk[i*ValueBytes : i*ValueBytes+ValueBytes]))
		// The conversion forbids a fused multiply-add, which would round differently on some processors.
		sums[i] += float64(weight * float64(value))
	}
}

// Append adds the mean to b. Some weight must have been added.
func (m *Mean) Append(b []byte) []byte {
	for _, sum := range m.sums {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(float32(sum/m.total)))
	}
	return b
}
