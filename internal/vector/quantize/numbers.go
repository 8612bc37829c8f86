package quantize

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// A sheet's numbers are entropy coded with rANS (Duda 2013), by their own frequencies. A small number is its own token.
// A large one's token gives its two highest bits, and its other bits are kept as they are.

const (
	numberBits = 22
	tokenKinds = 158 // at the most, which is with 128 small numbers

	slotBits = 11
	slots    = 1 << slotBits
	// Four states take turns, with two tokens each, so that a processor can work on them at once.
	lanes, laneTokens = 4, 2
	turnTokens        = lanes * laneTokens
	lowestState       = 1 << 31
	mostWords         = sheetValues / laneTokens
)

type numbers struct {
	smallBits   int // a small number has no more
	count       int
	tokens      [sheetValues]byte
	frequencies []uint32 // by token; they add up to slots
	lowOut      bitWriter
	lowIn       bitReader
	stream      []byte // the states and the words, as read
	words       [mostWords]uint32
	usedWords   int                 // the others are zeros
	table       [slots + 7]decoding // eight are written at a time
}

func (n *numbers) small() byte { return 1 << n.smallBits }

func (n *numbers) kinds() int { return int(n.small()) + 2*(numberBits-n.smallBits) }

func (n *numbers) reset() { n.count, n.lowOut = 0, bitWriter{bytes: n.lowOut.bytes[:0]} }

// extend makes room for so many more tokens.
func (n *numbers) extend(count int) []byte {
	n.count += count
	return n.tokens[n.count-count : n.count]
}

// padded has the tokens of whole turns.
func (n *numbers) padded() []byte {
	return n.tokens[:max(1, (n.count+turnTokens-1)/turnTokens)*turnTokens]
}

// split returns a number's token, and keeps its low bits.
func (n *numbers) split(number uint32) byte {
	if number < uint32(n.small()) {
		return byte(number)
	}
	low := bits.Len32(number) - 2
	n.lowOut.write(int(number&(1<<low-1)), low)
	return n.small() + byte(2*(low+1-n.smallBits)) + byte(number>>low&1)
}

// join undoes split.
func (n *numbers) join(token byte) uint32 {
	if token < n.small() {
		return uint32(token)
	}
	low := int(token-n.small())/2 + n.smallBits - 1
	return uint32(2+token&1)<<low | uint32(n.lowIn.read(low))
}

// nextLarge finds the first decoded token of a large number from some place on, or else the end.
func (n *numbers) nextLarge(tokens []byte, at int) int {
	if len(n.frequencies) <= int(n.small()) {
		return len(tokens)
	}
	smallOnly := lowBits * uint64(n.small()-1)
	for ; at+8 <= len(tokens); at += 8 {
		if large := binary.LittleEndian.Uint64(tokens[at:]) &^ smallOnly; large != 0 {
			return at + bits.TrailingZeros64(large)/8
		}
	}
	for at < len(tokens) && tokens[at] < n.small() {
		at++
	}
	return at
}

// tokenCosts is by frequency, in 1024ths of a bit. The two that are added outweigh all that rANS can lose by rounding.
// No logarithm here is close enough to a whole number for processors to differ, unless it is one.
var tokenCosts = func() (costs [slots + 1]int) {
	for frequency := 1; frequency <= slots; frequency++ {
		costs[frequency] = 1024*slotBits + 2 - int(1024*math.Log2(float64(frequency)))
	}
	return costs
}()

// measure sets the frequencies, and returns the most bytes that appendTo could then add.
func (n *numbers) measure() int {
	tokens := n.padded()
	clear(tokens[n.count:])
	counts := countTokens(tokens)
	n.frequencies = n.frequencies[:0]
	total := uint32(0)
	for _, count := range counts[:n.kinds()] {
		frequency := max(min(1, count), (2*slots*count+uint32(len(tokens)))/uint32(2*len(tokens)))
		n.frequencies, total = append(n.frequencies, frequency), total+frequency
	}
	commonest := func() *uint32 { return &n.frequencies[slices.Index(n.frequencies, slices.Max(n.frequencies))] }
	for ; total > slots; total-- {
		*commonest()--
	}
	*commonest() += slots - total
	for n.frequencies[len(n.frequencies)-1] == 0 {
		n.frequencies = n.frequencies[:len(n.frequencies)-1]
	}
	size, cost := 1+2+len(n.lowOut.finish())+8*lanes, 0
	for token, frequency := range n.frequencies {
		size, cost = size+1+min(1, int(frequency>>7)), cost+int(counts[token])*tokenCosts[frequency]
	}
	return size + 4*(cost/(32*1024))
}

func countTokens(tokens []byte) (counts [tokenKinds]uint32) {
	var each [turnTokens][256]uint16 // apart, so that no addition waits for the last
	for ; len(tokens) >= turnTokens; tokens = tokens[turnTokens:] {
		each[0][tokens[0]]++
		each[1][tokens[1]]++
		each[2][tokens[2]]++
		each[3][tokens[3]]++
		each[4][tokens[4]]++
		each[5][tokens[5]]++
		each[6][tokens[6]]++
		each[7][tokens[7]]++
	}
	for i := range each {
		for token := range counts {
			counts[token] += uint32(each[i][token])
		}
	}
	return counts
}

func (n *numbers) appendTo(b []byte) []byte {
	var table [tokenKinds]encoding
	b = append(b, byte(len(n.frequencies)))
	start := uint64(0)
	for token, frequency := range n.frequencies {
		b = binary.AppendUvarint(b, uint64(frequency))
		if frequency > 0 {
			table[token], start = newEncoding(start, uint64(frequency)), start+uint64(frequency)
		}
	}
	b = append(binary.LittleEndian.AppendUint16(b, uint16(len(n.lowOut.bytes))), n.lowOut.bytes...)
	states := [lanes]uint64{lowestState, lowestState, lowestState, lowestState}
	words := encodeTokens(&states, &n.words, n.padded(), &table)
	n.usedWords = max(n.usedWords, min(words+1, mostWords)) // the kernel writes one ahead
	for _, state := range states {
		b = binary.LittleEndian.AppendUint64(b, state)
	}
	for _, word := range slices.Backward(n.words[:words]) {
		b = binary.LittleEndian.AppendUint32(b, word)
	}
	return b
}

// read finds the fields of so many coded numbers, and reports whether they are sound.
func (n *numbers) read(b []byte, count int) bool {
	if len(b) == 0 || int(b[0]) > n.kinds() {
		return false
	}
	kinds, b, total := int(b[0]), b[1:], uint64(0)
	n.count, n.frequencies = count, n.frequencies[:0]
	for range kinds {
		frequency, size := binary.Uvarint(b)
		if size < 1 || size > 2 {
			return false
		}
		n.frequencies, total, b = append(n.frequencies, uint32(frequency)), total+frequency, b[size:]
	}
	if total != slots || len(b) < 2 {
		return false
	}
	end := 2 + int(binary.LittleEndian.Uint16(b))
	if len(b) < end+8*lanes {
		return false
	}
	n.lowIn, n.stream = bitReader{bytes: b[2:end]}, b[end:]
	return true
}

// decode sets the tokens of what was read. Words beyond its end are zeros.
func (n *numbers) decode() {
	start := uint32(0)
	for token, frequency := range n.frequencies {
		countUp(n.table[start:], decoding(frequency<<20|uint32(token)), int(frequency))
		start += frequency
	}
	var states [lanes]uint64
	for lane := range states {
		states[lane] = binary.LittleEndian.Uint64(n.stream[8*lane:])
	}
	stream := n.stream[8*lanes:]
	words := n.words[:min(len(stream)/4, mostWords)]
	getFloats(unsafe.Slice((*float32)(unsafe.Pointer(&n.words)), len(words)), stream)
	clear(n.words[len(words):max(len(words), n.usedWords)])
	n.usedWords = len(words)
	decodeTokens(&states, &n.words, n.padded(), (*[slots]decoding)(n.table[:]))
}

// A decoding is of one slot: its token's frequency from bit 20, its rank among that token's slots from bit 8, and the token.
type decoding uint32

// An encoding is of one token. It divides by the frequency with a product, which is exact below 2^63 (Alverson 1991).
// rate_amd64.s knows its layout.
type encoding struct {
	reciprocal, shift, others, start, frequency uint64
	_                                           [3]uint64
}

func newEncoding(start, frequency uint64) encoding {
	e := encoding{others: slots - frequency, start: start, frequency: frequency}
	if frequency == 1 { // the product then gives one too few
		e.reciprocal, e.start = math.MaxUint64, start+e.others
		return e
	}
	e.shift = uint64(bits.Len64(frequency-1)) - 1
	e.reciprocal, _ = bits.Div64(1<<e.shift, frequency-1, frequency)
	return e
}

func (e *encoding) push(state uint64) uint64 {
	high, _ := bits.Mul64(state, e.reciprocal)
	return state + e.start + high>>(e.shift&63)*e.others
}
