package quantize

import "math"

// These are the loops over a block. Each has a twin in kernels_amd64.s that gives the same bits.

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

// toFixed sets v to the whole parts of the values times factor.
func toFixed(v *integers, values *floats, factor float32) {
	if useAVX2 {
		toFixedAVX2(v, values, factor)
		return
	}
	for i, value := range values {
		v[i] = int32(value * factor)
	}
}

func sumSquares(v *integers) (sum int64) {
	if useAVX2 {
		return sumSquaresAVX2(v)
	}
	for _, x := range v {
		sum += int64(x) * int64(x)
	}
	return sum
}

// toFloat negates the numbers that m marks, and scales them all.
func toFloat(values *floats, v *integers, m *mask, scale float32) {
	if useAVX2 {
		toFloatAVX2(values, v, m, levelUnit, scale)
		return
	}
	for row, marks := range m {
		to, from := (*[8]float32)(values[8*row:]), (*[8]int32)(v[8*row:])
		for i, sign := range &signs[marks] {
			to[i] = float32(from[i]*sign) * levelUnit * scale
		}
	}
}

// signs spreads a byte of a mask over eight factors.
var signs = func() (table [256][8]int32) {
	for marks := range table {
		for i := range 8 {
			table[marks][i] = 1 - 2*int32(marks>>i&1)
		}
	}
	return table
}()

// transform negates the numbers that m marks, and then multiplies v by the Hadamard matrix.
func transform(v *integers, m *mask) {
	if useAVX2 {
		transformAVX2(v, m)
		return
	}
	for row, marks := range m {
		x, s := (*[8]int32)(v[8*row:]), &signs[marks]
		a, b, c, d := hadamard4(x[0]*s[0], x[1]*s[1], x[2]*s[2], x[3]*s[3])
		e, f, g, h := hadamard4(x[4]*s[4], x[5]*s[5], x[6]*s[6], x[7]*s[7])
		x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7] = a+e, b+f, c+g, d+h, a-e, b-f, c-g, d-h
	}
	for quarter := range 4 {
		x := (*[32]int32)(v[32*quarter:])
		for i := range 8 {
			x[i], x[i+8], x[i+16], x[i+24] = hadamard4(x[i], x[i+8], x[i+16], x[i+24])
		}
	}
	for i := range 32 {
		v[i], v[i+32], v[i+64], v[i+96] = hadamard4(v[i], v[i+32], v[i+64], v[i+96])
	}
}

func hadamard4(a, b, c, d int32) (_, _, _, _ int32) {
	a, b, c, d = a+b, a-b, c+d, c-d
	return a + c, b + d, a - c, b - d
}

// turn negates the numbers that m marks, and then turns each pair, rounding to the nearest.
func turn(v *integers, m *mask, by *angles) {
	if useAVX2 {
		turnAVX2(v, m, by)
		return
	}
	const pairs, half = BlockValues / 2, 1 << (angleBits - 1)
	for i := range pairs {
		a, b := int64(v[i]*signs[m[i/8]][i%8]), int64(v[pairs+i]*signs[m[(pairs+i)/8]][i%8])
		cos, sin := int64(by.cos[i]), int64(by.sin[i])
		v[i], v[pairs+i] = int32((cos*a+sin*b+half)>>angleBits), int32((cos*b-sin*a+half)>>angleBits)
	}
}

// Eight codes are moved to and from the planes at once, as the bytes of one word.
const (
	lowBits      = 0x0101010101010101
	gatherToHigh = 0x0102040810204080 // a product with this has the bytes' low bits in its high byte
)

// pack writes the signs and the nearest levels of v to the planes, and returns the dot product of v with those.
func pack(planes []byte, v *integers, toCell float32, nearest *[cells]choice) (overlap int64) {
	bits := len(planes) / planeBytes
	if useAVX2 {
		return packAVX2(&planes[0], bits, v, toCell, nearest)
	}
	for row := range planeBytes {
		var indexes, negatives uint64
		for _, x := range (*[8]int32)(v[8*row:]) {
			minus := x >> 31
			magnitude := x ^ minus - minus
			chosen := nearest[min(uint32(int32(float32(magnitude)*toCell)), cells-1)]
			overlap += int64(magnitude) * int64(chosen>>8)
			indexes, negatives = indexes>>8|uint64(chosen)<<56, negatives>>1|uint64(minus&0x80)
		}
		planes[row] = byte(negatives)
		for plane := bits - 1; plane > 0; plane, indexes = plane-1, indexes>>1 {
			planes[plane*planeBytes+row] = byte(indexes & lowBits * gatherToHigh >> 56)
		}
	}
	return overlap
}

// spread undoes gatherToHigh.
var spread = func() (table [256]uint64) {
	for marks := range table {
		for i := range 8 {
			table[marks] |= uint64(marks>>i&1) << (8 * i)
		}
	}
	return table
}()

// unpack sets v to the levels that the planes name, without their signs.
func unpack(v *integers, planes []byte, levels *levelTable) {
	if useAVX2 {
		unpackAVX2(v, &planes[0], len(planes)/planeBytes, levels)
		return
	}
	for row := range planeBytes {
		var indexes uint64
		for at := planeBytes + row; at < len(planes); at += planeBytes {
			indexes = 2*indexes + spread[planes[at]]
		}
		x := (*[8]int32)(v[8*row:])
		for i := range x {
			x[i], indexes = levels[indexes%uint64(len(levels))], indexes>>8
		}
	}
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
