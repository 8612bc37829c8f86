package station

// A relay may be slower than both ends, and serves others too. So a sender keeps only a window of bytes on their way
// through one. A relay keeps the order of one sender's frames, so the echo of a note says that all before it have
// arrived, or never will.

const leastWindowBytes = 4 * chunkBytes

// A window counts the bytes that have left for one neighbour through a relay.
type window struct {
	sent, marked, gone int
	marks              []mark
}

// A mark is how much had been sent when a note was written.
type mark struct {
	note uint64
	sent int
}

func (w *window) mark(note uint64) {
	if w.sent > w.marked {
		w.marks, w.marked = append(w.marks, mark{note, w.sent}), w.sent
	}
}

func (w *window) echo(note uint64) {
	for len(w.marks) > 0 && w.marks[0].note <= note {
		w.gone, w.marks = w.marks[0].sent, w.marks[1:]
	}
}

func (n *neighbour) isRelayed() bool { return n.hop != n.Peer }

func (n *neighbour) isWindowFull() bool {
	return n.isRelayed() && n.window.sent-n.window.gone >= n.windowBytes
}

// noteSent counts a chunk, and calls for a note to follow each quarter of the window.
func (n *neighbour) noteSent(bytes int) {
	if n.isRelayed() {
		n.window.sent += bytes
		n.urgent = n.urgent || n.window.sent-n.window.marked >= n.windowBytes/4
	}
}
