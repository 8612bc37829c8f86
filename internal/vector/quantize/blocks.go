package quantize

import (
	"encoding/binary"
	"math"
)

// Releases up to 0.2.0 coded a run with a target in whole bits, and their results are still on disks. This file only
// decodes those. It follows EDEN (Vargaftik et al. 2022): each block was rotated at random, and its values replaced by the
// nearest of a few levels. A block is a bfloat16 scale, and then planes of one bit for each value: the signs, and each
// level's index from the highest bit down.

const (
	mostWholeBits = 8
	scaleBytes    = 2
	planeBytes    = BlockValues / 8
	levelUnit     = 0x1p-18 // undoes the 2048ths of the levels, and the gain of 128 of two transforms
	// No scale is negative, so its highest bit marks a turn, which the earliest releases did not make.
	turned    = 0x8000
	angleBits = 24
)

// wholeNoises is by bits.
var wholeNoises = [...]float64{1: 0.567, 0.131, 0.0348, 0.00927, 0.00243, 0.000627, 0.000164, 0.0000462}

// Blocks are rotated in integers. Those add up to the same in any order, on any processor.
type integers [BlockValues]int32

// decodeBlocks fills values from as many blocks.
func (c Coding) decodeBlocks(values []float32, coded []byte, first int) {
	for at := 0; at < len(values); at, coded = at+BlockValues, coded[c.Bits.blockBytes():] {
		head, planes := binary.LittleEndian.Uint16(coded), coded[scaleBytes:c.Bits.blockBytes()]
		flips := c.Rotation.flips(first + at)
		var v integers
		v.unpack(planes)
		v.transform()
		v.flip(flips[planeBytes:])
		if head&turned != 0 {
			v.turnBack()
		}
		v.transform()
		v.flip(flips[:planeBytes])
		scale := math.Float32frombits(uint32(head&^turned) << 16)
		for i, whole := range v[:min(BlockValues, len(values)-at)] {
			values[at+i] = float32(whole) * levelUnit * scale
		}
	}
}

// flips are two masks, with a bit for each value of the block that starts at the given one.
func (r Rotation) flips(first int) (masks [2 * planeBytes]byte) {
	state := uint64(r) + golden*uint64(4*(first/BlockValues))
	for word := range 4 {
		state += golden
		binary.LittleEndian.PutUint64(masks[8*word:], mix(state))
	}
	return masks
}

func (v *integers) unpack(planes []byte) {
	level := levels[len(planes)/planeBytes]
	for i := range v {
		index := 0
		for at := planeBytes + i/8; at < len(planes); at += planeBytes {
			index = 2*index + int(planes[at]>>(i%8)&1)
		}
		v[i] = level[index]
	}
	v.flip(planes)
}

// flip negates the numbers that a mask marks.
func (v *integers) flip(mask []byte) {
	for i := range v {
		v[i] *= 1 - 2*int32(mask[i/8]>>(i%8)&1)
	}
}

// transform multiplies by the Hadamard matrix.
func (v *integers) transform() {
	for apart := 1; apart < BlockValues; apart *= 2 {
		for from := 0; from < BlockValues; from += 2 * apart {
			for i := from; i < from+apart; i++ {
				v[i], v[i+apart] = v[i]+v[i+apart], v[i]-v[i+apart]
			}
		}
	}
}

// turnBack turns each number of the first half with its partner in the second, by an angle of its own.
func (v *integers) turnBack() {
	const pairs, half = BlockValues / 2, 1 << (angleBits - 1)
	for i, by := range &angles {
		a, b := int64(v[i]), int64(v[pairs+i])
		v[i], v[pairs+i] = int32((by.cos*a-by.sin*b+half)>>angleBits), int32((by.cos*b+by.sin*a+half)>>angleBits)
	}
}

var angles = func() (all [BlockValues / 2]struct{ cos, sin int64 }) {
	for i := range all {
		cos := mix(uint64(i+1)) >> (64 - angleBits)
		all[i].cos, all[i].sin = int64(cos), int64(math.Sqrt(float64(1<<(2*angleBits)-cos*cos)))
	}
	return all
}()

// levels are the magnitudes with the least squared error on a normal value (Lloyd and Max), by bits, in 2048ths of
// its deviation. None exceeds 11,585, so every number in a block's decoding stays below 2^24, where float32 is exact.
var levels = [mostWholeBits + 1][]int32{
	1: {1634},
	2: {927, 3093},
	3: {502, 1548, 2752, 4407},
	4: {263, 795, 1345, 1930, 2573, 3314, 4237, 5596},
	5: {135, 406, 679, 956, 1239, 1530, 1832, 2148, 2482, 2839, 3228, 3660, 4155, 4747, 5511, 6678},
	6: {
		68, 205, 343, 480, 619, 758, 899, 1041, 1185, 1330, 1478, 1629, 1783, 1940, 2101, 2266, 2437, 2613, 2796,
		2987, 3186, 3397, 3620, 3858, 4116, 4397, 4708, 5061, 5473, 5975, 6636, 7668,
	},
	7: {
		34, 103, 172, 241, 311, 380, 449, 519, 589, 659, 729, 799, 870, 941, 1013, 1085, 1158, 1230, 1304, 1378,
		1453, 1528, 1604, 1681, 1758, 1836, 1916, 1996, 2077, 2160, 2243, 2328, 2414, 2502, 2591, 2682, 2775, 2869,
		2966, 3065, 3166, 3270, 3377, 3487, 3601, 3718, 3840, 3966, 4097, 4235, 4379, 4530, 4691, 4861, 5044, 5241,
		5456, 5692, 5958, 6261, 6619, 7060, 7649, 8580,
	},
	8: {
		17, 52, 87, 121, 156, 190, 225, 260, 294, 329, 364, 399, 434, 468, 503, 538, 573, 608, 644, 679, 714, 749,
		785, 820, 856, 892, 927, 963, 999, 1035, 1071, 1108, 1144, 1180, 1217, 1254, 1291, 1328, 1365, 1402, 1440,
		1477, 1515, 1553, 1591, 1630, 1668, 1707, 1746, 1785, 1825, 1864, 1904, 1944, 1984, 2025, 2066, 2107, 2148,
		2190, 2232, 2274, 2317, 2360, 2403, 2447, 2491, 2536, 2581, 2626, 2672, 2718, 2764, 2811, 2859, 2907, 2956,
		3005, 3055, 3105, 3156, 3208, 3261, 3314, 3368, 3422, 3478, 3534, 3592, 3650, 3709, 3769, 3831, 3893, 3957,
		4022, 4089, 4157, 4226, 4297, 4370, 4445, 4522, 4601, 4683, 4767, 4853, 4943, 5036, 5133, 5233, 5338, 5448,
		5564, 5685, 5814, 5951, 6097, 6254, 6425, 6612, 6820, 7054, 7323, 7643, 8040, 8574, 9428,
	},
}
