package activation

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
)

// Symbols are coded by range asymmetric numeral systems (rANS) in several lanes, which take a row's channels in turn and
// share one stream of 16-bit words. The coder goes backwards, so that the decoder goes forwards.

const (
	mostLanes  = 32
	leastState = 1 << 15
	// A kernel reads or writes so many bytes at once, of which it may need none.
	slackBytes = 16
)

// lanes are the state of one block's coding. The kernels know this layout through go_asm.h.
type lanes struct {
	states [mostLanes]uint32
	last   int // a power of two, less one
	model  *model
	// firsts and masks are by channel: see tablesOf.
	firsts, masks []int32
	// words is the stream, and at the place in it.
	words []byte
	at    int
	// rare has a bit for each channel of the last row whose symbol has no slot.
	rare []byte
}

// prepare takes fewer lanes for a small tensor, as each costs four bytes.
func (l *lanes) prepare(classes []byte, values int) {
	l.firsts, l.masks, l.rare = sized(l.firsts, len(classes)), sized(l.masks, len(classes)), sized(l.rare, (len(classes)+63)/64*8)
	for channel, class := range classes {
		l.firsts[channel], l.masks[channel] = tablesOf(int32(class))
	}
	switch {
	case values < 1<<11:
		l.last = 0
	case values < 1<<14:
		l.last = 7
	default:
		l.last = mostLanes - 1
	}
}

// inEights is how many of a row's symbols the kernels take.
func (l *lanes) inEights(width int) int { return inEights(width) * min(l.last, 1) }

func (l *lanes) tableFor(channel int, dither float32) int32 {
	return l.firsts[channel] + int32(max(dither, -dither)*2*quarters)&l.masks[channel]
}

// beginCoding makes room for so many values.
func (l *lanes) beginCoding(values int) {
	l.words = sized(l.words, 2*values+slackBytes)
	l.at = len(l.words)
	for lane := range l.states {
		l.states[lane] = leastState
	}
}

// put codes a row before those that it has coded.
func (l *lanes) put(symbols []byte, dither []float32) {
	clear(l.rare)
	n := l.inEights(len(symbols))
	for i := len(symbols) - 1; i >= n; i-- {
		entry, state := l.model.bySymbol[l.tableFor(i, dither[i])<<8|int32(symbols[i])], l.states[i&l.last]
		frequency, start := entry&0xfff, entry>>12&0xfff
		if state >= frequency<<(31-slotBits) {
			l.at -= 2
			binary.LittleEndian.PutUint16(l.words[l.at:], uint16(state))
			state >>= 16
		}
		l.states[i&l.last] = state/frequency<<slotBits + state%frequency + start
		l.rare[i/8] |= byte(entry / isRare << (i % 8))
	}
	if n > 0 {
		putAVX2(l, &l.model.bySymbol[0], &symbols[0], &dither[0], n)
	}
}

// rareChannels yields those of the last row that was put, from the last to the first.
func (l *lanes) rareChannels() iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := len(l.rare) - 8; at >= 0; at -= 8 {
			for word := binary.LittleEndian.Uint64(l.rare[at:]); word != 0; word &^= 1 << (bits.Len64(word) - 1) {
				if !yield(8*at + bits.Len64(word) - 1) {
					return
				}
			}
		}
	}
}

// appendBlock writes the states of the lanes that are used, and the stream with its length.
func (l *lanes) appendBlock(code []byte) []byte {
	for _, state := range l.states[:min(l.last+1, len(l.firsts))] {
		code = binary.LittleEndian.AppendUint32(code, state)
	}
	return append(binary.AppendUvarint(code, uint64(len(l.words)-l.at)), l.words[l.at:]...)
}

// readBlock undoes appendBlock, and returns the stream's length. A false stream may end early, so a row's worth of room follows it.
func (l *lanes) readBlock(r *reader) (length int) {
	for lane := range min(l.last+1, len(l.firsts)) {
		var state [4]byte
		copy(state[:], r.bytes(4))
		l.states[lane] = binary.LittleEndian.Uint32(state[:]) & math.MaxInt32
	}
	stream := r.bytes(r.count())
	l.words, l.at = sized(l.words, len(stream)+2*len(l.firsts)+slackBytes), 0
	return copy(l.words, stream)
}

// take decodes the next row. A rare symbol comes out as an escape.
func (l *lanes) take(symbols []byte, dither []float32) {
	n := l.inEights(len(symbols))
	if n > 0 {
		takeAVX2(l, &l.model.bySlot[0], &symbols[0], &dither[0], n)
	}
	for i := n; i < len(symbols); i++ {
		state := l.states[i&l.last]
		entry := l.model.bySlot[l.tableFor(i, dither[i])<<slotBits|int32(state%slots)]
		state = entry&0xfff*(state>>slotBits) + entry>>12&0xfff
		if state < leastState {
			state, l.at = state<<16|uint32(binary.LittleEndian.Uint16(l.words[l.at:])), l.at+2
		}
		l.states[i&l.last], symbols[i] = state, byte(entry>>24)
	}
}
