package activation

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
)

// A row is one token's values. It is rounded to even steps, after a dither is added that the receiver takes out again.
// The error is then uniform, has a mean of zero, and is independent of the values.
//
// The step follows from the row's distance to the mean of the rows before it. Both ends keep that mean from what is
// decoded. So it costs no bytes, and nothing that a row decodes to depends on a later one.

const (
	meanMemory = 63.0 / 64
	// A row is taken to be no nearer to the mean than this share of its size. Equal rows would need ever finer steps.
	nearest = 1.0 / 256
	// A few vast values must not drown the rest: a step is at most that of a row of so many times the geometric mean.
	mostUneven = 5
	// Beyond these sizes, a step's inverse or a decoded value might overflow.
	leastStep, tooLarge = 0x1p-120, 0x1p110
	// A count must fit its escape.
	mostSteps = 1 << 29
	// A row's squared error is at most so many times what it aims at: 3 for the dither, and the rest for the head's few bits.
	worstLuck = 3.5
	// Attention masks hide a token by adding -10,000 or less, which is over so many times any bias beside it.
	hiding, overBias = -0x1p13, 64
	// A symbol is a folded number of steps, with its sign in the lowest bit. This one stands for itself and all above.
	escape = 255
)

// A table is a rounded tensor.
type table struct {
	rows, width int
	seed        uint32
	last        uint32 // the bits of the last fresh value
	heads       []byte // the high bytes of all rows' heads, and then the low ones
	symbols     []byte
	roots       []float32 // by channel, and only at the sender: see classOf
	dithers     []float32 // that table again and again, for the longest row yet
	escaped     []byte    // in order: as a varint, by how much each escape exceeds its symbol, and the 4 bytes of each fresh value
}

func (t *table) reset(rows, width int) {
	*t = table{
		rows: rows, width: width, heads: sized(t.heads, 2*rows), symbols: sized(t.symbols, rows*width), escaped: t.escaped[:0],
		roots: sized(t.roots, width), dithers: t.dithers,
	}
	clear(t.roots)
	for len(t.dithers) < len(dithers)+width {
		t.dithers = append(t.dithers, dithers[:]...)
	}
}

func (t *table) row(i int) []byte { return t.symbols[i*t.width:][:t.width] }

func (t *table) head(i int) head { return head(t.heads[i])<<8 | head(t.heads[t.rows+i]) }

func (t *table) exactRows() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range t.rows {
			if t.head(i) == exact && !yield(t.row(i)) {
				return
			}
		}
	}
}

// dither is a row's, which follows from the seed alone.
func (t *table) dither(i int) []float32 {
	const spread = 0x9e3779b97f4a7c15 // so that neighbouring rows are far apart
	return t.dithers[rand.NewPCG(uint64(t.seed)*spread, uint64(i)*spread).Uint64()%uint64(len(dithers)):][:t.width]
}

// A head says how a row is rounded. From the top it has the first 11 bits of a positive float32, which is the coarse
// step, a bit that is set if the mean is taken out, and by how many half bits the step is finer.
type head uint16

const (
	exact     head = 0 // the row is not rounded, and stays out of the mean
	centred   head = 1 << 4
	mostFiner head = centred - 1
)

// The symbols of an exact row.
const (
	zero     = iota
	repeated // the tensor's last fresh value
	fresh
)

func (h head) coarseStep() float32 { return math.Float32frombits(uint32(h>>5) << 20) }

func (h head) step() float32 {
	finer := h & mostFiner
	return h.coarseStep() * [2]float32{1, math.Sqrt2 / 2}[finer%2] / float32(int(1)<<(finer/2))
}

// dithers is an even spread over a step, shuffled. Each row begins at a random place in it.
var dithers = func() (table [4096]float32) {
	for i := range table {
		table[i] = (float32(i)+0.5)/float32(len(table)) - 0.5
	}
	dice := rand.NewPCG(1, 2)
	for i := range table {
		other := dice.Uint64() % uint64(i+1)
		table[i], table[other] = table[other], table[i]
	}
	return table
}()

// A rounder goes through a tensor's rows, in the same way at both ends.
type rounder struct {
	table       table
	dice        rand.PCG // for the tables' seeds
	mean, zeros []float32
	weight      float64 // of the rows in the mean
	counts      []int32 // a row, in steps
	decoded     []float32
	rounded     int       // rows so far
	given       []float32 // their plain mean, which only the sender has
}

func (r *rounder) begin() {
	width := r.table.width
	r.mean, r.zeros, r.counts, r.decoded = sized(r.mean, width), sized(r.zeros, width), sized(r.counts, width), sized(r.decoded, width)
	clear(r.mean)
	r.weight, r.rounded = 0, 0
}

func (r *rounder) base(h head) []float32 {
	if h&centred != 0 {
		return r.mean
	}
	return r.zeros
}

// round bounds the mean, over the first however many rows, of a row's squared error over its squared distance from the
// mean of the rows so far. What the rows before have left of their shares always covers a row's worst luck.
func (r *rounder) round(values []float32, width int, most float64) *table {
	t := &r.table
	t.reset(len(values)/width, width)
	t.seed = uint32(r.dice.Uint64() >> 33)
	r.begin()
	r.given = append(r.given[:0], r.zeros...)
	left := 0.0
	for i := range t.rows {
		row, symbols := values[i*width:][:width], t.row(i)
		h, distance := r.choose(row, most*min(aim(r.rounded+1), (left+share)/worstLuck))
		if h == exact {
			t.keep(symbols, row)
		} else {
			dither, step := t.dither(i), float64(h.step())/distance
			missed := quantize(r.counts, symbols, t.roots, row, r.base(h), dither, 1/h.step())
			left += share - missed/float64(width)*step*step/most
			for at := range escapes(symbols) {
				t.escaped = binary.AppendUvarint(t.escaped, uint64(zigzag(folded(r.counts[at], dither[at]))-escape))
			}
			r.decode(r.decoded, h, dither)
			approach(r.given, row, 1/float32(r.rounded))
		}
		t.heads[i], t.heads[t.rows+i] = byte(h>>8), byte(h)
	}
	return t
}

// share is how much of its error a row may use. The rest is for float32's own rounding.
const share = 0.995

// aim is how much of its error the nth row means to use. The first ones cannot tell yet how near the mean they are.
func aim(n int) float64 { return 1 / (1.02 + 2/float64(n) + 40/float64(n*n)) }

// choose gives a row the longest step that its error allows, and the distance that this is relative to.
// A row that steps would spoil is exact.
func (r *rounder) choose(row []float32, allowed float64) (h head, distance float64) {
	whole, off, fromGiven := measure(row, r.mean, r.given)
	size := math.Sqrt(whole.squares / float64(len(row)))
	if !(size < tooLarge) || isMask(row, whole) {
		return exact, 0
	}
	if off.squares < whole.squares {
		h, whole = centred, off
	}
	before := float64(max(1, r.rounded)) / float64(r.rounded+1) // the row draws the mean towards itself
	distance = max(nearest*size, math.Sqrt(min(whole.squares, before*before*fromGiven)/float64(len(row))))
	halfBits := 2 * (roughLog(float32(distance/mostUneven)) - whole.logs/max(1, whole.nonzero)) / (1 << 23)
	step := float32(distance * math.Sqrt(12*allowed))
	h |= head((math.Float32bits(step)+1<<19)>>20<<5) | head(min(max(halfBits, 0), float64(mostFiner)))
	if step < leastStep || math.Sqrt(whole.squares) > mostSteps*float64(h.step()) {
		return exact, 0
	}
	return h, distance
}

// decode turns the counts into a row, and adds that to the mean. A vast row counts the less, as in a geometric median.
func (r *rounder) decode(row []float32, h head, dither []float32) {
	r.rounded++
	weight := math.Sqrt(aim(r.rounded)) / float64(h.coarseStep())
	r.weight = float64(meanMemory*r.weight) + weight
	dequantize(row, r.mean, r.counts, r.base(h), dither, h.step(), float32(weight/r.weight))
}

// restore undoes round, and reports whether the table was whole.
func (r *rounder) restore(values []float32) bool {
	t := &r.table
	escaped := reader{rest: t.escaped}
	r.begin()
	for i := range t.rows {
		row, symbols, h, dither := values[i*t.width:][:t.width], t.row(i), t.head(i), t.dither(i)
		if h == exact {
			t.recall(row, symbols, &escaped)
			continue
		}
		widen(r.counts, symbols, dither)
		for at := range escapes(symbols) {
			r.counts[at] = folded(unzigzag(uint32(escaped.count())+escape), dither[at])
		}
		r.decode(row, h, dither)
	}
	return !escaped.failed
}

// isMask is true of zeros with one other value, and of a row that hides tokens: a step to suit it would drown its biases.
func isMask(row []float32, whole spread) bool {
	if whole.squares >= hiding*hiding { // spares most rows the search
		if least := slices.Min(row); least <= hiding && slices.Max(row) < -least/overBias {
			return true
		}
	}
	var value float32
	for _, x := range row {
		if value == 0 {
			value = x
		} else if x != 0 && x != value {
			return false
		}
	}
	return true
}

func (t *table) keep(symbols []byte, row []float32) {
	for at, x := range row {
		switch bits := math.Float32bits(x); bits {
		case 0, 1 << 31: // masks that are made by multiplying have -0
			symbols[at] = zero
		case t.last:
			symbols[at] = repeated
		default:
			symbols[at], t.last, t.escaped = fresh, bits, binary.LittleEndian.AppendUint32(t.escaped, bits)
		}
	}
}

// recall undoes keep.
func (t *table) recall(row []float32, symbols []byte, escaped *reader) {
	clear(row)
	for at, symbol := range symbols {
		if symbol == fresh {
			var bits [4]byte
			copy(bits[:], escaped.bytes(4))
			t.last = binary.LittleEndian.Uint32(bits[:])
		}
		if symbol != zero {
			row[at] = math.Float32frombits(t.last)
		}
	}
}

func escapes(symbols []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := 0; ; at++ {
			skipped := bytes.IndexByte(symbols[at:], escape)
			at += skipped
			if skipped < 0 || !yield(at) {
				return
			}
		}
	}
}
