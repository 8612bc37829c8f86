package allreduce

import (
	"errors"
	"fmt"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// CheckWeight says why a run's bounds do not allow a weight, or is nil.
func CheckWeight(bounds *pb.Bounds, weight float64) error {
	most := vector.MaxWeight
	if bounds.GetWeight() > 0 {
		most = min(most, bounds.Weight)
	}
	if weight >= 0 && weight <= most {
		return nil
	}
	return fmt.Errorf("the weight is %v: give one from 0 to %g", weight, most)
}

// CheckNorm says why a run does not allow a vector whose squares have this sum, or is nil. A vector that was
// clipped to the bound passes, however it was rounded, and with whatever noise it was quantized.
func CheckNorm(bounds *pb.Bounds, noise, squares float64) error {
	if !(squares <= math.MaxFloat64) && bounds.GetNorm() == 0 {
		return errors.New("some values are NaN or infinite")
	}
	slack := 1.001
	if noise > 0 {
		// The noise is that of a typical block. A vector whose norm is all in one block may have several times as much.
		slack = 1.05 * math.Sqrt(1+3*noise)
	}
	if norm := math.Sqrt(squares); bounds.GetNorm() > 0 && !(norm <= slack*bounds.Norm) { // NaN fails too
		return fmt.Errorf("the norm is %.4g, and the run allows %g: clip the gradient to that", norm, bounds.Norm)
	}
	return nil
}
