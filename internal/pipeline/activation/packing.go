package activation

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// Channels differ in size, and so in the bits that they need. They are sorted into classes by size, and each class has
// Huffman codes of its own. That loses nothing, so it may look at all rows.

const (
	classCount   = 17 // two to an octave of a byte
	sampledRows  = 128
	blockSymbols = 128 << 10
	// Fewer rows do not repay the list of classes, and fewer values not the Huffman tables of narrow ones.
	leastClassedRows, leastFineValues = 16, 50_000
)

type packer struct {
	sorter
	huffman huff0.Scratch
}

func (p *packer) pack(code []byte, t *table) []byte {
	p.classify(t)
	streams := p.streams(t)
	p.sort(t, streams)
	code = binary.AppendUvarint(binary.AppendUvarint(code, uint64(t.seed)), uint64(len(t.escaped)))
	for _, stream := range append([][]byte{t.escaped, t.heads[:t.rows], t.heads[t.rows:], p.classes}, streams[:]...) {
		code = p.compress(code, stream)
	}
	return code
}

// unpack fills a table that has its shape, and reports whether the code was whole.
func (p *packer) unpack(t *table, r *reader) bool {
	const mostEscapedBytes = binary.MaxVarintLen32 // for a value
	t.seed = uint32(r.count())
	t.escaped, p.classes = sized(t.escaped, min(r.count(), mostEscapedBytes*len(t.symbols))), sized(p.classes, t.width)
	if !p.expand(r, t.escaped, t.heads[:t.rows], t.heads[t.rows:], p.classes) || slices.Max(p.classes) >= classCount {
		return false
	}
	streams := p.streams(t)
	if !p.expand(r, streams[:]...) {
		return false
	}
	p.unsort(t, streams)
	return true
}

func (p *packer) classify(t *table) {
	p.classes = sized(p.classes, t.width)
	if t.rows < leastClassedRows {
		clear(p.classes)
		return
	}
	sums, rows := make([]uint16, t.width), min(t.rows/2, sampledRows)
	for i := range rows {
		// Not at even distances, which might all be the first tokens of sequences.
		for channel, symbol := range t.row(i*t.rows/rows + i%(t.rows/rows)) {
			sums[channel] += uint16(symbol)
		}
	}
	perOctave := 2.0
	if len(t.symbols) < leastFineValues {
		perOctave = 0.9
	}
	for channel, sum := range sums {
		p.classes[channel] = byte(perOctave * math.Log2(1+float64(sum)/float64(rows)))
	}
}

// compress writes each block with its length: that of the block if it is as it was, and 1 if its symbols are all the same.
func (p *packer) compress(code, stream []byte) []byte {
	p.huffman.Reuse = huff0.ReusePolicyNone
	for block := range slices.Chunk(stream, blockSymbols) {
		if short, _, err := huff0.Compress4X(block, &p.huffman); err == nil {
			block = short
		} else if errors.Is(err, huff0.ErrUseRLE) {
			block = block[:1]
		}
		code = append(binary.AppendUvarint(code, uint64(len(block))), block...)
	}
	return code
}

func (p *packer) expand(r *reader, streams ...[]byte) bool {
	for _, stream := range streams {
		for block := range slices.Chunk(stream, blockSymbols) {
			if !p.expandBlock(block, r.bytes(r.count())) {
				return false
			}
		}
	}
	return true
}

func (p *packer) expandBlock(block, short []byte) bool {
	switch len(short) {
	case len(block):
		copy(block, short)
	case 1:
		for i := range block {
			block[i] = short[0]
		}
	default:
		_, rest, err := huff0.ReadTable(short, &p.huffman)
		if err != nil {
			return false
		}
		whole, err := p.huffman.Decoder().Decompress4X(block[:0], rest)
		return err == nil && len(whole) == len(block)
	}
	return true
}
