package station

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/step"
)

// BenchmarkAStep times all that three stages of two workers do for a step, with their leader and their made-up trainers.
func BenchmarkAStep(b *testing.B) {
	for _, microbatches := range []int{256, 4096} {
		b.Run(fmt.Sprint(microbatches), func(b *testing.B) {
			w := newSwarm(b, step.Shape{Stages: 3, Microbatches: microbatches}, 2)
			for b.Loop() {
				w.finish()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(3*microbatches*b.N), "µs/cell")
		})
	}
}
