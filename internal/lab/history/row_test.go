package history

import (
	"math"
	"testing"
)

// Trainers on unlike machines must make the same values.
func TestTheQuickRowsAreThePlainOnes(t *testing.T) {
	a := Crossing{Boundary: 1}.Activations()
	var quick, plain row
	quick.shape(normalsAt(65535), &a.means, &a.scales, 3)
	plain.shapePlainly(normalsAt(65535), &a.means, &a.scales, 3)
	isNear := func(a, b float32) bool { return math.Abs(float64(a/b-1)) < 1e-5 }
	if quick != plain || !isNear(quick.magnitudes(), plain.magnitudesPlainly()) || !isNear(quick.squaredDistance(&a.means), plain.squaredDistancePlainly(&a.means)) {
		t.Errorf("%v and %v differ, or their sums do", quick, plain)
	}
}
