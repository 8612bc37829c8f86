package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const withExtras = "+extras"

// WithExtras is the same story, with a recipe that has extra values. They are far larger than the gradient's, so any norm
// that counts them is wrong.
func (s Story) WithExtras() Story { return s + withExtras }

// extraOf is a few of a stage's values, which are its last or have padding behind them. It draws no dice.
func (w *world) extraOf(stage uint32) quantize.Span {
	values := w.layoutOf(stage).Values
	if !w.hasExtras || values < 4 {
		return quantize.Span{}
	}
	end := values - values%3*values/8
	return quantize.Span{From: end - 1 - values/64, To: end}
}

func (w *world) extras() (all []quantize.Span) {
	for stage := range w.settings.Stages {
		all = append(all, w.extraOf(stage))
	}
	return all
}

// enlargeExtras changes a trainer's vector in place.
func (w *world) enlargeExtras(stage uint32, plain []byte) []byte {
	const signAndFraction = 0x807fffff
	extra := w.extraOf(stage)
	for value := range slices.Chunk(plain[4*extra.From:4*extra.To], 4) {
		binary.LittleEndian.PutUint32(value, binary.LittleEndian.Uint32(value)&signAndFraction|math.Float32bits(0x1p50))
	}
	return plain
}

// checkExact holds a commit to the recipe, from which alone the judge takes the extra values.
func (j *judge) checkExact(r *pb.Receipt) {
	if extra := j.w.extraOf(r.Stage); r.Exact.GetFrom() != uint64(extra.From) || r.Exact.GetTo() != uint64(extra.To) {
		j.violate(rightAverage, "the receipt of step %d calls %v exact, and the extra values are %v", r.Step, r.Exact, extra)
	}
}

// gradientSquares sums those of a stage's vector, as a trainer has it, but for the extra values.
func (j *judge) gradientSquares(stage uint32, plain []byte) float64 {
	if len(plain) == 0 {
		return 0
	}
	extra := j.w.extraOf(stage)
	return squaresOf(plain[:4*extra.From]) + squaresOf(plain[4*extra.To:])
}
