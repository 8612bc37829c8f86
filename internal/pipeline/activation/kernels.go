package activation

import "math"

// These are the loops over a row. Twins in kernels_amd64.s take eight values at a time, and leave the rest to these.
// Conversions around products forbid a fused multiply-add, so that all processors decode to the same bits.

// inEights is how many of a row's values the twins take.
func inEights(width int) int {
	if useAVX2 {
		return width &^ 7
	}
	return 0
}

// A spread sums up some values.
type spread struct {
	squares float64
	logs    float64 // of roughLog
	nonzero float64
}

// roughLog is about 2^23 times the logarithm of a magnitude to base 2, plus a constant. It is 0 for 0.
func roughLog(x float32) float64 { return float64(math.Float32bits(x) &^ (1 << 31)) }

func (s *spread) add(x float32) {
	s.squares, s.logs = s.squares+float64(x)*float64(x), s.logs+roughLog(x)
	if x != 0 {
		s.nonzero++
	}
}

// measure sums up a row, and its distance from the mean.
func measure(row, mean []float32) (whole, off spread) {
	done := 0
	if n := inEights(len(row)); n > 0 {
		var s [8]float32
		// Outside this range, squares may have vanished or overflowed in float32.
		if measureAVX2(&s, &row[0], &mean[0], n); s[0] > 0x1p-80 && s[0] < 0x1p120 {
			whole, off, done = spread{float64(s[0]), float64(s[1]), float64(s[2])}, spread{float64(s[4]), float64(s[5]), float64(s[6])}, n
		}
	}
	for i := done; i < len(row); i++ {
		whole.add(row[i])
		off.add(row[i] - mean[i])
	}
	return whole, off
}

func zigzag(n int32) uint32   { return uint32(n<<1 ^ n>>31) }
func unzigzag(z uint32) int32 { return int32(z>>1) ^ -int32(z&1) }

func quantize(counts []int32, symbols []byte, row, base, dither []float32, perStep float32) {
	n := inEights(len(row))
	if n > 0 {
		quantizeAVX2(&counts[0], &symbols[0], &row[0], &base[0], &dither[0], n, perStep)
	}
	for i := n; i < len(row); i++ {
		counts[i] = int32(math.RoundToEven(float64(float32((row[i]-base[i])*perStep) + dither[i])))
		symbols[i] = byte(min(zigzag(counts[i]), escape))
	}
}

func widen(counts []int32, symbols []byte) {
	n := inEights(len(symbols))
	if n > 0 {
		widenAVX2(&counts[0], &symbols[0], n)
	}
	for i := n; i < len(symbols); i++ {
		counts[i] = unzigzag(uint32(symbols[i]))
	}
}

// dequantize undoes quantize, and moves the mean towards the row by a share of the way. The base may be the mean.
func dequantize(row, mean []float32, counts []int32, base, dither []float32, step, share float32) {
	n := inEights(len(row))
	if n > 0 {
		dequantizeAVX2(&row[0], &mean[0], &counts[0], &base[0], &dither[0], n, step, share)
	}
	for i := n; i < len(row); i++ {
		row[i] = base[i] + float32((float32(counts[i])-dither[i])*step)
		mean[i] += float32((row[i] - mean[i]) * share)
	}
}
