package activation

import "slices"

const tileRows = 8

// A sorter moves symbols between a table and the streams of their classes. It takes a tile of rows at a time, in which
// each channel's symbols stay together, and so move as one word.
type sorter struct {
	classes []byte          // by channel
	counts  [classCount]int // of channels
	ranks   []int           // of each channel, in the order of the classes
	// Where each word of a whole tile is among its rows, and among its channels. Eight words make a square.
	inRows, inChannels []int
	tile, sorted       []byte
}

// streams ranks the channels, and returns the room for each class's symbols.
func (s *sorter) streams(t *table) (streams [classCount][]byte) {
	s.counts = [classCount]int{}
	for _, class := range s.classes {
		s.counts[class]++
	}
	s.sorted, s.tile = sized(s.sorted, len(t.symbols)), sized(s.tile, min(t.rows, tileRows)*t.width)
	var next [classCount + 1]int
	for class, count := range s.counts {
		next[class+1] = next[class] + count
		streams[class] = s.sorted[t.rows*next[class] : t.rows*next[class+1]]
	}
	s.ranks, s.inRows, s.inChannels = s.ranks[:0], s.inRows[:0], s.inChannels[:0]
	for channel, class := range s.classes {
		if s.ranks = append(s.ranks, next[class]); t.rows >= tileRows {
			s.inRows, s.inChannels = append(s.inRows, channel%8*t.width+channel&^7), append(s.inChannels, tileRows*next[class])
		}
		next[class]++
	}
	return streams
}

// inSquares is how many of a tile's channels the kernel takes.
func inSquares(rows, width int) int { return rows / tileRows * inEights(width) }

func (s *sorter) sort(t *table, streams [classCount][]byte) {
	for symbols := range slices.Chunk(t.symbols, tileRows*t.width) {
		rows, tile := len(symbols)/t.width, s.tile
		done := inSquares(rows, t.width)
		if done > 0 {
			transposeAVX2(&tile[0], &s.inChannels[0], &symbols[0], &s.inRows[0], done)
		}
		for channel := done; channel < t.width; channel++ {
			for row := range rows {
				tile[rows*s.ranks[channel]+row] = symbols[row*t.width+channel]
			}
		}
		for class, count := range &s.counts {
			if n := rows * count; n > 0 {
				streams[class], tile = streams[class][copy(streams[class], tile[:n]):], tile[n:]
			}
		}
	}
}

func (s *sorter) unsort(t *table, streams [classCount][]byte) {
	for symbols := range slices.Chunk(t.symbols, tileRows*t.width) {
		rows, tile := len(symbols)/t.width, s.tile[:0]
		for class, count := range &s.counts {
			if n := rows * count; n > 0 {
				tile, streams[class] = append(tile, streams[class][:n]...), streams[class][n:]
			}
		}
		done := inSquares(rows, t.width)
		if done > 0 {
			transposeAVX2(&symbols[0], &s.inRows[0], &tile[0], &s.inChannels[0], done)
		}
		for channel := done; channel < t.width; channel++ {
			for row := range rows {
				symbols[row*t.width+channel] = tile[rows*s.ranks[channel]+row]
			}
		}
	}
}
