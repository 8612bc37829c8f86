package activation

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

var useAVX2 = cpu.X86.HasAVX2

//go:noescape
func measureAVX2(sums *[8]float32, row, mean, other *float32, n int)

//go:noescape
func approachAVX2(mean, row *float32, n int, share float32)

//go:noescape
func quantizeAVX2(counts *int32, symbols *byte, roots, row, base, dither *float32, n int, perStep float32) (missed float32)

//go:noescape
func widenAVX2(counts *int32, symbols *byte, dither *float32, n int)

//go:noescape
func dequantizeAVX2(row, mean *float32, counts *int32, base, dither *float32, n int, step, share float32)

//go:noescape
func putAVX2(l *lanes, bySymbol *uint32, symbols *byte, dither *float32, n int)

//go:noescape
func takeAVX2(l *lanes, bySlot *uint32, symbols *byte, dither *float32, n int)

// By a mask of eight lanes, packings moves those lanes to the high end, and spreadings moves the first ones to them.
//
//nolint:unused // only the kernels read them
var packings, spreadings = func() (packings, spreadings [256][8]byte) {
	for mask := range 256 {
		count := 0
		for lane := range 8 {
			if mask>>lane&1 == 1 {
				packings[mask][8-bits.OnesCount(uint(mask))+count], spreadings[mask][lane] = byte(lane), byte(count)
				count++
			}
		}
	}
	return packings, spreadings
}()
