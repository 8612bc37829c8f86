// Package quantize codes vectors in a few bits a value, without bias and without state. docs/coding.md fixes every byte.
//
// Chunks are independent, so any can be coded at any time and at any rate, with the same outcome: see rate.go.
package quantize

import (
	"encoding/binary"
	"slices"

	"github.com/commonweal/swarmweave/internal/assert"
)

// BlockValues is the unit in which coded sizes are counted.
const BlockValues = 128

// MaxValue bounds the magnitudes that a member may hand in, so that no mean of means of them overflows.
const MaxValue = 0x1p90

// Bits is a precision, as the ledger stores it: a Rate, Lossless, or the whole bits of an earlier release's result.
// Its number has no order, so use IsFiner.
type Bits uint8

// Lossless is plain float32 values.
const Lossless = 32

// Valid reports whether b is a precision. Every other function of this package needs a valid one.
func (b Bits) Valid() bool { return b.isWhole() || b.CanEncode() }

// CanEncode is false of those that can only be decoded.
func (b Bits) CanEncode() bool { return b == Lossless || b.IsRate() }

func (b Bits) isWhole() bool { return b >= 1 && b <= mostWholeBits }

// IsFiner reports whether b loses less than another.
func (b Bits) IsFiner(other Bits) bool { return b.Nominal() > other.Nominal() }

// Coarsest is the least that a member may have sent in, if its round's result has b.
func (b Bits) Coarsest() Bits {
	if b.isWhole() {
		return 1
	}
	return MinRate
}

// Bytes is the size of so many values. A lossy coding pads the last block.
func (b Bits) Bytes(values int) int64 {
	if b == Lossless {
		return 4 * int64(values)
	}
	blocks := (values + BlockValues - 1) / BlockValues
	if !b.IsRate() {
		return int64(blocks) * int64(b.blockBytes())
	}
	sheets := (values + sheetValues - 1) / sheetValues
	return int64(min(blocks+spareBlocks, sheets*sheetValues/BlockValues))*int64(b.blockBytes()) + int64(sheets)*sheetBytes
}

// PerValue is the bits that travel for each value, heads included.
func (b Bits) PerValue() float64 { return float64(8*b.Bytes(sheetValues)) / sheetValues }

// Noise is the expected squared error of a coded vector over its squared norm. That is for normal values:
// where their size jumps every few dozen, it can be several times as much.
func (b Bits) Noise() float64 {
	if b == Lossless {
		return 0
	}
	if b.IsRate() {
		return rateNoises[b]
	}
	return wholeNoises[b]
}

func (b Bits) blockBytes() int {
	if b.IsRate() {
		return int(b - rateBase)
	}
	return scaleBytes + int(b)*planeBytes
}

// eachSheet yields the bytes of each, with room to work on it, and the index of its first value.
func (b Bits) eachSheet(coded []byte, do func(s *sheet, coded []byte, at int)) {
	s, at := newSheet(b), 0
	defer sheets.Put(s)
	for some := range slices.Chunk(coded, int(b.Bytes(sheetValues))) {
		do(s, some, at)
		at += sheetValues
	}
}

func sheetAt[T any](values []T, at int) []T { return values[at:min(len(values), at+sheetValues)] }

// A Coding says how a run of values is coded. In its methods, first is the index in the whole vector of the run's
// first value, and must be a multiple of BlockValues.
type Coding struct {
	Bits     Bits
	Rotation Rotation
	// Exact values lose nothing. At a rate they are coded as zeros, and follow the coded bytes as float32 values.
	Exact Span
}

// ExactBytes is the size of what follows the coding of so many values.
func (c Coding) ExactBytes(first, length int) int {
	if !c.Bits.IsRate() {
		return 0
	}
	return 4 * c.Exact.Within(first, length).Len()
}

// split parts the bytes of so many values into the coded and the exact. It reports false if they have another size.
func (c Coding) split(data []byte, first, length int) (coded, exact []byte, ok bool) {
	size := len(data) - c.ExactBytes(first, length)
	if !c.Bits.Valid() || int64(size) != c.Bits.Bytes(length) {
		return nil, nil, false
	}
	return data[:size], data[size:], true
}

// Plain loses nothing.
var Plain = Coding{Bits: Lossless}

// Encode appends the coded values to b. A chunk with a NaN, an infinity or a vast value is coded as NaNs.
func (c Coding) Encode(b []byte, values []float32, first int) []byte {
	assert.That(c.Bits.CanEncode(), "whole bits are only decoded")
	start, size := len(b), int(c.Bits.Bytes(len(values)))
	b = slices.Grow(b, size)[:start+size]
	coded := b[start:]
	if c.Bits == Lossless {
		putFloats(coded, values)
		return b
	}
	c.Bits.eachSheet(coded, func(s *sheet, coded []byte, at int) {
		some := sheetAt(values, at)
		if len(c.Exact.Of(some, first+at)) > 0 {
			some = append(s.values[:0], some...)
			clear(c.Exact.Of(some, first+at))
		}
		s.encode(coded, some, c.Bits, c.Rotation.key(first+at))
	})
	return Plain.Encode(b, c.Exact.Of(values, first), 0)
}

// Decode fills values. It reports false, and leaves them alone, if data is not the size of so many.
func (c Coding) Decode(values []float32, data []byte, first int) bool {
	coded, exact, ok := c.split(data, first, len(values))
	switch {
	case !ok:
	case c.Bits == Lossless:
		getFloats(values, coded)
	case c.Bits.IsRate():
		c.Bits.eachSheet(coded, func(s *sheet, coded []byte, at int) { s.decode(sheetAt(values, at), coded) })
		getFloats(c.Exact.Of(values, first), exact)
	default:
		c.decodeBlocks(values, coded, first)
	}
	return ok
}

// IsFinite reports whether data is sure to decode to so many finite values. It is much quicker than decoding them.
func (c Coding) IsFinite(data []byte, first, length int) bool {
	coded, exact, sound := c.split(data, first, length)
	if !sound || c.Bits == Lossless {
		return sound && isFinitePlain(coded)
	}
	sound = c.Bits.IsRate() && isFinitePlain(exact)
	c.Bits.eachSheet(coded, func(s *sheet, coded []byte, _ int) { sound = sound && s.read(coded) })
	return sound
}

// isFinitePlain takes little-endian float32 values.
func isFinitePlain(plain []byte) bool {
	const exponent = 0xff << 23
	var carried uint32 // only the largest exponent carries into the sign
	for ; len(plain) >= 4; plain = plain[4:] {
		carried |= binary.LittleEndian.Uint32(plain)&exponent + 1<<23
	}
	return carried>>31 == 0
}
