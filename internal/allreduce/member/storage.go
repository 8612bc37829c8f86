package member

import (
	"io"
	"slices"

	"github.com/commonweal/swarmweave/internal/vector"
)

// Storage is where a member puts bytes. It may fail or return garbage: that costs time, never a right answer.
type Storage interface {
	// NewPartStore returns an empty place for one step's parts.
	NewPartStore() PartStore
	// NewFile returns an empty place for one result of a step. A later life needs the layout's bits to read it.
	NewFile(step uint64, layout vector.Layout) (File, error)
	// NewScratch returns an empty place that need not outlast the process. It is called without a lock.
	NewScratch(sizeBytes int64) (File, error)
}

// A Key names a chunk in a part store. A source is a seat, or for a mean, -1 less its group. Corrections have the lowest.
// The chunk of a preview is -1 less its number.
type Key struct{ Source, Chunk int }

// A PartStore keeps chunks until the round ends, so that a repair need not move them again.
type PartStore interface {
	Put(key Key, data []byte, checksum uint32) error
	// Get returns a chunk, good until the next call, or false if it is missing or damaged.
	Get(key Key) ([]byte, bool)
	// Delete makes room for another chunk.
	Delete(key Key)
	Close()
}

// A File holds one vector.
type File interface {
	io.ReaderAt
	io.WriterAt
	Remove()
}

// A Doubter is a file that may hold the last copy of something. If it was whole and has then failed a read, Doubt is
// called in place of Remove, as the fault may pass.
type Doubter interface{ Doubt() }

// A source is a vector whose chunks are checked as they are read.
type source struct {
	layout      vector.Layout
	reader      io.ReaderAt
	fingerprint vector.Fingerprint
	seals       seals // in the fingerprint's place
}

// read appends a chunk to buffer and returns it, or false if it is no longer what was fingerprinted.
func (s source) read(chunk int, buffer []byte) ([]byte, bool) {
	size := s.layout.Size(chunk)
	data := slices.Grow(buffer, size)[len(buffer):][:size]
	_, err := s.reader.ReadAt(data, s.layout.Offset(chunk))
	if s.seals != nil {
		return data, err == nil && s.seals.agree(chunk, data)
	}
	return data, err == nil && vector.Checksum(data) == s.fingerprint.Checksum(chunk)
}
