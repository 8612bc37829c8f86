package vector

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"github.com/zeebo/blake3"
	"golang.org/x/sync/errgroup"
)

// A Digest names a vector's bytes.
type Digest [32]byte

// Short is the digest's first eight bytes, which name a vector on the wire.
func (d Digest) Short() uint64 { return binary.BigEndian.Uint64(d[:]) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum guards one chunk from the trainer's file to the owner's sum, across memory and disks.
func Checksum(chunk []byte) uint32 { return crc32.Checksum(chunk, castagnoli) }

// A Fingerprint hashes a vector chunk by chunk, so that chunks may arrive in any order. It takes memory as they do,
// since a vector's size may be only another peer's claim.
type Fingerprint struct {
	chunks int
	pages  []atomic.Pointer[page]
}

const pageChunks = 4096

type page struct {
	hashes    []byte
	checksums []uint32
}

// NewFingerprint returns the fingerprint of a vector of which no chunk is known yet.
func NewFingerprint(layout Layout) Fingerprint {
	return Fingerprint{layout.Chunks(), make([]atomic.Pointer[page], (layout.Chunks()+pageChunks-1)/pageChunks)}
}

// Add records a chunk. Calls for different chunks may run at once.
func (f Fingerprint) Add(chunk int, data []byte) {
	hash, at, place := blake3.Sum256(data), chunk%pageChunks, &f.pages[chunk/pageChunks]
	if place.Load() == nil {
		chunks := min(pageChunks, f.chunks-(chunk-at))
		place.CompareAndSwap(nil, &page{make([]byte, chunks*len(hash)), make([]uint32, chunks)})
	}
	p := place.Load()
	copy(p.hashes[at*len(hash):], hash[:])
	p.checksums[at] = Checksum(data)
}

// HashOf is what a fingerprint records of a chunk. Of its Hashes, it is the vector's digest.
func HashOf(data []byte) Digest { return blake3.Sum256(data) }

// Hash is that of a chunk that has been added.
func (f Fingerprint) Hash(chunk int) Digest {
	return Digest(f.pages[chunk/pageChunks].Load().hashes[chunk%pageChunks*len(Digest{}):])
}

// Has reports whether a chunk that has been added had these bytes.
func (f Fingerprint) Has(chunk int, data []byte) bool { return HashOf(data) == f.Hash(chunk) }

// Hashes joins those of all chunks, once each has been added.
func (f Fingerprint) Hashes() (all []byte) {
	for i := range f.pages {
		all = append(all, f.pages[i].Load().hashes...)
	}
	return all
}

// Clone returns a copy that later calls to Add leave alone.
func (f Fingerprint) Clone() Fingerprint {
	clone := Fingerprint{f.chunks, make([]atomic.Pointer[page], len(f.pages))}
	for i := range f.pages {
		if p := f.pages[i].Load(); p != nil {
			clone.pages[i].Store(&page{slices.Clone(p.hashes), slices.Clone(p.checksums)})
		}
	}
	return clone
}

// Checksum is that of the chunk when it was added.
func (f Fingerprint) Checksum(chunk int) uint32 {
	if p := f.pages[chunk/pageChunks].Load(); p != nil {
		return p.checksums[chunk%pageChunks]
	}
	return 0
}

// Digest is the vector's digest, once every chunk has been added.
func (f Fingerprint) Digest() Digest {
	if len(f.pages) == 1 && f.pages[0].Load() != nil {
		return blake3.Sum256(f.pages[0].Load().hashes)
	}
	hasher := blake3.New()
	for i := range f.pages {
		if p := f.pages[i].Load(); p != nil {
			_, _ = hasher.Write(p.hashes) // it never fails
		}
	}
	return Digest(hasher.Sum(nil))
}

// Scan fingerprints a whole vector, showing each chunk to inspect.
func Scan(r io.ReaderAt, layout Layout, inspect func(chunk int, data []byte) error) (Fingerprint, error) {
	f := NewFingerprint(layout)
	return f, Visit(r, layout, func(chunk int, data []byte) error {
		f.Add(chunk, data)
		return inspect(chunk, data)
	})
}

// Visit reads a whole vector, and shows each chunk to inspect. It uses several cores, as a trainer waits for it.
func Visit(r io.ReaderAt, layout Layout, inspect func(chunk int, data []byte) error) error {
	const batchChunks = 16
	workers := layout.workers()
	var group errgroup.Group
	for worker := range workers {
		group.Go(func() error {
			var buffer []byte
			for first := worker * batchChunks; first < layout.Chunks(); first += workers * batchChunks {
				size := int(layout.Offset(first+batchChunks) - layout.Offset(first))
				buffer = slices.Grow(buffer, size)
				batch := buffer[:size]
				if _, err := r.ReadAt(batch, layout.Offset(first)); err != nil {
					return err
				}
				for chunk := first; len(batch) > 0; chunk++ {
					data := batch[:layout.Size(chunk)]
					if err := inspect(chunk, data); err != nil {
						return err
					}
					batch = batch[len(data):]
				}
			}
			return nil
		})
	}
	return group.Wait()
}
