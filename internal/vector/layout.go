// Package vector cuts vectors into chunks, measures them and hashes them.
// A trainer's vector is little-endian float32 values; docs/local-api.md fixes the arithmetic.
package vector

import (
	"runtime"
	"sort"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// ChunkValues is the length of a chunk of float32 values: one TLS record, and 13 ms of the slowest uplink.
const ChunkValues = 4096

// ValueBytes is the size of a float32.
const ValueBytes = 4

// A Layout says how a vector is cut into chunks. Its sizes and offsets are those of the coded vector.
type Layout struct {
	Values      int
	ChunkValues int
	// Bits is 0 in a run without a target: see Quantized.
	Bits quantize.Bits
	// Exact are the values that no coding touches, and no norm counts. At a rate, they lengthen their chunks.
	Exact quantize.Span
}

// LayoutOfBytes lays out a file of which only the size, the bits and the exact values are known. Bits must be valid, or 0.
// The chunks are those in which it was made, though the last may count more values than it had.
func LayoutOfBytes(sizeBytes int64, chunkValues int, bits quantize.Bits, exact quantize.Span) Layout {
	layout := Layout{Values: int((sizeBytes + ValueBytes - 1) / ValueBytes), ChunkValues: chunkValues}
	if bits.IsRate() {
		layout.Exact, sizeBytes = exact, max(0, sizeBytes-ValueBytes*int64(exact.Len()))
	}
	if bits != 0 {
		layout = layout.Quantized(bits)
		chunkBytes := bits.Bytes(layout.ChunkValues)
		last := sort.Search(layout.ChunkValues, func(values int) bool { return bits.Bytes(values+1) > sizeBytes%chunkBytes })
		layout.Values = int(sizeBytes/chunkBytes)*layout.ChunkValues + last
	}
	return layout
}

// Quantized lays out a trainer's vector for a run with a target. A chunk has the same values at every precision, and
// four times as many as usual, so that even one of signs alone is worth its frame.
func (l Layout) Quantized(bits quantize.Bits) Layout {
	blocks := (4*l.ChunkValues + quantize.BlockValues - 1) / quantize.BlockValues
	return Layout{Values: l.Values, ChunkValues: blocks * quantize.BlockValues, Bits: bits, Exact: l.Exact}
}

// In lays out the same quantized chunks at another precision.
func (l Layout) In(bits quantize.Bits) Layout {
	l.Bits = bits
	return l
}

// IsPlain reports whether the bytes are float32 values, as a trainer reads them.
func (l Layout) IsPlain() bool { return l.Bits == 0 || l.Bits == quantize.Lossless }

// bytes is the size of so many values, from the first of a chunk on.
func (l Layout) bytes(first, values int) int64 {
	if l.Bits == 0 {
		return int64(values) * ValueBytes
	}
	exactBytes := quantize.Coding{Bits: l.Bits, Exact: l.Exact}.ExactBytes(first, values)
	return int64(values/l.ChunkValues)*l.Bits.Bytes(l.ChunkValues) + l.Bits.Bytes(values%l.ChunkValues) + int64(exactBytes)
}

// Plain lays out the same chunks as a trainer has them.
func (l Layout) Plain() Layout { return Layout{Values: l.Values, ChunkValues: l.ChunkValues} }

// Alignment divides the places at which a trainer's tensors begin. A coded run's recipes and results are stored
// with their tensors on whole blocks.
func (l Layout) Alignment() int {
	if l.Bits == 0 {
		return 1
	}
	return quantize.BlockValues
}

// Chunks is the number of chunks. Only the last may be short.
func (l Layout) Chunks() int { return (l.Values + l.ChunkValues - 1) / l.ChunkValues }

// Bytes is the size of the whole vector.
func (l Layout) Bytes() int64 { return l.bytes(0, l.Values) }

// Start is the index of a chunk's first value, or the vector's length for the chunk past the end.
func (l Layout) Start(chunk int) int { return min(chunk*l.ChunkValues, l.Values) }

// Offset is the position of a chunk's first byte.
func (l Layout) Offset(chunk int) int64 { return l.bytes(0, l.Start(chunk)) }

// ChunkAt returns the chunk that has the byte at an offset.
func (l Layout) ChunkAt(offset int64) int {
	return sort.Search(l.Chunks(), func(chunk int) bool { return l.Offset(chunk+1) > offset })
}

// Length is the number of values in a chunk.
func (l Layout) Length(chunk int) int { return l.Start(chunk+1) - l.Start(chunk) }

// Size is the number of bytes in a chunk.
func (l Layout) Size(chunk int) int { return int(l.bytes(l.Start(chunk), l.Length(chunk))) }

// UsualSize is that of a whole chunk with an even share of the exact values, for estimates that count in chunks.
func (l Layout) UsualSize() int {
	without := l
	without.Exact = quantize.Span{}
	return without.Size(0) + int(l.Bytes()-without.Bytes())/max(1, l.Chunks())
}

// workers is how many cores a pass over the vector should take. It leaves one for the frames that come and go meanwhile.
func (l Layout) workers() int {
	most := 16
	if l.IsPlain() {
		most = 4 // it is mostly copying, for which more cores gained nothing
	}
	return max(1, min(runtime.GOMAXPROCS(0)-1, most, 1+l.Chunks()/256))
}
