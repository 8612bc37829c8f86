package activation_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/pipeline/activation"
	"github.com/commonweal/swarmweave/trainer"
)

// BenchmarkCoder codes the lab's values, also in rows as wide as a real model's.
func BenchmarkCoder(b *testing.B) {
	for _, shape := range [][2]int{{51, 128}, {3276, 128}, {2048, 2048}} {
		for _, limit := range []float64{history.MostActivationError, history.MostBackError} {
			var coder activation.Coder
			values, tensors := shape[0]*shape[1], []trainer.Coded{{Rows: shape[0], Width: shape[1], Error: limit}}
			plain := make([]byte, 4*values)
			history.Crossing{ScenarioSeed: 1, Boundary: 1}.Activations().Fill(plain)
			parcel, _ := coder.Encode(plain, tensors, 1, len(plain))
			room := make([]byte, len(plain))
			time := func(name string, code func() ([]byte, error)) {
				b.Run(fmt.Sprintf("%dx%d/%g/%s", shape[0], shape[1], limit, name), func(b *testing.B) {
					for b.Loop() {
						if _, err := code(); err != nil {
							b.Fatal(err)
						}
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*values), "ns/value")
					b.ReportMetric(8*float64(len(parcel))/float64(values), "bits/value")
				})
			}
			time("encode", func() ([]byte, error) { return coder.Encode(plain, tensors, 1, len(plain)) })
			time("decode", func() ([]byte, error) { return coder.Decode(room, parcel, len(plain)) })
		}
	}
}
