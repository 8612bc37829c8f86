package quantize

import (
	"encoding/binary"
	"math"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// putFloats writes values as little-endian float32. On most processors that is a copy, and five times as fast.
func putFloats(b []byte, values []float32) {
	if !cpu.IsBigEndian {
		copy(b, memoryOf(values))
		return
	}
	for i, value := range values {
		binary.LittleEndian.PutUint32(b[4*i:], math.Float32bits(value))
	}
}

// getFloats undoes putFloats.
func getFloats(values []float32, b []byte) {
	if !cpu.IsBigEndian {
		copy(memoryOf(values), b)
		return
	}
	for i := range values {
		values[i] = math.Float32frombits(binary.LittleEndian.Uint32(b[4*i:]))
	}
}

func memoryOf(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))
}
