package quantize

import (
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Two vectors that are nearly alike, and have one coding, differ in few of their codes, and there by one level. A
// correction lists the bits that differ. It loses nothing, so it changes how bytes travel and never what they are.
//
// The levels are first put in Gray code, in which neighbours differ in one bit. Then each field of the blocks, the scale
// or a plane, has the gaps between its differing bits in a Rice code, whose parameter comes first.

const parameterBits = 4

// CorrectionShare is about how large a correction is beside what it corrects, if the two vectors' squared distance is
// some share of their squared norm.
func (b Bits) CorrectionShare(distance float64) float64 {
	if b == Lossless {
		return 1
	}
	// This is the entropy of a normal change that is rounded to steps whose noise is the precision's.
	waste := 1.2 // for coding each plane by itself
	if b.IsRate() {
		waste = 0.95 // and less, as the rounding is the same both times
	}
	entropy := math.Log2(1 + math.Sqrt(2*math.Pi*math.E*distance/(12*b.Noise())))
	return min(1, (waste*entropy+b.PerValue()-b.Nominal())/b.PerValue())
}

// AppendCorrection appends what turns one coded chunk into another. The precision must be a lossy one.
func (b Bits) AppendCorrection(buffer, from, to []byte) []byte {
	if b.IsRate() {
		return b.appendSheetCorrection(buffer, from, to)
	}
	differing := make([]byte, len(from))
	subtle.XORBytes(differing, from, to)
	for plane := int(b) - 1; plane > 1; plane-- {
		b.addPlaneBefore(differing, plane)
	}
	w := bitWriter{bytes: buffer}
	var places []int
	for field := range 1 + int(b) {
		start, size := fieldOf(field)
		places = places[:0]
		end := 0
		for block := range slices.Chunk(differing, b.blockBytes()) {
			for pair := range slices.Chunk(block[start:start+size], 2) {
				for rest := binary.LittleEndian.Uint16(pair); rest != 0; rest &= rest - 1 {
					places = append(places, end+bits.TrailingZeros16(rest))
				}
				end += 16
			}
		}
		w.writeGaps(append(places, end))
	}
	return w.finish()
}

// Correct changes coded blocks in place. It reports false, and leaves them alone, if the correction does not suit them.
func (b Bits) Correct(coded, correction []byte) bool {
	if b.IsRate() {
		return b.correctSheet(coded, correction)
	}
	differing, r := make([]byte, len(coded)), bitReader{bytes: correction}
	for field := range 1 + int(b) {
		start, size := fieldOf(field)
		shift, end := bits.TrailingZeros(uint(8*size)), len(coded)/b.blockBytes()*8*size
		parameter := r.read(parameterBits)
		place := r.readGap(parameter)
		for ; place < end && !r.overran; place += 1 + r.readGap(parameter) {
			differing[place>>shift*b.blockBytes()+start+place>>3&(size-1)] |= 1 << (place & 7)
		}
		if place != end || r.overran {
			return false
		}
	}
	for plane := 2; plane < int(b); plane++ {
		b.addPlaneBefore(differing, plane)
	}
	subtle.XORBytes(coded, coded, differing)
	return true
}

// fieldOf says where a block has its scale, which is field 0, and its planes.
func fieldOf(field int) (start, size int) {
	if field == 0 {
		return 0, scaleBytes
	}
	return scaleBytes + (field-1)*planeBytes, planeBytes
}

// addPlaneBefore is one step to or from the Gray code, in every block.
func (b Bits) addPlaneBefore(coded []byte, plane int) {
	for at := scaleBytes + plane*planeBytes; at < len(coded); at += b.blockBytes() {
		for word := at; word < at+planeBytes; word += 8 {
			binary.LittleEndian.PutUint64(coded[word:], binary.LittleEndian.Uint64(coded[word:])^binary.LittleEndian.Uint64(coded[word-planeBytes:]))
		}
	}
}

// A bitWriter fills each byte from its lowest bit.
type bitWriter struct {
	bytes   []byte
	pending uint64
	count   int
}

func (w *bitWriter) write(value, count int) {
	w.pending, w.count = w.pending|uint64(value)<<w.count, w.count+count
	for ; w.count >= 8; w.count -= 8 {
		w.bytes, w.pending = append(w.bytes, byte(w.pending)), w.pending>>8
	}
}

// writeGaps takes rising places. Each gap is its high part in zeros, a one, and its low bits.
func (w *bitWriter) writeGaps(places []int) {
	meanGap := places[len(places)-1] / len(places)
	parameter, next := min(max(0, bits.Len(uint(meanGap*3/4))-1), 1<<parameterBits-1), 0
	w.write(parameter, parameterBits)
	for _, place := range places {
		gap := place - next
		w.write(0, gap>>parameter)
		w.write(1|gap&(1<<parameter-1)<<1, 1+parameter)
		next = place + 1
	}
}

func (w *bitWriter) finish() []byte {
	w.write(0, -w.count&7)
	return w.bytes
}

type bitReader struct {
	bytes   []byte
	at      int // in bits
	overran bool
}

// peek returns at least the next 56 bits, with zeros beyond the end.
func (r *bitReader) peek() uint64 {
	rest := r.bytes[min(r.at>>3, len(r.bytes)):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		return binary.LittleEndian.Uint64(padded[:]) >> (r.at & 7)
	}
	return binary.LittleEndian.Uint64(rest) >> (r.at & 7)
}

func (r *bitReader) read(count int) int {
	value := int(r.peek() & (1<<count - 1))
	r.skip(count)
	return value
}

func (r *bitReader) skip(count int) {
	r.at += count
	r.overran = r.at > 8*len(r.bytes)
}

func (r *bitReader) readGap(parameter int) (gap int) {
	const window = 56 - 1<<parameterBits // so that the low bits are in the same peek
	for !r.overran {
		next := r.peek()
		zeros := min(window, bits.TrailingZeros64(next))
		if gap += zeros << parameter; zeros < window {
			r.skip(zeros + 1 + parameter)
			return gap | int(next>>(zeros+1))&(1<<parameter-1)
		}
		r.skip(zeros)
	}
	return gap
}
