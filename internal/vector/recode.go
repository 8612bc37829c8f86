package vector

import (
	"fmt"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A Recoder turns chunks from a trainer's float32 values into a lossy codec's blocks, and back.
// What it returns is good until its next call.
type Recoder struct {
	layout             Layout
	values, decoded    []float32
	plain, coded, rest []byte
}

// NewRecoder returns one for the chunks of a coded vector.
func NewRecoder(layout Layout) *Recoder {
	return &Recoder{layout: layout, plain: make([]byte, layout.ChunkValues*ValueBytes), rest: make([]byte, layout.Size(0))}
}

// Recode calls do for every chunk, on several cores as a trainer waits for it. Each core has a Recoder of its own.
func Recode(layout Layout, do func(r *Recoder, chunk int) error) error {
	var group errgroup.Group
	workers := layout.workers()
	for worker := range workers {
		group.Go(func() error {
			r := NewRecoder(layout)
			first, end := worker*layout.Chunks()/workers, (worker+1)*layout.Chunks()/workers
			for chunk := first; chunk < end; chunk++ {
				if err := do(r, chunk); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Encode reads a chunk of a trainer's vector, adds the feedback if there is any, and encodes the sum.
// The rest is what that lost, in the same codec: the feedback for the next step.
func (r *Recoder) Encode(input io.ReaderAt, chunk int, feedback []byte) (coded, rest []byte, err error) {
	if err := r.read(input, chunk); err != nil {
		return nil, nil, err
	}
	codec := r.layout.Codec
	r.decoded = codec.Decode(r.decoded, feedback)
	for i, value := range r.decoded {
		r.values[i] += value
	}
	r.coded = codec.Encode(r.coded[:0], r.values, Nearest)
	r.decoded = codec.Decode(r.decoded, r.coded)
	for i, value := range r.decoded {
		r.values[i] -= value
	}
	r.rest = codec.Encode(r.rest[:0], r.values, Nearest)
	return r.coded, r.rest, nil
}

// InputSquares sums the squares of the trainer's values in the chunk that was just encoded, without the feedback.
func (r *Recoder) InputSquares(chunk int) float64 {
	return Float32.Squares(r.plain[:r.layout.Plain().Size(chunk)])
}

// read sets values to a chunk of a trainer's vector, padded to whole blocks.
func (r *Recoder) read(input io.ReaderAt, chunk int) error {
	codec, plain := r.layout.Codec, r.layout.Plain()
	padded := r.plain[:codec.Holds(r.layout.Size(chunk))*ValueBytes]
	clear(padded[plain.Size(chunk):])
	if _, err := input.ReadAt(padded[:plain.Size(chunk)], plain.Offset(chunk)); err != nil {
		return err
	}
	r.values = Float32.Decode(r.values, padded)
	for i, value := range r.values {
		if math.Float32bits(value)&^signBit > math.Float32bits(MaxCoded) {
			return fmt.Errorf("value %d is NaN, infinite or too large for %v: skip this step, or hand it in with weight 0",
				plain.Start(chunk)+i, codec)
		}
	}
	return nil
}

// Decode returns a chunk of a result as a trainer's float32 values. The coder is for a quantized layout.
func (r *Recoder) Decode(chunk int, coded []byte, coder quantize.Coding) []byte {
	if r.layout.Bits != 0 {
		r.decoded = slices.Grow(r.decoded[:0], r.layout.ChunkValues)[:r.layout.Length(chunk)]
		coder.Decode(r.decoded, coded, r.layout.Start(chunk))
	} else {
		r.decoded = r.layout.Codec.Decode(r.decoded, coded)
	}
	return Float32.Encode(r.plain[:0], r.decoded, Nearest)[:r.layout.Plain().Size(chunk)]
}

// Buffer has room for one coded chunk, which may be given to Encode as its feedback, or to Decode.
func (r *Recoder) Buffer() []byte { return r.rest[:0] }
