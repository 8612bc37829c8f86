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

// narrowRows get about twice the error of normal values. Their scales are the same for every member.
func narrowRows(member uint64) []float32 {
	gradient, scales, own := make([]float32, values), rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, member))
	for row := range slices.Chunk(gradient, 32) {
		scale := math.Exp(scales.NormFloat64())
		for i := range row {
			row[i] = float32(scale * own.NormFloat64())
		}
	}
	return gradient
}

func TestValuesThatAreHardToCodeStayWithinTheBoundOnTheNoise(t *testing.T) {
	const bound = 0.05
	s := newSwarm(t, 64, func(s *pb.Settings) { s.Noise = bound })
	all := s.add(3)
	s.settle()
	for step := uint64(1); step <= 2; step++ {
		var handIns []*handIn
		exact := make([]float64, values)
		for i, v := range all {
			handIns = append(handIns, s.handIn(v, step, narrowRows(10*step+uint64(i)), 1))
			for at, value := range handIns[i].gradient {
				exact[at] += float64(value) / 3
			}
		}
		s.wantCommit(handIns)
		var missed, squares float64
		for at, value := range vector.Floats(nil, testkit.Must(os.ReadFile(handIns[0].reply.Result))) {
			missed, squares = missed+math.Pow(float64(value)-exact[at], 2), squares+exact[at]*exact[at]
		}
		if got := missed / squares; got > bound || got < bound/4 {
			t.Errorf("step %d has an error of %.3g", step, got)
		}
	}
}
