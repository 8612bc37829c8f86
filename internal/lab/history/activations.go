package history

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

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

// drawRow returns the normal values of a row, and by how much it is enlarged.
func (a *Activations) drawRow(normals *row, index int) (size float32) {
	normal, state := quantiles().normal, a.seed+uint64(index)*(scenario.RowValues/4+1)*stride
	for i := 0; i < len(normals); i, state = i+4, state+stride {
		cells := draw(state)
		normals[i], normals[i+1] = normal[uint16(cells)], normal[uint16(cells>>16)]
		normals[i+2], normals[i+3] = normal[uint16(cells>>32)], normal[uint16(cells>>48)]
	}
	if draw(state)%outlierEvery == 0 {
		return outlierSize
	}
	return 1
}

func (a *Activations) row(values *row, index int) {
	size := a.drawRow(values, index)
	for i, normal := range values {
		values[i] = size * (a.means[i] + float32(a.scales[i]*normal)) // the conversion forbids a fused multiply-add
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
	var values row
	for index := range len(dst) / rowBytes {
		a.drawRow(&values, -1-index)
		for i := range values {
			values[i] *= scale
		}
		values.put(dst[index*rowBytes:])
	}
}

// Error is the mean, over the rows of data, of the squared error over the true row's squared distance from the channels' means.
// It is finite, so that the history can hold it.
func (a *Activations) Error(data []byte) float64 {
	var values row
	rows, sum := len(data)/rowBytes, 0.0
	for index := range rows {
		a.row(&values, index)
		var squaredError, distance float32
		for i, want := range values {
			miss, away := valueAt(data, index*len(values)+i)-want, want-a.means[i]
			squaredError, distance = squaredError+miss*miss, distance+away*away
		}
		sum += float64(squaredError / distance)
	}
	if !(sum < math.MaxFloat32) {
		return math.MaxFloat32
	}
	return sum / float64(max(1, rows))
}

// Size is the mean magnitude of some float32 values.
func Size(data []byte) float64 {
	sum := 0.0
	for i := range len(data) / 4 {
		sum += math.Abs(float64(valueAt(data, i)))
	}
	return sum / float64(max(1, len(data)/4))
}

func (r *row) put(dst []byte) {
	for i, value := range r {
		binary.LittleEndian.PutUint32(dst[4*i:], math.Float32bits(value))
	}
}

func valueAt(data []byte, i int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
}
