package member

import (
	"bytes"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A digest is the hash of its vector's chunks' hashes. That list is the index. A fetcher that has it, and has checked it
// against the digest, can check each chunk as it arrives. So a false holder costs one chunk, and a part is safe to serve.
//
// An index travels as a copy of its own, named by the complement of the digest.

// An index is in memory, so none is fetched for a size that may be only a claim: 128 MiB, for a state of 64 GiB.
const mostIndexedChunks = 1 << 22

// An indexFile holds an index. It grows as that arrives.
type indexFile struct{ hashes []byte }

func (f *indexFile) ReadAt(b []byte, offset int64) (int, error) {
	return bytes.NewReader(f.hashes).ReadAt(b, offset)
}

func (f *indexFile) WriteAt(b []byte, offset int64) (int, error) {
	f.hashes = append(f.hashes, make([]byte, max(0, int(offset)+len(b)-len(f.hashes)))...)
	return copy(f.hashes[offset:], b), nil
}

func (f *indexFile) Remove() {}

func (f *indexFile) hash(chunk int) vector.Digest {
	return vector.Digest(f.hashes[chunk*len(vector.Digest{}):])
}

func indexName(of vector.Digest) vector.Digest {
	for i := range of {
		of[i] = ^of[i]
	}
	return of
}

// Index has each chunk of a copy checked as it arrives, and lets others do so. All its holders must call it.
func (c *Copy) Index() {
	r := c.result
	chunks := r.layout.Chunks()
	layout := vector.LayoutOfBytes(int64(chunks*len(vector.Digest{})), r.layout.ChunkValues, 0, quantize.Span{})
	if isWorthIt := chunks > 1 && 4*layout.Bytes() < r.layout.Bytes(); isWorthIt && chunks <= mostIndexedChunks {
		c.index = newCopy(r.step, indexName(vector.Digest(c.Receipt.Digest)), &indexFile{}, layout, vector.NewFingerprint(layout), nil)
	}
}

// wholeIndex returns the copy's index if that is here, or can be made of the copy. Otherwise it is nil.
func (c *Copy) wholeIndex() *Result {
	index := c.index.result
	if c.index.Result() == nil && c.Result() != nil {
		index.clear()
		hashes := c.result.fingerprint.Hashes()
		for chunk := range index.layout.Chunks() {
			_ = index.add(chunk, hashes[index.layout.Offset(chunk):][:index.layout.Size(chunk)]) // memory takes any write
		}
	}
	return c.index.Result()
}

// adoptIndex reports whether the copy's chunks can be fetched. Those that it has from an earlier life are checked too.
func (c *Copy) adoptIndex() bool {
	if c.index == nil || c.result.index != nil {
		return true
	}
	if c.index.Result() == nil {
		return false
	}
	r := c.result
	r.index = c.index.result.File.(*indexFile)
	for chunk := range r.layout.Chunks() {
		if r.have.Has(chunk) && r.fingerprint.Hash(chunk) != r.index.hash(chunk) {
			r.Forget(chunk)
			r.digest = vector.Digest{} // or it would pass for one that the disk has spoilt
		}
	}
	return true
}

// findIndexed returns what an indexed copy can give under a name: its index, or some chunks that it has already.
func (a *cache) findIndexed(step, name uint64, first int, wanted vector.Set) *Result {
	for _, c := range a.copies {
		if c.index == nil || c.IsPrivate || c.Receipt.Step != step {
			continue
		}
		switch vector.Digest(c.Receipt.Digest).Short() {
		case ^name:
			return c.wholeIndex()
		case name:
			for i := range batchChunks {
				if wanted.Has(i) && (c.result.index == nil || !c.result.have.Has(first+i)) {
					return nil
				}
			}
			return c.result
		}
	}
	return nil
}
