package quantize

import "math"

// These are the loops over a sheet. Each has a twin in rate_amd64.s that gives the same bits.

// sumGroups adds up each group's magnitudes by halves: each of the first eight with its partner in the last eight, and so on.
func sumGroups(sums, values []float32) {
	if whole := len(values) / groupValues; useAVX2 && whole > 0 {
		sumGroupsAVX2(&sums[0], &values[0], whole)
		sums, values = sums[whole:], values[whole*groupValues:]
	}
	for i := range sums {
		var x [groupValues]float32
		copy(x[:], values[i*groupValues:])
		four := func(at int) float32 { return (abs(x[at]) + abs(x[at+8])) + (abs(x[at+4]) + abs(x[at+12])) }
		sums[i] = (four(0) + four(2)) + (four(1) + four(3))
	}
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// largest is the largest magnitude. NaNs come after every number.
func largest(values []float32) float32 {
	var most uint32
	for ; len(values) >= BlockValues; values = values[BlockValues:] {
		most = max(most, largestBits((*floats)(values)))
	}
	for _, value := range values {
		most = max(most, math.Float32bits(abs(value)))
	}
	return math.Float32frombits(most)
}

// roundSmall sets each token to its value's number, but to no more than the first large one.
func roundSmall(tokens []byte, values []float32, inverse float32, seed uint32, large byte) {
	done := 0
	if useAVX2 && len(values) >= 8 {
		done = len(values) &^ 7
		roundSmallAVX2(&tokens[0], &values[0], done, inverse, seed, large)
	}
	for i := done; i < len(values); i++ {
		tokens[i] = byte(min(uint32(large), numberOf(values[i], inverse, ditherOf(seed+uint32(i)*ditherStride))))
	}
}

// restoreSmall takes each token for a number.
func restoreSmall(values []float32, tokens []byte, step float32, seed uint32) {
	done := 0
	if useAVX2 && len(values) >= 8 {
		done = len(values) &^ 7
		restoreSmallAVX2(&tokens[0], &values[0], done, step, seed)
	}
	for i := done; i < len(values); i++ {
		values[i] = valueOf(uint32(tokens[i]), step, ditherOf(seed+uint32(i)*ditherStride))
	}
}

// encodeTokens takes whole turns, from the last token to the first, and returns how many words the states have shed.
func encodeTokens(states *[lanes]uint64, words *[mostWords]uint32, tokens []byte, table *[tokenKinds]encoding) (count int) {
	if useAVX2 {
		return encodeTokensBMI2(states, words, &tokens[0], len(tokens), table)
	}
	for pair := len(tokens)/laneTokens - 1; pair >= 0; pair-- {
		first, second, state := &table[tokens[2*pair]], &table[tokens[2*pair+1]], states[pair%lanes]
		if state>>(63-2*slotBits) >= first.frequency*second.frequency {
			words[count], count, state = uint32(state), count+1, state>>32
		}
		states[pair%lanes] = first.push(second.push(state))
	}
	return count
}

// decodeTokens undoes encodeTokens, given the words in the opposite order.
func decodeTokens(states *[lanes]uint64, words *[mostWords]uint32, tokens []byte, table *[slots]decoding) {
	if useAVX2 {
		decodeTokensBMI2(states, words, &tokens[0], len(tokens), table)
		return
	}
	pop := func(state uint64) (uint64, byte) {
		d := table[state%slots]
		return uint64(d>>20)*(state>>slotBits) + uint64(d>>8%slots), byte(d)
	}
	count := 0
	for pair := range len(tokens) / laneTokens {
		state := states[pair%lanes]
		state, tokens[2*pair] = pop(state)
		state, tokens[2*pair+1] = pop(state)
		if state < lowestState {
			state, count = state<<32|uint64(words[count]), count+1
		}
		states[pair%lanes] = state
	}
}

// SumSquares adds up the squares of some values in float64: every sixteenth in one sum, and then those in order.
func SumSquares(values []float32) (sum float64) {
	var sums [16]float64
	if whole := len(values) &^ 15; useAVX2 && whole > 0 {
		addSquaresAVX2(&sums, &values[0], whole)
		values = values[whole:]
	}
	for i, value := range values {
		sums[i%16] += float64(value) * float64(value) // the product is exact, so fusing it changes nothing
	}
	for _, part := range sums {
		sum += part
	}
	return sum
}

// countUp sets a token's slots, and perhaps up to seven more.
func countUp(table []decoding, first decoding, count int) {
	if useAVX2 && count > 0 {
		countUpAVX2(&table[:count+7][0], count, first)
		return
	}
	for rank := range table[:count] {
		table[rank] = first + decoding(rank)<<8
	}
}

// SumBits adds up some values' bits, as unsigned integers.
func SumBits(values []float32) (sum uint64) {
	if whole := len(values) &^ 7; useAVX2 && whole > 0 {
		sum, values = sumBitsAVX2(&values[0], whole), values[whole:]
	}
	for _, value := range values {
		sum += uint64(math.Float32bits(value))
	}
	return sum
}
