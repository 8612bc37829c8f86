//go:build !amd64

package activation

const useAVX2 = false

// Nothing calls these.
var (
	measureAVX2       func(sums *[8]float32, row, mean, other *float32, n int)
	approachAVX2      func(mean, row *float32, n int, share float32)
	quantizeAVX2      func(counts *int32, symbols *byte, roots, row, base, dither *float32, n int, perStep float32) (missed float32)
	putAVX2, takeAVX2 func(l *lanes, entries *uint32, symbols *byte, dither *float32, n int)
	widenAVX2         func(counts *int32, symbols *byte, dither *float32, n int)
	dequantizeAVX2    func(row, mean *float32, counts *int32, base, dither *float32, n int, step, share float32)
)
