package vector_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector"
)

// A trial averages made-up gradients for many steps. Each is a fixed signal plus noise, and its values' sizes
// spread over some orders of magnitude, as a real gradient's do.
type trial struct {
	codec            vector.Codec
	feedback, dither bool
	noise            float64 // of the signal's size
	members, steps   int
}

// errors returns that of one step's mean, and the drift: that of the mean of all steps. Both are root mean squares,
// as parts of the exact mean's. Lost is the part of the values for which every step's result was 0.
func (c trial) errors() (oneStep, drift, lost float64) {
	const values = 126 * 32
	random, layout := rand.New(rand.NewPCG(1, 2)), layoutIn(c.codec, values)
	signal := normals(random, values)
	for i := range signal {
		signal[i] = float32(math.Copysign(math.Exp(1.5*random.NormFloat64()), float64(signal[i])))
	}
	rests, mean := make([][]byte, c.members), vector.Mean{Codec: c.codec}
	exactSums, errorSums, seen := make([]float64, values), make([]float64, values), make([]bool, values)
	var exactSquares, errorSquares float64
	for step := range uint64(c.steps) {
		exact := make([]float64, values)
		mean.Reset(int(layout.Bytes()))
		for member := range rests {
			gradient := normals(random, values)
			for i := range gradient {
				gradient[i] = signal[i] * (1 + float32(c.noise)*gradient[i])
				exact[i] += float64(gradient[i]) / float64(c.members)
			}
			coded, rest, _ := contribute(layout, encode(gradient...), rests[member]) // all values are finite
			if mean.Add(coded, 1); c.feedback {
				rests[member] = rest
			}
		}
		rounding := vector.Nearest
		if c.dither {
			rounding = vector.GroupDither(step, 0)
		}
		for i, value := range c.codec.Decode(nil, mean.Append(nil, rounding)) {
			off := float64(value) - exact[i]
			exactSquares, errorSquares = exactSquares+exact[i]*exact[i], errorSquares+off*off
			exactSums[i], errorSums[i], seen[i] = exactSums[i]+exact[i], errorSums[i]+off, seen[i] || value != 0
		}
	}
	var exactNorm, errorNorm float64
	for i := range values {
		exactNorm, errorNorm = math.Hypot(exactNorm, exactSums[i]), math.Hypot(errorNorm, errorSums[i])
		if !seen[i] {
			lost += 1.0 / values
		}
	}
	return math.Sqrt(errorSquares / exactSquares), errorNorm / exactNorm, lost
}

func TestErrorsCancelOnlyWithBothFeedbackAndDither(t *testing.T) {
	for _, feedback := range []bool{false, true} {
		for _, dither := range []bool{false, true} {
			oneStep, drift, _ := trial{codec: vector.Int8, feedback: feedback, dither: dither, noise: 0.1, members: 2, steps: 400}.errors()
			if cancels := drift < oneStep/10; oneStep > 0.04 || cancels != (feedback && dither) {
				t.Errorf("with feedback %v and dither %v, a step is off by %.2g and all by %.2g", feedback, dither, oneStep, drift)
			}
		}
	}
}

// BenchmarkError makes the journal's table. Run it with -benchtime 1x.
func BenchmarkError(b *testing.B) {
	for _, noise := range []float64{0, 0.3, 3} {
		for _, c := range []trial{
			{codec: vector.BFloat16}, {codec: vector.BFloat16, feedback: true},
			{codec: vector.Int8}, {codec: vector.Int8, feedback: true},
			{codec: vector.Int8, dither: true}, {codec: vector.Int8, feedback: true, dither: true},
		} {
			c.noise, c.members, c.steps = noise, 16, 1000
			b.Run(fmt.Sprintf("noise=%g/%v/feedback=%v/dither=%v", noise, c.codec, c.feedback, c.dither), func(b *testing.B) {
				oneStep, drift, lost := c.errors()
				b.ReportMetric(100*oneStep, "%step")
				b.ReportMetric(100*drift, "%drift")
				b.ReportMetric(100*lost, "%lost")
			})
		}
	}
}
