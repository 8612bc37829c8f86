package activation

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// Packing loses nothing, so it may look at all rows. The rounded ones go through the lanes, in blocks that decode each by
// itself. The little else that a table has gets Huffman codes.

const (
	blockSymbols = 128 << 10
	// Fewer rows do not repay a class for each channel.
	leastClassedRows = 6
	// A shape is chosen by so many values at most.
	sampledValues = 2048
)

type packer struct {
	lanes
	classes []byte // by channel
	// rounded lists the rows that are. The others' symbols are in plain, and rares has those that had no slot.
	rounded      []int
	plain, rares []byte
	huffman      huff0.Scratch
}

func (p *packer) pack(code []byte, t *table) []byte {
	p.listRows(t)
	p.classify(t)
	p.prepare(p.classes, len(t.symbols))
	shape := p.chooseShape(t)
	code = p.compress(p.compress(binary.AppendUvarint(code, uint64(t.seed)), t.heads[:t.rows]), t.heads[t.rows:])
	code, p.rares = p.compress(append(code, byte(shape)), p.classes), p.rares[:0]
	for rows := range p.blocks(t) {
		p.beginCoding(len(rows) * t.width)
		before := len(p.rares)
		for _, i := range slices.Backward(rows) {
			p.put(t.row(i), t.dither(i))
			for channel := range p.rareChannels() {
				p.rares = append(p.rares, t.row(i)[channel])
			}
		}
		slices.Reverse(p.rares[before:])
		code = p.appendBlock(code)
	}
	p.plain = p.plain[:0]
	for row := range t.exactRows() {
		p.plain = append(p.plain, row...)
	}
	code = binary.AppendUvarint(binary.AppendUvarint(code, uint64(len(p.rares))), uint64(len(t.escaped)))
	return p.compress(p.compress(p.compress(code, p.rares), t.escaped), p.plain)
}

// unpack fills a table that has its shape, and reports whether the code was whole.
func (p *packer) unpack(t *table, r *reader) bool {
	const mostEscapedBytes = binary.MaxVarintLen32 // for a value
	t.seed, p.classes = uint32(r.count()), sized(p.classes, t.width)
	if !p.expand(r, t.heads[:t.rows], t.heads[t.rows:]) {
		return false
	}
	shape := r.count()
	if shape >= len(models()) || !p.expand(r, p.classes) || slices.Max(p.classes) >= classCount {
		return false
	}
	p.listRows(t)
	p.prepare(p.classes, len(t.symbols))
	p.model = models()[shape]
	for rows := range p.blocks(t) {
		length := p.readBlock(r)
		for _, i := range rows {
			p.take(t.row(i), t.dither(i))
			if p.at > length {
				return false
			}
		}
	}
	p.rares = sized(p.rares, min(r.count(), len(t.symbols)))
	t.escaped = sized(t.escaped, min(r.count(), mostEscapedBytes*len(t.symbols)))
	p.plain = sized(p.plain, (t.rows-len(p.rounded))*t.width)
	return p.expand(r, p.rares, t.escaped, p.plain) && p.fillIn(t)
}

// fillIn puts the rare symbols and the exact rows into their places, and reports whether there were enough.
func (p *packer) fillIn(t *table) bool {
	rares, plain := p.rares, p.plain
	for _, i := range p.rounded {
		for channel := range escapes(t.row(i)) {
			if len(rares) == 0 {
				return false
			}
			t.row(i)[channel], rares = rares[0], rares[1:]
		}
	}
	for row := range t.exactRows() {
		plain = plain[copy(row, plain):]
	}
	return true
}

func (p *packer) listRows(t *table) {
	p.rounded = p.rounded[:0]
	for i := range t.rows {
		if t.head(i) != exact {
			p.rounded = append(p.rounded, i)
		}
	}
}

func (p *packer) blocks(t *table) iter.Seq[[]int] {
	return slices.Chunk(p.rounded, max(1, 2*blockSymbols/t.width))
}

func (p *packer) classify(t *table) {
	p.classes = sized(p.classes, t.width)
	rows, all := float32(max(1, len(p.rounded))), float32(0)
	for _, roots := range t.roots {
		all += roots / float32(t.width)
	}
	for channel, roots := range t.roots {
		if rows < leastClassedRows {
			roots = all
		}
		p.classes[channel] = classOf(roots / rows)
	}
}

// chooseShape takes the model in which a sample of the symbols is shortest, and returns its index.
func (p *packer) chooseShape(t *table) int {
	const stride, rareBits = 1_000_003, 8 // a prime, so that the sample is of all rows and channels
	values, lengths := len(p.rounded)*t.width, make([]float32, len(models()))
	for try := range min(sampledValues, values/8) {
		at := int(int64(try) * stride % int64(values))
		row, channel := p.rounded[at/t.width], at%t.width
		index := p.tableFor(channel, t.dither(row)[channel])<<8 | int32(t.row(row)[channel])
		for shape, m := range models() {
			lengths[shape] += bitsOf[m.bySymbol[index]&0xfff] + float32(m.bySymbol[index]/isRare*rareBits)
		}
	}
	shape := slices.Index(lengths, slices.Min(lengths))
	p.model = models()[shape]
	return shape
}

// bitsOf is the length of a symbol, by its frequency.
var bitsOf = func() (lengths [slots]float32) {
	for frequency := range lengths {
		lengths[frequency] = float32(math.Log2(slots / float64(frequency)))
	}
	return lengths
}()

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
