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

// FloatsOf returns the little-endian float32 values of b, to be read only. On most processors they are b's own memory.
func FloatsOf(b []byte) []float32 {
	if first := unsafe.Pointer(unsafe.SliceData(b)); !cpu.IsBigEndian && uintptr(first)%4 == 0 && len(b) >= 4 {
		return unsafe.Slice((*float32)(first), len(b)/4)
	}
	values := make([]float32, len(b)/4)
	getFloats(values, b)
	return values
}

// BytesOf undoes FloatsOf, and may likewise share its memory.
func BytesOf(values []float32) []byte {
	if cpu.IsBigEndian {
		return Plain.Encode(nil, values, 0)
	}
	return memoryOf(values)
}

func memoryOf(values []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))
}
