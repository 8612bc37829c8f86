package activation

import "golang.org/x/sys/cpu"

var useAVX2 = cpu.X86.HasAVX2

//go:noescape
func measureAVX2(sums *[8]float32, row, mean, other *float32, n int)

//go:noescape
func approachAVX2(mean, row *float32, n int, share float32)

//go:noescape
func quantizeAVX2(counts *int32, symbols *byte, row, base, dither *float32, n int, perStep float32) (missed float32)

//go:noescape
func widenAVX2(counts *int32, symbols *byte, n int)

//go:noescape
func dequantizeAVX2(row, mean *float32, counts *int32, base, dither *float32, n int, step, share float32)

// transposeAVX2 transposes squares of eight by eight bytes, whose lines lie at the given offsets.
//
//go:noescape
func transposeAVX2(dst *byte, to *int, src *byte, from *int, n int)
