package quantize

import "encoding/binary"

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

func (w *bitWriter) finish() []byte {
	w.write(0, -w.count&7)
	return w.bytes
}

type bitReader struct {
	bytes []byte
	at    int // in bits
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
	r.at += count
	return value
}
