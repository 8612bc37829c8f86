package reference

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// This file follows "Rates" in docs/coding.md.

// A precision of RateBase plus s has s sixteenths of a bit a value.
const RateBase, leastRate, mostRate = 64, RateBase + 12, RateBase + 112

// Nominal is a precision's bits a value.
func Nominal(precision int) float64 {
	if precision > RateBase {
		return float64(precision-RateBase) / 16
	}
	return float64(precision)
}

type segment struct {
	from, to    int
	level, peak float64
	step        float32
}

// A sheet is one chunk at a rate.
type sheet struct {
	k           int
	key         uint32
	segments    []segment
	dithers     []float32
	numbers     []uint32
	frequencies []int
}

var sheets = sync.Pool{New: func() any { return new(sheet) }}

func (c Coding) applyRate(x []float32, first int, coded *[]byte) {
	h := sheets.Get().(*sheet)
	defer sheets.Put(h)
	s := c.Bits - RateBase
	size := 64 + s*min(128, (len(x)+127)/128+3)
	h.k, h.key = min(7, max(5, (s+24)/16)), uint32(mix(c.Rotation+uint64(first+1)*golden))
	h.dithers = slices.Grow(h.dithers[:0], len(x))[:len(x)]
	for i := range h.dithers {
		seed := h.key + uint32(i)*0x9e3779b9
		h.dithers[i] = float32(int32((seed^seed>>16)*0x85ebca6b)>>8) / (1 << 24)
	}
	if h.findSegments(x, size/16-3) {
		h.search(x, s, size)
	}
	if coded != nil {
		*coded = append(*coded, h.bytes(make([]byte, 0, size))[:size]...)
	}
	h.decode(x)
}

func (h *sheet) findSegments(x []float32, most int) (sound bool) {
	h.segments = h.segments[:0]
	sums := make([]float64, 0, ChunkValues/16)
	for group := range slices.Chunk(x, 16) {
		var g [16]float32
		copy(g[:], group)
		two := func(i int) float32 { return magnitude(g[i]) + magnitude(g[i+8]) }
		sum := ((two(0) + two(4)) + (two(2) + two(6))) + ((two(1) + two(5)) + (two(3) + two(7)))
		if sums = append(sums, float64(sum)); !(sum < 0x1p98) {
			return false
		}
	}
	for ratio := 2.0; len(h.segments) == 0 || len(h.segments) > most; ratio *= ratio {
		h.segments = h.segments[:0]
		total, count := 0.0, 0.0
		for j, a := range sums {
			left, right := sums[max(0, j-1)], sums[min(len(sums)-1, j+1)]
			level := max(min(max(a, min(left, right)), max(left, right)), a/1024)
			if j == 0 || level*count > ratio*total || ratio*(level*count) < total {
				h.segments, total, count = append(h.segments, segment{from: 16 * j}), 0, 0
			}
			total, count = total+level, count+1
			open := &h.segments[len(h.segments)-1]
			open.to, open.level = min(len(x), 16*j+16), total/count
		}
	}
	h.moveEdges(x)
	for i, g := range h.segments {
		var peak uint32
		for _, value := range x[g.from:g.to] {
			peak = max(peak, math.Float32bits(value)<<1)
		}
		h.segments[i].peak = float64(math.Float32frombits(peak >> 1))
	}
	return true
}

func magnitude(x float32) float32 { return math.Float32frombits(math.Float32bits(x) << 1 >> 1) }

func (h *sheet) moveEdges(x []float32) {
	for i := 1; i < len(h.segments); i++ {
		left, right := &h.segments[i-1], &h.segments[i]
		giver, way, offset := left, -1, -1
		if left.level < right.level {
			giver, way, offset = right, 1, 0
		}
		for range min(15, giver.to-giver.from-1) {
			if value := float64(x[left.to+offset]); 64*value*value > left.level*right.level {
				break
			}
			left.to, right.from = left.to+way, right.from+way
		}
	}
}

func (h *sheet) search(x []float32, s, size int) {
	t, misses, fitted := 154-4*s+6500/(s*s+16), 0, []int{math.MaxInt}
	for {
		h.round(x, t)
		count, last := len(h.numbers), fitted[len(fitted)-1]
		for len(h.numbers) == 0 || len(h.numbers)%8 != 0 {
			h.numbers = append(h.numbers, 0)
		}
		spare := size - h.bound()
		switch b := 512 * max(spare, -spare) / max(2048, count); {
		case spare < 0:
			t, misses = min(last, t+64, t+(2+b)*(1+misses/2)), misses+1
		case b >= 2 && count >= 2048 && len(fitted) <= 3 && t < last:
			t, fitted = t-min(b-1, 256), append(fitted, t)
		default:
			return
		}
	}
}

func (h *sheet) round(x []float32, t int) {
	j := t & 63
	factor := math.Ldexp(float64(12288+128*j+j*j)/12288, min(t>>6, 400)-4)
	h.numbers = slices.Grow(h.numbers[:0], len(x))
	for i, g := range h.segments {
		if g.peak == 0 {
			continue
		}
		step := math.Float32frombits(math.Float32bits(float32(min(0x1p104, max(0x1p-120, g.peak/(1<<20), g.level*factor)))) >> 16 << 16)
		inverse, values := 1/step, x[g.from:g.to]
		h.segments[i].step, h.numbers = step, h.numbers[:len(h.numbers)+len(values)]
		numbers, dithers := h.numbers[len(h.numbers)-len(values):][:len(values)], h.dithers[g.from:][:len(values)]
		for at, value := range values {
			q := int32(float32(float32(value*inverse)+dithers[at])+(3<<22)) - 3<<22 // the sum has no bits for a fraction
			q *= signOf(dithers[at])
			numbers[at] = uint32(2*q ^ q>>31)
		}
	}
}

func signOf(x float32) int32 { return int32(math.Float32bits(x))>>31 | 1 }

// token also returns how many low bits the number has besides.
func (h *sheet) token(z uint32) (token, low int) {
	if z < 1<<h.k {
		return int(z), 0
	}
	e := bits.Len32(z) - 1
	return 1<<h.k + 2*(e-h.k) + int(z>>(e-1)&1), e - 1
}

// bound sets the frequencies too.
func (h *sheet) bound() int {
	var counts [256]int
	lowBits, kinds, small := 0, len(counts), uint32(1)<<h.k
	for _, z := range h.numbers {
		if z < small {
			counts[uint8(z)]++
			continue
		}
		token, low := h.token(z)
		counts[token], lowBits = counts[token]+1, lowBits+low
	}
	for counts[kinds-1] == 0 {
		kinds--
	}
	f, excess := h.frequencies[:0], -2048
	for token, count := range counts[:kinds] {
		if f = append(f, 0); count > 0 {
			f[token] = max(1, (4096*count+len(h.numbers))/(2*len(h.numbers)))
		}
		excess += f[token]
	}
	for excess != 0 {
		change := min(1, excess)
		f[slices.Index(f, slices.Max(f))] -= change
		excess -= change
	}
	size, cost := 41+4*len(h.segments)+(lowBits+7)/8+kinds, 0
	for token, frequency := range f {
		if frequency >= 128 {
			size++
		}
		cost += counts[token] * (11266 - int(1024*math.Log2(float64(max(1, frequency)))))
	}
	h.frequencies = f
	return size + 4*(cost/32768)
}

func (h *sheet) bytes(b []byte) []byte {
	if len(h.segments) == 0 {
		return b
	}
	little := binary.LittleEndian
	b = little.AppendUint16(little.AppendUint32(b, h.key), uint16(len(h.segments)))
	for _, g := range h.segments {
		b = little.AppendUint16(little.AppendUint16(b, uint16(g.to-g.from)), uint16(math.Float32bits(g.step)>>16))
	}
	b = append(b, byte(len(h.frequencies)))
	starts := []uint64{0}
	for token, f := range h.frequencies {
		b, starts = binary.AppendUvarint(b, uint64(f)), append(starts, starts[token]+uint64(f))
	}
	var lows []byte
	tokens, at := make([]byte, len(h.numbers)), 0
	for i, z := range h.numbers {
		token, low := h.token(z)
		for tokens[i] = byte(token); low > 0; low, z, at = low-1, z>>1, at+1 {
			if at%8 == 0 {
				lows = append(lows, 0)
			}
			lows[at/8] |= byte(z&1) << (at % 8)
		}
	}
	b = append(little.AppendUint16(b, uint16(len(lows))), lows...)

	var words []uint32
	states := [4]uint64{1 << 31, 1 << 31, 1 << 31, 1 << 31}
	for pair := len(tokens)/2 - 1; pair >= 0; pair-- {
		x, first, second := states[pair%4], tokens[2*pair], tokens[2*pair+1]
		f, g := uint64(h.frequencies[first]), uint64(h.frequencies[second])
		if x >= f*g<<41 {
			words, x = append(words, uint32(x)), x>>32
		}
		x = 2048*(x/g) + x%g + starts[second]
		states[pair%4] = 2048*(x/f) + x%f + starts[first]
	}
	slices.Reverse(words)
	b, _ = binary.Append(b, little, states[:])
	b, _ = binary.Append(b, little, words)
	return b
}

func (h *sheet) decode(x []float32) {
	if len(h.segments) == 0 {
		for i := range x {
			x[i] = float32(math.NaN())
		}
	}
	numbers := h.numbers
	for _, g := range h.segments {
		values := x[g.from:g.to]
		if g.peak == 0 {
			clear(values)
			continue
		}
		for at, d := range h.dithers[g.from:g.to] {
			z := int32(numbers[at])
			values[at] = float32(float32((z>>1^-(z&1))*signOf(d))-d) * g.step
		}
		numbers = numbers[len(values):]
	}
}
