package quantize

import "math"

// largestBits is the bit pattern of the largest magnitude. NaNs come after every number.
func largestBits(values *[BlockValues]float32) (largest uint32) {
	for _, value := range values {
		largest = max(largest, math.Float32bits(value)&^(1<<31))
	}
	return largest
}

// toFixed sets v to the whole parts of the values times factor, and returns the sum of their squares.
func toFixed(v *integers, values *[BlockValues]float32, factor float32) int64 {
	for i, value := range values {
		v[i] = int32(value * factor)
	}
	return sumSquares(v)
}

func sumSquares(v *integers) (sum int64) {
	for _, x := range v {
		sum += int64(x) * int64(x)
	}
	return sum
}

func toFloat(values *[BlockValues]float32, v *integers, scale float32) {
	for i, x := range v {
		values[i] = float32(x) * levelUnit * scale
	}
}

func flip(v *integers, m *mask) {
	for i, x := range v {
		minus := -int32(m[i/64] >> (i % 64) & 1)
		v[i] = x ^ minus - minus
	}
}

func hadamard(v *integers) {
	for span := 1; span < BlockValues; span *= 2 {
		for start := 0; start < BlockValues; start += 2 * span {
			for i := start; i < start+span; i++ {
				v[i], v[i+span] = v[i]+v[i+span], v[i]-v[i+span]
			}
		}
	}
}

// pack writes the signs and nearest levels of v to cleared planes, and returns the dot product of v with those.
func pack(planes []byte, v *integers, toCell float32, nearest *[cells]choice) (overlap int64) {
	bits := len(planes) / planeBytes
	for i, x := range v {
		magnitude := max(x, -x)
		chosen := nearest[min(int32(float32(magnitude)*toCell), cells-1)]
		overlap += int64(magnitude) * int64(chosen>>8)
		code := byte(chosen) | byte(uint32(x)>>31)<<(bits-1)
		for plane := range bits {
			planes[plane*planeBytes+i/8] |= code >> (bits - 1 - plane) & 1 << (i % 8)
		}
	}
	return overlap
}

// unpack sets v to the signed levels that the planes name.
func unpack(v *integers, planes []byte, levels []int32) {
	for i := range v {
		index := 0
		for at := planeBytes + i/8; at < len(planes); at += planeBytes {
			index = 2*index + int(planes[at]>>(i%8)&1)
		}
		minus := -int32(planes[i/8] >> (i % 8) & 1)
		v[i] = levels[index] ^ minus - minus
	}
}

func addWeighted(sums []float64, values *[BlockValues]float32, weight float64) {
	for i := range sums {
		// The conversion forbids a fused multiply-add, which would round differently on some processors.
		sums[i] += float64(weight * float64(values[i]))
	}
}
