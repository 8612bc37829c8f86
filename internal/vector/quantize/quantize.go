// Package quantize codes vectors in a few bits a value, without bias and without state. docs/coding.md fixes every byte.
//
// Whole bits follow EDEN (Vargaftik et al. 2022): a random rotation makes any block of values look normal, each is replaced
// by the nearest of a few levels, and a scale for the block takes out the bias. Blocks are independent, so any run of them
// can be coded at any time, with the same outcome. For rates, see rate.go: there that holds for whole chunks.
package quantize

import (
	"encoding/binary"
	"math"
	"slices"
)

// BlockValues is how many values are rotated together and share a scale.
const BlockValues = 128

// MaxValue bounds the magnitudes that a member may hand in, so that no mean of means of them overflows.
const MaxValue = 0x1p90

// Bits is a precision: the whole bits spent on each value, not counting the scales, or else a Rate.
type Bits uint8

// The whole ones are MinBits to MaxBits, and Lossless.
const (
	MinBits  = 1
	MaxBits  = 8
	Lossless = 32 // plain float32 values
)

// Precisions lists those, the coarsest first.
var Precisions = []Bits{1, 2, 3, 4, 5, 6, 7, 8, Lossless}

// Valid reports whether b is a precision. Every other function of this package needs a valid one.
func (b Bits) Valid() bool { return b >= MinBits && b <= MaxBits || b == Lossless || b.IsRate() }

// Coarsest is the least that a member may have sent in, if its round's result has b.
func (b Bits) Coarsest() Bits {
	if b <= MaxBits {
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

// PerValue is the bits that travel for each value, scales included.
func (b Bits) PerValue() float64 { return float64(8*b.Bytes(sheetValues)) / sheetValues }

// Noise is the expected squared error of a coded vector over its squared norm. It hardly depends on the values.
func (b Bits) Noise() float64 {
	if b == Lossless {
		return 0
	}
	if b.IsRate() {
		return rateNoises[b]
	}
	return [...]float64{1: 0.567, 0.131, 0.0348, 0.00927, 0.00243, 0.000627, 0.000164, 0.0000462}[b]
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
}

// Plain loses nothing.
var Plain = Coding{Bits: Lossless}

// Encode appends the coded values to b. A block with a NaN, an infinity or a value of 2^120 or more is coded as NaNs.
func (c Coding) Encode(b []byte, values []float32, first int) []byte {
	start, size := len(b), int(c.Bits.Bytes(len(values)))
	b = slices.Grow(b, size)[:start+size]
	coded := b[start:]
	if c.Bits == Lossless {
		putFloats(coded, values)
		return b
	}
	if c.Bits.IsRate() {
		c.Bits.eachSheet(coded, func(s *sheet, coded []byte, at int) {
			s.encode(coded, sheetAt(values, at), c.Bits, c.Rotation.key(first+at))
		})
		return b
	}
	var flips flips
	for at := 0; at < len(values); at, coded = at+BlockValues, coded[c.Bits.blockBytes():] {
		block := values[at:]
		if len(block) < BlockValues {
			block = make([]float32, BlockValues)
			copy(block, values[at:])
		}
		c.Rotation.draw(&flips, first+at)
		encodeBlock(coded[:c.Bits.blockBytes()], (*floats)(block), c.Bits, &flips)
	}
	return b
}

// Decode fills values. It reports false, and leaves them alone, if coded is not the size of so many.
func (c Coding) Decode(values []float32, coded []byte, first int) bool {
	if !c.Bits.holds(coded, len(values)) {
		return false
	}
	if c.Bits == Lossless {
		getFloats(values, coded)
		return true
	}
	if c.Bits.IsRate() {
		c.Bits.eachSheet(coded, func(s *sheet, coded []byte, at int) { s.decode(sheetAt(values, at), coded) })
		return true
	}
	var flips flips
	for at := 0; at < len(values); at, coded = at+BlockValues, coded[c.Bits.blockBytes():] {
		c.Rotation.draw(&flips, first+at)
		if rest := values[at:]; len(rest) >= BlockValues {
			decodeBlock((*floats)(rest), coded[:c.Bits.blockBytes()], c.Bits, &flips)
		} else {
			var padded floats
			decodeBlock(&padded, coded, c.Bits, &flips)
			copy(rest, padded[:])
		}
	}
	return true
}

// Squares sums the squares of the values that coded stands for, padding included, without undoing the rotation.
// Expect 1 + Noise times the sum before the coding. It is finite only if every value is, with room to average them.
func (b Bits) Squares(coded []byte) (sum float64) {
	if b.IsRate() {
		b.eachSheet(coded, func(s *sheet, coded []byte, _ int) {
			s.decode(s.values[:], coded)
			sum += SumSquares(s.values[:])
		})
		return sum
	}
	if !b.Valid() || b != Lossless && len(coded)%b.blockBytes() != 0 {
		return math.NaN()
	}
	for ; b == Lossless && len(coded) >= 4; coded = coded[4:] {
		value := float64(math.Float32frombits(binary.LittleEndian.Uint32(coded)))
		sum += value * value
	}
	for ; b != Lossless && len(coded) > 0; coded = coded[b.blockBytes():] {
		sum += blockSquares(coded[:b.blockBytes()], b)
	}
	return sum
}

func (b Bits) holds(coded []byte, values int) bool {
	return b.Valid() && int64(len(coded)) == b.Bytes(values)
}

// IsFinite reports whether coded values are sure to decode to finite ones. It is much quicker than decoding them.
func (c Coding) IsFinite(coded []byte) bool {
	if c.Bits == Lossless {
		const exponent = 0xff << 23
		var carried uint32 // only the largest exponent carries into the sign
		for ; len(coded) >= 4; coded = coded[4:] {
			carried |= binary.LittleEndian.Uint32(coded)&exponent + 1<<23
		}
		return carried>>31 == 0
	}
	if c.Bits.IsRate() {
		sound := true
		c.Bits.eachSheet(coded, func(s *sheet, coded []byte, _ int) { sound = sound && s.read(coded) })
		return sound
	}
	for at := 0; at+scaleBytes <= len(coded); at += c.Bits.blockBytes() {
		if !(scaleOf(coded[at:]) <= maxScale) {
			return false
		}
	}
	return true
}
