package member

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A Result is one average, whole or in the making. All its chunks have the same tag.
type Result struct {
	errors distortions // of its coding, if that is a rate

	File File
	// OnDisk says that the file was synced when the result was whole.
	OnDisk              bool
	syncing, syncFailed bool
	wasOnDisk           bool // until it was spoilt
	isRefused           bool // its file did not take the last chunk
	restored            bool // from an earlier life
	// AskedAt is when another peer last wanted some of it.
	AskedAt time.Time

	source
	step uint64
	// The chunks name only the membership. The tag, like a receipt's, covers the codings too.
	membership, tag uint64
	decoding        *Decoding
	have            vector.Set
	missing         int
	digest          vector.Digest
	digestAgain     uint32     // the checksum of a second computation
	index           *indexFile // what its chunks must hash to, or nil
}

func newResult(storage Storage, layout vector.Layout, step, tag uint64) (*Result, error) {
	file, err := storage.NewFile(step, layout)
	if err != nil {
		return nil, err
	}
	return &Result{
		File: file, source: source{layout: layout, reader: file, fingerprint: vector.NewFingerprint(layout)},
		step: step, tag: tag, missing: layout.Chunks(),
	}, nil
}

// BeginSync reports whether the caller should sync the file of a whole result, and then call EndSync.
// Only one sync runs at a time, or a second that failed would take back what the first has promised.
func (r *Result) BeginSync() bool {
	if r.OnDisk || r.syncFailed || r.syncing {
		return false
	}
	r.syncing = true
	return true
}

// EndSync takes whether the sync has succeeded.
func (r *Result) EndSync(ok bool) { r.OnDisk, r.syncFailed, r.syncing = ok, !ok, false }

// HasFailedSync reports whether its file will never count as on disk.
func (r *Result) HasFailedSync() bool { return r.syncFailed }

func (r *Result) whole() bool { return r.missing == 0 }

// isSpoilt is true of a result that was whole until a read of it failed or gave other bytes.
func (r *Result) isSpoilt() bool { return !r.whole() && r.digest != vector.Digest{} }

func (r *Result) matches(receipt *pb.Receipt) bool {
	return r.whole() && bytes.Equal(r.digest[:], receipt.Digest)
}

var errFalse = errors.New("the chunk is not the vector's")

// add stores a chunk that the result lacks.
func (r *Result) add(chunk int, data []byte) error { return r.addUnpacked(chunk, data, nil) }

func (r *Result) addUnpacked(chunk int, data []byte, u *unpacking) error {
	r.fingerprint.Add(chunk, data)
	if r.index != nil && r.fingerprint.Hash(chunk) != r.index.hash(chunk) {
		return errFalse
	}
	_, err := r.File.WriteAt(data, r.layout.Offset(chunk))
	r.isRefused = err != nil
	if r.isRefused {
		return err
	}
	r.decode(chunk, data, u)
	r.have.Add(chunk)
	r.missing--
	if r.whole() {
		again := r.name()
		r.digest, r.digestAgain = r.name(), vector.Checksum(again[:])
	}
	return nil
}

// name is the digest of a whole result.
func (r *Result) name() vector.Digest {
	if index, ok := r.File.(*indexFile); ok {
		return indexName(vector.HashOf(index.hashes))
	}
	return r.fingerprint.Digest()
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
		r.wasOnDisk, r.OnDisk = r.wasOnDisk || r.OnDisk, false
	}
}

func (r *Result) clear() { r.have, r.missing, r.digest = nil, r.layout.Chunks(), vector.Digest{} }

func (r *Result) discard() {
	if file, ok := r.File.(Doubter); ok && r.isSpoilt() {
		file.Doubt()
	} else {
		r.File.Remove()
	}
	r.dropDecoding()
	r.clear()
}

// A Reading reads a whole result back. That is slow, and needs no lock.
type Reading struct{ source }

// Reading returns one for the result as it is now.
func (r *Result) Reading() Reading {
	return Reading{source{layout: r.layout, reader: r.reader, fingerprint: r.fingerprint.Clone()}}
}

// Audit lists the damaged chunks.
func (r Reading) Audit() []int {
	damaged, _ := r.each(r.layout, func(*vector.Decoder, int, []byte) error { return nil })
	return damaged
}

// Sum is an Audit of float32 values that also returns their vector.Sum.
func (r Reading) Sum() (uint64, []int) {
	var sum atomic.Uint64
	damaged, _ := r.each(r.layout, func(_ *vector.Decoder, chunk int, data []byte) error {
		sum.Add(vector.Sum(data, r.layout.Start(chunk)))
		return nil
	})
	return sum.Load(), damaged
}

// Decode is an Audit that also writes the result as float32 values. It takes the layout and the coder from the result's
// receipt.
func (r Reading) Decode(layout vector.Layout, coder quantize.Coding, output io.WriterAt) (damaged []int, err error) {
	return r.each(layout, func(decoder *vector.Decoder, chunk int, coded []byte) error {
		_, err := output.WriteAt(decoder.Decode(chunk, coded, coder), layout.Plain().Offset(chunk))
		return err
	})
}

// Measure is an Audit that also sums the squares of the values. It takes what Decode does.
func (r Reading) Measure(layout vector.Layout, coder quantize.Coding) (damaged []int, squares float64) {
	byChunk := make([]float64, layout.Chunks())
	damaged, _ = r.each(layout, func(decoder *vector.Decoder, chunk int, coded []byte) error {
		byChunk[chunk] = vector.Squares(decoder.Decode(chunk, coded, coder), layout.Start(chunk), layout.Exact)
		return nil
	})
	for _, sum := range byChunk {
		squares += sum
	}
	return damaged, squares
}

// each shows the sound chunks to use, on several cores, and lists the others.
func (r Reading) each(layout vector.Layout, use func(*vector.Decoder, int, []byte) error) (damaged []int, err error) {
	var mu sync.Mutex
	err = vector.EachChunk(layout, func(decoder *vector.Decoder, chunk int) error {
		if coded, ok := r.read(chunk, decoder.Buffer()); ok {
			return use(decoder, chunk, coded)
		}
		mu.Lock()
		defer mu.Unlock()
		damaged = append(damaged, chunk)
		return nil
	})
	return damaged, err
}
