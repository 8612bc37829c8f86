package vector_test

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector"
)

func TestValidWeight(t *testing.T) {
	for weight, want := range map[float64]bool{
		0: true, 0.5: true, vector.MaxWeight: true, 2 * vector.MaxWeight: false, -1: false, math.NaN(): false, math.Inf(1): false,
	} {
		if vector.ValidWeight(weight) != want {
			t.Errorf("ValidWeight(%v) is not %v", weight, want)
		}
	}
}
