package quantize

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASmallTensorsErrorDoesNotDependOnItsNeighbour(t *testing.T) {
	random, coding := rand.New(rand.NewPCG(1, 2)), Coding{Bits: FourBits}
	small := normal(random, 8*BlockValues, 1)
	errorBehind := func(largeValues int) float64 {
		both := slices.Concat(normal(random, largeValues, 30), small)
		return relativeError(roundTrip(coding, both)[largeValues:], small)
	}
	aligned, straddled := errorBehind(BlockValues), errorBehind(BlockValues/2)
	if aligned > 2*coding.Bits.Noise() {
		t.Fatalf("even in blocks of its own, its error is %.3f", aligned)
	}
	if straddled > 2*aligned {
		t.Errorf("it has its neighbour's error: %.3f, not %.3f", straddled, aligned)
	}
}
