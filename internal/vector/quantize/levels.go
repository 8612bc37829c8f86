package quantize

type levelTable = [1 << (MaxBits - 1)]int32

// levels are the magnitudes with the least squared error on a normal value (Lloyd and Max), by bits, in 2048ths of
// its deviation. None exceeds 11,585, so every number in a block's decoding stays below 2^24, where float32 is exact.
var levels = [MaxBits + 1]levelTable{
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

// A rotated value is looked up by its cell: its magnitude in 256ths of the block's deviation.
const (
	cellsPerDeviation = 256
	cells             = 5 * cellsPerDeviation
	cellWidth         = 2048 / cellsPerDeviation
)

// A choice is a level's index in the low byte, and the level above it.
type choice = int32

// nearest holds, by bits and cell, the level that is nearest to the cell's middle.
var nearest = func() (table [MaxBits + 1][cells]choice) {
	for bits := 1; bits <= MaxBits; bits++ {
		level, index := levels[bits][:1<<(bits-1)], 0
		for cell := range int32(cells) {
			for index+1 < len(level) && level[index]+level[index+1] < (2*cell+1)*cellWidth {
				index++
			}
			table[bits][cell] = level[index]<<8 | int32(index)
		}
	}
	return table
}()
