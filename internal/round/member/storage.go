package member

import (
	"io"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/vector"
)

// Storage is where a member puts bytes. It may fail or return garbage: that costs time, never a right answer.
type Storage interface {
	// NewStash returns an empty place for one step's parts.
	NewStash() Stash
	// NewFile returns an empty place for one result of a step.
	NewFile(step uint64, sizeBytes int64) (File, error)
	// NewScratch returns an empty place that need not outlast the process. It is called without a lock.
	NewScratch(sizeBytes int64) (File, error)
}

// A Key names a chunk in a stash. Sources are numbered: first the seats, then the groups.
type Key struct{ Source, Chunk int }

// A Stash keeps chunks until the round ends, so that a repair need not move them again.
type Stash interface {
	Put(key Key, data []byte, checksum uint32) error
	// Get returns a chunk, good until the next call, or false if it is missing or damaged.
	Get(key Key) ([]byte, bool)
	Close()
}

// A File holds one vector.
type File interface {
	io.ReaderAt
	io.WriterAt
	Remove()
}

// A source is a vector whose chunks are checked as they are read.
type source struct {
	layout      vector.Layout
	reader      io.ReaderAt
	fingerprint vector.Fingerprint
}

// read appends a chunk to buffer and returns it, or false if it is no longer what was fingerprinted.
func (s source) read(chunk int, buffer []byte) ([]byte, bool) {
	size := s.layout.Size(chunk)
	data := slices.Grow(buffer, size)[len(buffer):][:size]
	_, err := s.reader.ReadAt(data, s.layout.Offset(chunk))
	return data, err == nil && vector.Checksum(data) == s.fingerprint.Checksum(chunk)
}

// A Result is one average, whole or in the making. All its chunks have the same tag.
type Result struct {
	File File
	// OnDisk and DiskFailed are set by whoever syncs the file, once the result is whole.
	OnDisk, DiskFailed bool

	source
	step    uint64
	tag     uint64
	have    vector.Set
	missing int
	digest  vector.Digest
}

func newResult(storage Storage, layout vector.Layout, step, tag uint64) (*Result, error) {
	file, err := storage.NewFile(step, layout.Bytes())
	if err != nil {
		return nil, err
	}
	return &Result{
		File: file, source: source{layout, file, vector.NewFingerprint(layout)},
		step: step, tag: tag, missing: layout.Chunks(),
	}, nil
}

func (r *Result) whole() bool { return r.missing == 0 }

// add stores a chunk that the result lacks.
func (r *Result) add(chunk int, data []byte) error {
	if _, err := r.File.WriteAt(data, r.layout.Offset(chunk)); err != nil {
		return err
	}
	r.fingerprint.Add(chunk, data)
	r.have.Add(chunk)
	if r.missing--; r.whole() {
		r.digest = r.fingerprint.Digest()
	}
	return nil
}

// chunk reads a chunk, and forgets it if the file has damaged it.
func (r *Result) chunk(chunk int, buffer []byte) ([]byte, bool) {
	if !r.have.Has(chunk) {
		return nil, false
	}
	data, ok := r.read(chunk, buffer)
	if !ok {
		r.Forget(chunk)
	}
	return data, ok
}

// Forget drops a damaged chunk, so that it is moved again.
func (r *Result) Forget(chunk int) {
	if r.have.Has(chunk) {
		r.have.Remove(chunk)
		r.missing++
		r.OnDisk = false
	}
}

func (r *Result) clear() { r.have, r.missing = nil, r.layout.Chunks() }

func (r *Result) discard() {
	r.File.Remove()
	r.clear()
}

// A Reading reads a whole result back. That is slow, and needs no lock.
type Reading struct{ source }

// Reading returns one for the result as it is now.
func (r *Result) Reading() Reading { return Reading{source{r.layout, r.reader, r.fingerprint.Clone()}} }

// Audit lists the damaged chunks.
func (r Reading) Audit() []int {
	damaged, _ := r.each(r.layout, func(*vector.Recoder, int, []byte) error { return nil })
	return damaged
}

// Decode is an Audit that also writes the result as float32 values. It takes the layout from the result's
// receipt, since a file from an earlier life does not tell its codec.
func (r Reading) Decode(layout vector.Layout, output io.WriterAt) (damaged []int, err error) {
	return r.each(layout, func(recoder *vector.Recoder, chunk int, coded []byte) error {
		return recoder.Decode(output, chunk, coded)
	})
}

// each shows the sound chunks to use, on several cores, and lists the others.
func (r Reading) each(layout vector.Layout, use func(*vector.Recoder, int, []byte) error) (damaged []int, err error) {
	var mu sync.Mutex
	err = vector.Recode(layout, func(recoder *vector.Recoder, chunk int) error {
		if coded, ok := r.read(chunk, recoder.Buffer()); ok {
			return use(recoder, chunk, coded)
		}
		mu.Lock()
		defer mu.Unlock()
		damaged = append(damaged, chunk)
		return nil
	})
	return damaged, err
}
