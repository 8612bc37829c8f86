package endtoend_test

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// rows are normal values in rows of 32, whose scales are e^(spread N). The scales are the same for every member.
func rows(spread float64, seed uint64) []float32 {
	gradient, scales, own := make([]float32, values), rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, seed))
	for row := range slices.Chunk(gradient, 32) {
		scale := math.Exp(spread * scales.NormFloat64())
		for i := range row {
			row[i] = float32(scale * own.NormFloat64())
		}
	}
	return gradient
}

// cancelling vectors are so many times as large as what is left of them in a sum of three.
func cancelling(times float32, step, member uint64) []float32 {
	gradient := rows(0, 10*step+member)
	for i, common := range rows(0, step) {
		gradient[i] += times * common * (float32(member) - 1)
	}
	return gradient
}

func TestValuesThatAreHardToCodeStayWithinTheBoundOnTheNoise(t *testing.T) {
	for name, c := range map[string]struct {
		least, bound float64
		gradient     func(step, member uint64) []float32
	}{
		"narrow rows":                   {0.05 / 4, 0.05, func(step, i uint64) []float32 { return rows(1, 10*step+i) }},
		"rows of very unlike sizes":     {0, 0.05, func(step, i uint64) []float32 { return rows(5, 10*step+i) }},
		"the same at the least bound":   {0, 0.001, func(step, i uint64) []float32 { return rows(5, 10*step+i) }},
		"vectors that cancel":           {0.05 / 4, 0.05, func(step, i uint64) []float32 { return cancelling(3, step, i) }},
		"more than a rate makes up for": {0, 0.05, func(step, i uint64) []float32 { return cancelling(1000, step, i) }},
		"values below the least step": {0, 0.05, func(step, i uint64) []float32 {
			gradient := rows(0, 10*step+i)
			for at := range gradient {
				gradient[at] *= 1e-37
			}
			return gradient
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 64, func(s *pb.Settings) { s.Noise = c.bound })
			all := s.add(3)
			s.settle()
			for step := uint64(1); step <= 2; step++ {
				var handIns []*handIn
				for i, v := range all {
					handIns = append(handIns, s.handIn(v, step, c.gradient(step, uint64(i)), 1))
				}
				s.wantCommit(handIns)
				if got := errorOf(handIns); !(got >= c.least && got <= c.bound) {
					t.Errorf("step %d has an error of %.3g", step, got)
				}
			}
		})
	}
}

// errorOf holds the result against the exact mean of hand-ins that weigh the same.
func errorOf(handIns []*handIn) float64 {
	var missed, squares float64
	for at, value := range vector.Floats(nil, testkit.Must(os.ReadFile(handIns[0].reply.Result))) {
		exact := 0.0
		for _, h := range handIns {
			exact += float64(h.gradient[at]) / float64(len(handIns))
		}
		missed, squares = missed+(float64(value)-exact)*(float64(value)-exact), squares+exact*exact
	}
	return missed / squares
}
