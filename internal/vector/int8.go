package vector

import (
	"encoding/binary"
	"math"
)

// A block of Int8 is a bfloat16 scale and one signed byte for each value.
const (
	scaleBytes      = 2
	int8BlockBytes  = 128
	int8BlockValues = int8BlockBytes - scaleBytes
	largestCode     = 127
	fractionBits    = 23 // of the fixed point in which values are rounded
)

func encodeInt8(block *[int8BlockBytes]byte, values *[int8BlockValues]float32, rounding Rounding) {
	var largestBits uint32
	for _, value := range values {
		largestBits = max(largestBits, math.Float32bits(value)&^signBit)
	}
	if largestBits == 0 {
		clear(block[:])
		return
	}
	largest := math.Float32frombits(largestBits)
	scaleBits := uint16(math.Float32bits(largest/largestCode) >> 16)
	if fromBFloat16(scaleBits)*largestCode < largest {
		scaleBits++ // rounded up, so that the largest value still has a code
	}
	binary.LittleEndian.PutUint16(block[:], scaleBits)
	scale, threshold := fromBFloat16(scaleBits), rounding.first
	for i, value := range values {
		// In fixed point this is several times as fast as math.Floor.
		block[scaleBytes+i] = byte((int32(value/scale*(1<<fractionBits)) + int32(threshold>>(32-fractionBits))) >> fractionBits)
		threshold += rounding.stride
	}
}

func decodeInt8(values *[int8BlockValues]float32, block *[int8BlockBytes]byte) {
	scale := fromBFloat16(binary.LittleEndian.Uint16(block[:]))
	for i, code := range (*[int8BlockValues]byte)(block[scaleBytes:]) {
		values[i] = codeValues[code] * scale // which is exact
	}
}

// codeValues is quicker to look in than a byte is to convert.
var codeValues = func() (values [256]float32) {
	for code := range values {
		values[code] = float32(int8(code))
	}
	return values
}()
