package member

import (
	"io"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A Decoding is a quantized result as float32 values. It is written while the chunks arrive, so that a trainer does
// not wait for that after the commit. It only saves time: without it, the result is decoded when it is asked for.
type Decoding struct {
	File      File
	coder     quantize.Coding
	decoder   *vector.Decoder
	layout    vector.Layout
	checksums []uint32
	sums      []uint64
	last      []byte // the chunk that was decoded last

	checking                  *Check
	checked                   vector.Set // by a Check, and not written since
	nextCheckAt, checkedUntil time.Time
}

// beginDecoding takes a result that has no chunk yet.
func (r *Result) beginDecoding(storage Storage, coder quantize.Coding) {
	if file, err := storage.NewScratch(r.layout.Plain().Bytes()); err == nil {
		r.decoding = &Decoding{File: file, coder: coder, decoder: vector.NewDecoder(r.layout), layout: r.layout.Plain(), checksums: make([]uint32, r.layout.Chunks())}
		r.decoding.sums = make([]uint64, r.layout.Chunks())
	}
}

// A decodedChunk has its float32 values, and what guards them.
type decodedChunk struct {
	plain    []byte
	checksum uint32
	sum      uint64
}

func newDecodedChunk(plain []byte, first int) decodedChunk {
	return decodedChunk{plain, vector.Checksum(plain), vector.Sum(plain, first)}
}

// decode takes a job's unpacking, or nil.
func (r *Result) decode(chunk int, coded []byte, u *unpacking) {
	d := r.decoding
	if d == nil {
		return
	}
	var decoded decodedChunk
	if u != nil && u.decodes {
		decoded = u.decoded
	} else {
		decoded = newDecodedChunk(d.decoder.Decode(chunk, coded, d.coder), d.layout.Start(chunk))
	}
	d.last, d.checksums[chunk], d.sums[chunk] = decoded.plain, decoded.checksum, decoded.sum
	d.checked.Remove(chunk)
	if d.checking != nil {
		d.checking.rewritten.Add(chunk)
	}
	if _, err := d.File.WriteAt(decoded.plain, d.layout.Offset(chunk)); err != nil {
		r.dropDecoding()
	}
}

func (r *Result) dropDecoding() {
	if r.decoding != nil {
		r.decoding.File.Remove()
		r.decoding = nil
	}
}

// TakeDecoding returns the decoding of a committed result, once, or nil. The caller removes its file.
func (r *Result) TakeDecoding(receipt *pb.Receipt) (d *Decoding) {
	if r.decoding != nil && r.matches(receipt) && r.decoding.coder == allreduce.ResultCoder(receipt) {
		d, r.decoding = r.decoding, nil
	}
	return d
}

// Sum is the vector.Sum of what was written.
func (d *Decoding) Sum() (sum uint64) {
	for _, ofChunk := range d.sums {
		sum += ofChunk
	}
	return sum
}

// IsSound reports whether the file reads back as it was written. That is slow, and needs no lock.
func (d *Decoding) IsSound() bool {
	return vector.Visit(d.File, d.layout, func(chunk int, data []byte) error {
		if vector.Checksum(data) != d.checksums[chunk] {
			return io.ErrUnexpectedEOF
		}
		return nil
	}) == nil
}

// IsStillSound is IsSound, but leaves out the chunks that a Check has only just read.
func (d *Decoding) IsStillSound(now time.Time) bool {
	if !now.Before(d.checkedUntil) {
		return d.IsSound()
	}
	var rest vector.Set
	rest.AddRange(0, d.layout.Chunks())
	rest.RemoveAll(d.checked)
	return d.readsBack(rest, d.checksums)
}

func (d *Decoding) readsBack(chunks vector.Set, checksums []uint32) bool {
	buffer := make([]byte, d.layout.Size(0))
	for chunk := range chunks.All() {
		data := buffer[:d.layout.Size(chunk)]
		if _, err := d.File.ReadAt(data, d.layout.Offset(chunk)); err != nil || vector.Checksum(data) != checksums[chunk] {
			return false
		}
	}
	return true
}

// A Check reads most of a decoding back while its last chunks arrive, since for gigabytes that takes seconds.
type Check struct {
	decoding  *Decoding
	result    *Result
	chunks    vector.Set
	checksums []uint32
	begun     time.Time
	rewritten vector.Set // since it began
}

// BeginCheck returns one if the open attempt's result is nearly whole, and the last would be stale before another ended.
func (m *Member) BeginCheck(now time.Time, leastBytes int64) *Check {
	const lastShare = 16
	s := m.open()
	if s == nil || s.result == nil {
		return nil
	}
	r, d := s.result, s.result.decoding
	if d == nil || d.checking != nil || lastShare*r.missing > r.layout.Chunks() || d.layout.Bytes() < leastBytes || now.Before(d.nextCheckAt) {
		return nil
	}
	d.checking = &Check{decoding: d, result: r, chunks: slices.Clone(r.have), checksums: slices.Clone(d.checksums), begun: now}
	return d.checking
}

// Run needs no lock.
func (c *Check) Run() (passed bool) { return c.decoding.readsBack(c.chunks, c.checksums) }

// End takes the outcome of Run. No chunk is safe between its reading and the trainer's, and the first of a pass waits
// as long as the pass takes. So a check is good for only a little longer than that.
func (c *Check) End(now time.Time, passed bool) {
	d, took := c.decoding, now.Sub(c.begun)
	switch {
	case c.result.decoding != d: // it has been taken, and may be read without the lock
	case passed:
		c.chunks.RemoveAll(c.rewritten)
		d.checking, d.checked, d.nextCheckAt, d.checkedUntil = nil, c.chunks, now.Add(took), now.Add(2*took)
	default:
		c.result.dropDecoding()
	}
}

// AwaitsCheck reports whether a check is under way that would spare IsStillSound a whole pass.
func (r *Result) AwaitsCheck(now time.Time) bool {
	return r.decoding != nil && r.decoding.checking != nil && !now.Before(r.decoding.checkedUntil)
}
