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

// measure sums up a row, its distance from the mean, and the squares of that from another.
func measure(row, mean, other []float32) (whole, off spread, fromOther float64) {
	done := 0
	if n := inEights(len(row)); n > 0 {
		var s [8]float32
		// Outside this range, squares may have vanished or overflowed in float32.
		measureAVX2(&s, &row[0], &mean[0], &other[0], n)
		if s[0] > 0x1p-80 && s[0] < 0x1p120 {
			whole, off, done = spread{float64(s[0]), float64(s[1]), float64(s[2])}, spread{float64(s[4]), float64(s[5]), float64(s[6])}, n
			fromOther = float64(s[7])
		}
	}
	for i := done; i < len(row); i++ {
		whole.add(row[i])
		off.add(row[i] - mean[i])
		fromOther += float64(row[i]-other[i]) * float64(row[i]-other[i])
	}
	return whole, off, fromOther
}

// approach moves a mean towards a row, by a share of the way.
func approach(mean, row []float32, share float32) {
	n := inEights(len(row))
	if n > 0 {
		approachAVX2(&mean[0], &row[0], n, share)
	}
	for i := n; i < len(row); i++ {
		mean[i] += float32((row[i] - mean[i]) * share)
	}
}

func zigzag(n int32) uint32   { return uint32(n<<1 ^ n>>31) }
func unzigzag(z uint32) int32 { return int32(z>>1) ^ -int32(z&1) }

// folded turns a count over where the dither is negative, so that both signs of that share their tables. It undoes itself.
func folded(count int32, dither float32) int32 {
	if dither < 0 {
		return -count
	}
	return count
}

// A value counts as so many steps at most towards its channel's size.
const mostCounted = 256

// quantize returns the sum of the squared errors, in steps. It adds the square roots of the magnitudes to roots.
func quantize(counts []int32, symbols []byte, roots, row, base, dither []float32, perStep float32) (missed float64) {
	n := inEights(len(row))
	if n > 0 {
		missed = float64(quantizeAVX2(&counts[0], &symbols[0], &roots[0], &row[0], &base[0], &dither[0], n, perStep))
	}
	for i := n; i < len(row); i++ {
		value := float32((row[i] - base[i]) * perStep)
		roots[i] += float32(math.Sqrt(min(math.Abs(float64(value)), mostCounted)))
		steps := float64(value + dither[i])
		count := math.RoundToEven(steps)
		counts[i], missed = int32(count), missed+(steps-count)*(steps-count)
		symbols[i] = byte(min(zigzag(folded(counts[i], dither[i])), escape))
	}
	return missed
}

func widen(counts []int32, symbols []byte, dither []float32) {
	n := inEights(len(symbols))
	if n > 0 {
		widenAVX2(&counts[0], &symbols[0], &dither[0], n)
	}
	for i := n; i < len(symbols); i++ {
		counts[i] = folded(unzigzag(uint32(symbols[i])), dither[i])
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
