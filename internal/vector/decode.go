package vector

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Floats returns a chunk's float32 values, in buffer if they fit.
func Floats(buffer []float32, chunk []byte) []float32 {
	values := slices.Grow(buffer[:0], len(chunk)/ValueBytes)[:len(chunk)/ValueBytes]
	quantize.Plain.Decode(values, chunk, 0)
	return values
}

// A Decoder turns quantized chunks into a trainer's bytes. What it returns is good until its next call.
type Decoder struct {
	layout Layout
	values []float32
	coded  []byte
}

// NewDecoder returns one for the chunks of a vector.
func NewDecoder(layout Layout) *Decoder {
	return &Decoder{layout: layout, coded: make([]byte, layout.Size(0))}
}

// EachChunk calls do for every chunk, on several cores as a trainer waits for it. Each core has a Decoder of its own.
func EachChunk(layout Layout, do func(d *Decoder, chunk int) error) error {
	var group errgroup.Group
	workers := layout.workers()
	for worker := range workers {
		group.Go(func() error {
			d := NewDecoder(layout)
			first, end := worker*layout.Chunks()/workers, (worker+1)*layout.Chunks()/workers
			for chunk := first; chunk < end; chunk++ {
				if err := do(d, chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Decode returns a chunk as little-endian float32 values.
func (d *Decoder) Decode(chunk int, coded []byte, coder quantize.Coding) []byte {
	if d.layout.IsPlain() {
		return coded
	}
	d.values = slices.Grow(d.values[:0], d.layout.ChunkValues)[:d.layout.Length(chunk)]
	coder.Decode(d.values, coded, d.layout.Start(chunk))
	return quantize.BytesOf(d.values)
}

// Buffer has room for one coded chunk, which may be given to Decode.
func (d *Decoder) Buffer() []byte { return d.coded[:0] }
