package history

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// The most that an Error may be, on the way forth and on the way back.
const (
	MostActivationError = 0.001
	MostBackError       = 0.012
)

const (
	rowBytes = 4 * scenario.RowValues
	// One row in so many is so many times as large, as some tokens of real models are.
	outlierEvery, outlierSize = 500, 100
	noiseSize                 = 10
)

// Activations are the values of a crossing, as little-endian float32. They are normal, with a scale e^N and a mean N
// for each channel, which are the boundary's own.
type Activations struct {
	seed          uint64
	means, scales row
}

type row [scenario.RowValues]float32

// Activations returns what crosses in a scenario with activation_values.
func (c Crossing) Activations() *Activations {
	a, random := &Activations{seed: c.seed()}, rand.New(rand.NewPCG(c.ScenarioSeed, uint64(c.Boundary)))
	for channel := range a.means {
		a.means[channel], a.scales[channel] = float32(random.NormFloat64()), float32(math.Exp(random.NormFloat64()))
	}
	return a
}

// row draws one. The loops here take four values at a time, as the fastest trainers have only 5 ms for a pass.
func (a *Activations) row(values *row, index int) {
	state, size := a.stateOf(index), float32(1)
	if draw(a.stateOf(index+1)-stride)%outlierEvery == 0 {
		size = outlierSize
	}
	values.draw(state, size, &a.means, &a.scales)
}

func (a *Activations) stateOf(row int) uint64 {
	return a.seed + uint64(row)*(scenario.RowValues/4+1)*stride
}

func (r *row) draw(state uint64, size float32, means, scales *row) {
	normal := quantiles().normal
	for i := 0; i < len(r)-3; i, state = i+4, state+stride {
		cells := draw(state)
		r[i] = size * (means[i] + float32(scales[i]*normal[uint16(cells)])) // the conversions forbid a fused multiply-add
		r[i+1] = size * (means[i+1] + float32(scales[i+1]*normal[uint16(cells>>16)]))
		r[i+2] = size * (means[i+2] + float32(scales[i+2]*normal[uint16(cells>>32)]))
		r[i+3] = size * (means[i+3] + float32(scales[i+3]*normal[uint16(cells>>48)]))
	}
}

// Fill makes as many rows as dst holds.
func (a *Activations) Fill(dst []byte) {
	var values row
	for index := range len(dst) / rowBytes {
		a.row(&values, index)
		values.put(dst[index*rowBytes:])
	}
}

// Forge makes plain noise instead, of ten times the size.
func (a *Activations) Forge(dst []byte) {
	a.Fill(dst)
	scale := float32(noiseSize * Size(dst) * math.Sqrt(math.Pi/2))
	var values, zeros row
	ones := row(slices.Repeat([]float32{1}, len(values)))
	for index := range len(dst) / rowBytes {
		values.draw(a.stateOf(-1-index), scale, &zeros, &ones)
		values.put(dst[index*rowBytes:])
	}
}

// Error is the mean, over the rows of data, of the squared error over the true row's squared distance from the channels' means.
// It is finite, so that the history can hold it.
func (a *Activations) Error(data []byte) float64 {
	var values, got row
	rows, sum := len(data)/rowBytes, 0.0
	for index := range rows {
		a.row(&values, index)
		got.get(data[index*rowBytes:])
		sum += float64(values.squaredDistance(&got) / values.squaredDistance(&a.means))
	}
	if !(sum < math.MaxFloat32) {
		return math.MaxFloat32
	}
	return sum / float64(max(1, rows))
}

// Size is the mean magnitude of some float32 values.
func Size(data []byte) float64 {
	sum, rest := 0.0, data
	at := func(i int) float64 { return math.Abs(float64(valueAt(rest, i))) }
	for ; len(rest) >= 16; rest = rest[16:] {
		sum += (at(0) + at(1)) + (at(2) + at(3))
	}
	for i := range len(rest) / 4 {
		sum += at(i)
	}
	return sum / float64(max(1, len(data)/4))
}

func (r *row) put(dst []byte) {
	for i, to := 0, (*[rowBytes]byte)(dst); i < len(r)-1; i += 2 {
		binary.LittleEndian.PutUint64(to[4*i:4*i+8], pair(r[i], r[i+1]))
	}
}

func (r *row) get(src []byte) {
	for i, from := 0, (*[rowBytes]byte)(src); i < len(r)-3; i += 4 {
		four := (*[16]byte)(from[4*i : 4*i+16])[:]
		r[i], r[i+1], r[i+2], r[i+3] = valueAt(four, 0), valueAt(four, 1), valueAt(four, 2), valueAt(four, 3)
	}
}

func (r *row) squaredDistance(other *row) (sum float32) {
	for i := 0; i < len(r)-3; i += 4 {
		a, b, c, d := r[i]-other[i], r[i+1]-other[i+1], r[i+2]-other[i+2], r[i+3]-other[i+3]
		sum += (a*a + b*b) + (c*c + d*d)
	}
	return sum
}

func valueAt(data []byte, i int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
}
