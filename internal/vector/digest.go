package vector

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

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

// A Fingerprint hashes a vector chunk by chunk, so that chunks may arrive in any order.
type Fingerprint struct {
	hashes    []byte
	checksums []uint32
}

// NewFingerprint returns the fingerprint of a vector of which no chunk is known yet.
func NewFingerprint(layout Layout) Fingerprint {
	return Fingerprint{make([]byte, layout.Chunks()*len(Digest{})), make([]uint32, layout.Chunks())}
}

// Add records a chunk. Calls for different chunks may run at once.
func (f Fingerprint) Add(chunk int, data []byte) {
	hash := blake3.Sum256(data)
	copy(f.hashes[chunk*len(hash):], hash[:])
	f.checksums[chunk] = Checksum(data)
}

// Clone returns a copy that later calls to Add leave alone.
func (f Fingerprint) Clone() Fingerprint {
	return Fingerprint{slices.Clone(f.hashes), slices.Clone(f.checksums)}
}

// Checksum is that of the chunk when it was added.
func (f Fingerprint) Checksum(chunk int) uint32 { return f.checksums[chunk] }

// Digest is the vector's digest, once every chunk has been added.
func (f Fingerprint) Digest() Digest { return blake3.Sum256(f.hashes) }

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
			buffer := make([]byte, layout.Offset(batchChunks))
			for first := worker * batchChunks; first < layout.Chunks(); first += workers * batchChunks {
				batch := buffer[:layout.Offset(first+batchChunks)-layout.Offset(first)]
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
