package drift_test

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// sketch has weights of some size, with a tolerance of 1%, and a moment of 1.
func sketch(size float32) *pb.Sketch {
	return &pb.Sketch{Parts: []*pb.Sketch_Part{
		{Name: "weights", Tolerance: 0.01, Values: []float32{size, -size}},
		{Name: "moment", Tolerance: 0.01, Values: []float32{1}},
	}}
}

func TestRoundingIsToldFromDivergence(t *testing.T) {
	for size, want := range map[float32][3]bool{
		1000: {true, false, false}, 1000.2: {}, 1001: {}, 1002: {false, true, false}, 1011: {false, true, true},
	} {
		gap := drift.Between(sketch(1000), sketch(size))
		if got := [3]bool{gap.None(), gap.Drifted(), gap.Diverged()}; got != want {
			t.Errorf("at %v: none, drifted and diverged are %v", size, got)
		}
	}
}

func TestASmallMomentIsNotDrownedByTheWeights(t *testing.T) {
	other := sketch(1e6)
	other.Parts[1].Values[0] = 1.1
	if gap := drift.Between(sketch(1e6), other); !gap.Diverged() || gap.Part != "moment" {
		t.Errorf("got %+v", gap)
	}
}

func TestATrainerCannotWidenItsOwnTolerance(t *testing.T) {
	lenient := sketch(1.5)
	lenient.Parts[0].Tolerance = 0.9
	if !drift.Between(lenient, sketch(1)).Diverged() {
		t.Error("it agrees")
	}
}

func TestOnlySoundSketchesPass(t *testing.T) {
	long := &pb.Sketch{Parts: []*pb.Sketch_Part{{Values: make([]float32, 257)}}}
	for _, bad := range []*pb.Sketch{nil, {}, {Parts: []*pb.Sketch_Part{nil}}, long, sketch(float32(math.NaN()))} {
		if drift.Check(bad) == nil {
			t.Errorf("%v passes", bad)
		}
	}
}
