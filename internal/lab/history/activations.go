package history

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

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

// Activations returns what crosses in a scenario with activation_values.
func (c Crossing) Activations() *Activations {
	a, random := &Activations{seed: c.seed()}, rand.New(rand.NewPCG(c.ScenarioSeed, uint64(c.Boundary)))
	for channel := range a.means {
		a.means[channel], a.scales[channel] = float32(random.NormFloat64()), float32(math.Exp(random.NormFloat64()))
	}
	return a
}

// row draws one. It takes next to no time, as the fastest trainers have 5 ms for a pass over four million values.
func (a *Activations) row(values *row, index int) {
	cells, size := a.cellsOf(index), float32(1)
	if (cells>>16)%outlierEvery == 0 {
		size = outlierSize
	}
	values.shape(normalsAt(uint16(cells)), &a.means, &a.scales, size)
}

func (a *Activations) cellsOf(row int) uint64 { return draw(a.seed + uint64(row)*stride) }

// normalsAt is one of 65,536 rows. Two that overlap have their common values in other channels.
func normalsAt(first uint16) *row { return (*row)(shuffledNormals()[first:]) }

var shuffledNormals = sync.OnceValue(func() []float32 {
	normals := slices.Clone(quantiles().normal[:])
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(normals), func(i, j int) { normals[i], normals[j] = normals[j], normals[i] })
	return append(normals, normals[:scenario.RowValues]...)
})

// Fill makes as many rows as dst holds.
func (a *Activations) Fill(dst []byte) {
	for index := range len(dst) / rowBytes {
		a.row(rowAt(dst, index), index)
	}
}

// Forge makes plain noise instead, of ten times the size.
func (a *Activations) Forge(dst []byte) {
	a.Fill(dst)
	scale := float32(noiseSize * Size(dst) * math.Sqrt(math.Pi/2))
	var zeros row
	ones := row(slices.Repeat([]float32{1}, len(zeros)))
	for index := range len(dst) / rowBytes {
		rowAt(dst, index).shape(normalsAt(uint16(a.cellsOf(-1-index))), &zeros, &ones, scale)
	}
}

// Error is the mean, over the rows of data, of the squared error over the true row's squared distance from the channels' means.
// It is finite, so that the history can hold it.
func (a *Activations) Error(data []byte) float64 {
	var values row
	rows, sum := len(data)/rowBytes, 0.0
	for index := range rows {
		a.row(&values, index)
		sum += float64(values.squaredDistance(rowAt(data, index)) / values.squaredDistance(&a.means))
	}
	if !(sum < math.MaxFloat32) {
		return math.MaxFloat32
	}
	return sum / float64(max(1, rows))
}

// Size is the mean magnitude of some float32 values.
func Size(data []byte) float64 {
	rows, sum := len(data)/rowBytes, 0.0
	for index := range rows {
		sum += float64(rowAt(data, index).magnitudes())
	}
	for i := rows * scenario.RowValues; i < len(data)/4; i++ {
		sum += math.Abs(float64(valueAt(data, i)))
	}
	return sum / float64(max(1, len(data)/4))
}

func valueAt(data []byte, i int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
}
