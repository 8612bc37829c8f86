package pipeline_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

type line struct {
	count        int
	upMbit, down float64
	natted       bool
	speeds       []float64
}

var homeGPUs, fastGPUs = []float64{0.3, 0.5, 0.5, 1, 1, 1.5, 2}, []float64{1.5, 2, 3}

// worldwide has eight like stages on three continents. It also returns the seconds that their capacity allows.
func worldwide(b *testing.B, seed uint64, settings *pb.Pipeline, lines []line) (s *swarm, leastS float64) {
	dice, stages := rand.New(rand.NewPCG(seed, 0)), make([][]*peer, 8)
	for stage := range stages {
		rate := 0.0
		for _, l := range lines {
			for i := range l.count {
				p := &peer{site: dice.IntN(9), up: l.upMbit * 1e6 / 8, down: l.down * 1e6 / 8, natted: l.natted, computeS: 0.05 / l.speeds[(i+len(stages[stage]))%len(l.speeds)]}
				own, _ := pipeline.Capacity(settings, stage, len(stages), p.computeS, p.up)
				stages[stage], rate = append(stages[stage], p), rate+own
			}
		}
		leastS = max(leastS, float64(settings.Microbatches)/rate)
	}
	s = newSwarm(b, settings, stages)
	s.headerBytes = 200
	s.delay = func(a, b *peer) time.Duration {
		return seconds(0.015 + 0.008*math.Abs(float64(a.site%3-b.site%3)) + 0.05*math.Abs(float64(a.site/3-b.site/3)))
	}
	return s, leastS
}

// BenchmarkAStep reports made-up seconds, from the first deal until all microbatches are back.
func BenchmarkAStep(b *testing.B) {
	for _, job := range []struct {
		name                string
		microbatches, bytes uint32
		lines               []line
	}{
		{"narrow", 8000, 2900, []line{{6, 2, 20, true, homeGPUs}, {4, 5, 30, false, homeGPUs}, {3, 10, 10, false, homeGPUs}, {3, 40, 40, false, homeGPUs}, {2, 100, 100, false, fastGPUs}}},
		{"wide", 500, 180_000, []line{{3, 40, 40, false, homeGPUs[3:]}, {1, 100, 100, false, fastGPUs[1:]}}},
	} {
		b.Run(job.name, func(b *testing.B) {
			var tookS, leastS, dealingS, seed float64
			for ; b.Loop(); seed++ {
				s, floorS := worldwide(b, uint64(seed), &pb.Pipeline{Microbatches: job.microbatches, ActivationBytes: job.bytes}, job.lines)
				began := s.now
				s.whenDealt(int(job.microbatches), func() { dealingS += s.now.Sub(began).Seconds() })
				if tookS, leastS = tookS+s.run(), leastS+floorS; slices.Min(s.finished()) != int(job.microbatches) {
					b.Errorf("the stages finished %v", s.finished())
				}
			}
			b.ReportMetric(tookS/seed, "s/step")
			b.ReportMetric(dealingS/seed, "s/dealing")
			b.ReportMetric(leastS/seed, "s/floor")
		})
	}
}
