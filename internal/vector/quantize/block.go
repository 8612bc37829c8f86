package quantize

import (
	"encoding/binary"
	"math"
)

// A coded block is a bfloat16 scale, and then planes of one bit for each value: first the signs, which are the same
// at every precision, and then the index of each magnitude's level, from the highest bit down.
const (
	scaleBytes = 2
	planeBytes = BlockValues / 8
)

const (
	fixedBits = 20      // of a block's largest value in fixed point: the most that two transforms leave room for
	levelUnit = 0x1p-18 // undoes the 2048ths of the levels, and the gain of 128 of two transforms
	tooLarge  = 0x1p120 // for a value: its block's decoding might overflow
	maxScale  = 0x1p110 // decodes to less than tooLarge, so that a mean can be coded again
	nanScale  = 0x7fc0
	// No scale is negative, so its highest bit is free to mark a turn. Older releases have left results on disk without one.
	turned = 0x8000
)

// Blocks are rotated in integers. Those add up to the same in any order, on any processor.
type integers = [BlockValues]int32

type floats = [BlockValues]float32

func encodeBlock(coded []byte, values *floats, bits Bits, flips *flips) {
	largest := largestBits(values)
	if largest >= math.Float32bits(tooLarge) {
		clear(coded)
		binary.LittleEndian.PutUint16(coded, nanScale)
		return
	}
	shift := min(127, 126+fixedBits-int(largest>>23))
	var v integers
	toFixed(&v, values, math.Float32frombits(uint32(127+shift)<<23))
	squares := float64(sumSquares(&v))
	if squares == 0 {
		clear(coded)
		return
	}
	transform(&v, &flips[0])
	turn(&v, &noFlips, forth)
	transform(&v, &flips[1])
	toCell := float32(cellsPerDeviation / math.Sqrt(BlockValues*squares))
	overlap := float64(pack(coded[scaleBytes:], &v, toCell, &nearest[bits]))
	// With this scale the error is at right angles to the block, and a random rotation favours no such direction.
	scale := float32(squares / overlap / levelUnit * math.Float64frombits(uint64(1023-shift)<<52))
	// At high precisions the scale hardly varies, so rounding it to the nearest would err the same way every time.
	dither := uint32(mix(binary.LittleEndian.Uint64(flips[0][:])) >> 48)
	binary.LittleEndian.PutUint16(coded, turned|uint16((math.Float32bits(scale)+dither)>>16))
}

func decodeBlock(values *floats, coded []byte, bits Bits, flips *flips) {
	var v integers
	unpack(&v, coded[scaleBytes:], &levels[bits])
	transform(&v, (*mask)(coded[scaleBytes:]))
	if binary.LittleEndian.Uint16(coded)&turned == 0 {
		transform(&v, &flips[1])
	} else {
		turn(&v, &flips[1], back)
		transform(&v, &noFlips)
	}
	toFloat(values, &v, &flips[0], scaleOf(coded))
}

func blockSquares(coded []byte, bits Bits) float64 {
	scale := float64(scaleOf(coded))
	if !(scale <= maxScale) {
		return math.NaN()
	}
	var v integers
	unpack(&v, coded[scaleBytes:], &levels[bits])
	scale *= levelUnit * BlockValues
	return float64(scale * scale * float64(sumSquares(&v))) // the conversion forbids fusing it with the caller's sum
}

func scaleOf(coded []byte) float32 {
	return math.Float32frombits(uint32(binary.LittleEndian.Uint16(coded)&^turned) << 16)
}
