package sim

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const withNoise = "+noise"

// WithNoise is the same story, in a run whose rounds are as short as a bound on their noise allows.
func (s Story) WithNoise() Story { return s + withNoise }

// checkNoise holds a commit's precisions against the vectors that its members really handed in.
func (j *judge) checkNoise(r *pb.Receipt) {
	var noise, total float64
	for _, m := range r.Members {
		squares := m.Weight * m.Weight * j.gradientSquares(r.Stage, j.handInOf(r, m).data)
		noise, total = noise+squares*allreduce.ReadCoding(m.Coding).Noise(), total+squares
	}
	if noise = (1+noise/total)*(1+quantize.Bits(r.ResultBits).Noise()) - 1; noise > j.w.settings.Noise {
		j.violate(rightAverage, "step %d is committed with a noise of %.3g, over the bound of %g", r.Step, noise, j.w.settings.Noise)
	}
}
