package member

import (
	"io"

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
}

// beginDecoding takes a result that has no chunk yet.
func (r *Result) beginDecoding(storage Storage, coder quantize.Coding) {
	if file, err := storage.NewScratch(r.layout.Plain().Bytes()); err == nil {
		r.decoding = &Decoding{file, coder, vector.NewDecoder(r.layout), r.layout.Plain(), make([]uint32, r.layout.Chunks())}
	}
}

func (r *Result) decode(chunk int, coded []byte) {
	d := r.decoding
	if d == nil {
		return
	}
	plain := d.decoder.Decode(chunk, coded, d.coder)
	d.checksums[chunk] = vector.Checksum(plain)
	if _, err := d.File.WriteAt(plain, d.layout.Offset(chunk)); err != nil {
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

// IsSound reports whether the file reads back as it was written. That is slow, and needs no lock.
func (d *Decoding) IsSound() bool {
	return vector.Visit(d.File, d.layout, func(chunk int, data []byte) error {
		if vector.Checksum(data) != d.checksums[chunk] {
			return io.ErrUnexpectedEOF
		}
		return nil
	}) == nil
}
