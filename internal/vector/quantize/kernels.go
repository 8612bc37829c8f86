package quantize

import "math"

// Each of these loops has a twin in kernels_amd64.s that gives the same bits.

// lowBits has the lowest of each byte.
const lowBits = 0x0101010101010101

type floats = [BlockValues]float32

// largestBits is the bit pattern of the largest magnitude. NaNs come after every number.
func largestBits(values *floats) (largest uint32) {
	if useAVX2 {
		return largestBitsAVX2(values)
	}
	for _, value := range values {
		largest = max(largest, math.Float32bits(value)&^(1<<31))
	}
	return largest
}

func addWeighted(sums []float64, values []float32, weight float64) {
	if whole := len(sums) &^ 7; useAVX2 && whole > 0 {
		addWeightedAVX2(&sums[0], &values[0], whole, weight)
		sums, values = sums[whole:], values[whole:]
	}
	for i, value := range values[:len(sums)] {
		// The conversion forbids a fused multiply-add, which would round differently on some processors.
		sums[i] += float64(weight * float64(value))
	}
}

func divide(values []float32, sums []float64, total float64) {
	if whole := len(sums) &^ 3; useAVX2 && whole > 0 {
		divideAVX2(&values[0], &sums[0], whole, total)
		sums, values = sums[whole:], values[whole:]
	}
	for i, sum := range sums {
		values[i] = float32(sum / total)
	}
}

func areFinite(sums []float64) bool {
	const exponent = 0x7ff << 52
	if whole := len(sums) &^ 3; useAVX2 && whole > 0 && carriesAVX2(&sums[0], whole) == 0 {
		sums = sums[whole:]
	}
	var carried uint64 // only the largest exponent carries into the sign
	for _, sum := range sums {
		carried |= math.Float64bits(sum)&exponent + 1<<52
	}
	return carried>>63 == 0
}
