package guard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/vector"
)

// BenchmarkMeasures leaves out the coder's part.
func BenchmarkMeasures(b *testing.B) {
	parts := [][]float32{make([]float32, vector.ChunkValues), make([]float32, vector.ChunkValues)}
	for i := range vector.ChunkValues {
		parts[0][i], parts[1][i] = rand.Float32(), rand.Float32()
	}
	var meter guard.Meter
	for name, measure := range map[string]func(){
		"two parts": func() { meter.AddParts(slices.All(parts)) },
		"result":    func() { meter.AddResult(guard.Share{}, parts[0], parts[1]) },
		"residual":  func() { guard.AppendResidual(nil, vector.Digest{}, parts[0], parts[1]) },
	} {
		b.Run(name, func(b *testing.B) {
			meter.AddSquares(0, 1)
			for b.Loop() {
				measure()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*vector.ChunkValues), "ns/value")
		})
	}
}
