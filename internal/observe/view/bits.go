package view

import (
	"math"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// WholeBits is a stored precision's bits a value, rounded up.
func WholeBits(stored uint32) int { return int(math.Ceil(quantize.Bits(stored).Nominal())) }

func rateOf(stored uint32) float64 {
	if bits := quantize.Bits(stored); bits.IsRate() {
		return bits.Nominal()
	}
	return 0
}
