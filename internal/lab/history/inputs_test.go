package history_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func inputsOf(kind scenario.ValueKind, values int) history.Inputs {
	s := &scenario.Scenario{Seed: 3, Work: scenario.NewWork(4*float64(values)/1e6, 1, 1)}
	s.Work.Kind = kind
	return history.InputsOf(s)
}

func blockAt(step, first uint64) *history.Block {
	block := new(history.Block)
	inputsOf(scenario.Gradients, 1_000_000).Seek(block, step, first)
	return block
}

func gradient(block *history.Block, seed uint64, values int) []float32 {
	data, vector := make([]byte, 4*values), make([]float32, values)
	block.Fill(data, history.Vector{Seed: seed})
	must(binary.Decode(data, binary.LittleEndian, vector))
	return vector
}

func TestAGradientIsTheSameWhereverItsBlockBegins(t *testing.T) {
	whole := gradient(blockAt(1, 0), 7, history.BlockValues)
	if part := gradient(blockAt(1, 40_000), 7, 1001); !slices.Equal(part, whole[40_000:41_001]) {
		t.Error("a part differs from the whole")
	}
}

// The mean of many peers leaves 0.3 S, and T has the variance 2.
func TestGradientsShareASignalOfTheStatedSize(t *testing.T) {
	const peers, values = 2000, 100 // all in the first run
	var signal, noise float64
	var lastMeans []float64
	for step := range uint64(40) {
		block, means := blockAt(step, 0), make([]float64, values)
		for peer := range peers {
			for i, value := range gradient(block, history.InputSeed(0, "p", step, peer), values) {
				means[i] += float64(value) / peers
				noise += float64(value*value) / peers
			}
		}
		for _, mean := range means {
			signal += mean * mean
		}
		if slices.Equal(means, lastMeans) {
			t.Fatal("two steps have the same values")
		}
		lastMeans = means
	}
	if got, want := signal/noise, 0.09/2.09; math.Abs(got/want-1) > 0.1 {
		t.Errorf("the common signal has %.4f of the power, want %.4f", got, want)
	}
}

func BenchmarkGradients(b *testing.B) {
	block, data := blockAt(1, 0), make([]byte, history.BlockBytes)
	b.SetBytes(history.BlockBytes)
	for b.Loop() {
		block.Fill(data, history.Vector{Seed: 1})
	}
}
