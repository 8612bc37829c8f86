package drift_test

import (
	"math"
	"slices"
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

func votesOf(sizes ...float32) (votes []*pb.Sketch) {
	for _, size := range sizes {
		votes = append(votes, sketch(size))
	}
	return votes
}

func TestRoundingIsToldFromDivergence(t *testing.T) {
	for size, want := range map[float32][3]bool{
		1000: {true, false, false}, 1000.2: {true, false, false}, 1001: {}, 1002: {false, true, false}, 1011: {false, true, true},
	} {
		gap := drift.Between(sketch(1000), sketch(size))
		if got := [3]bool{gap.Close(), gap.Drifted(), gap.Diverged()}; got != want {
			t.Errorf("at %v: close, drifted and diverged are %v", size, got)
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

func TestElections(t *testing.T) {
	for name, c := range map[string]struct {
		votes   []*pb.Sketch
		toCome  int
		winner  drift.Camp
		settled bool
	}{
		"a stage of one":                  {votesOf(1), 0, drift.Camp{0}, true},
		"the diverged one is first":       {votesOf(2), 2, nil, false},
		"one against one, with one to go": {votesOf(2, 1), 1, nil, false},
		"it is outvoted":                  {votesOf(2, 1, 1.001), 0, drift.Camp{1, 2}, true},
		"the rest cannot change it":       {votesOf(2, 1, 1, 1), 1, drift.Camp{1, 2, 3}, true},
		"a plurality is enough":           {votesOf(2, 3, 4, 1, 1), 0, drift.Camp{3, 4}, true},
		"one at the edge splits no camp":  {votesOf(1.0105, 1.001, 1.001, 1, 1, 1), 0, drift.Camp{1, 2, 3, 4, 5}, true},
		"a tie has no winner":             {votesOf(2, 1), 0, nil, true},
		"nor has one of two pairs":        {votesOf(2, 1, 2, 1), 0, nil, true},
	} {
		if winner, settled := drift.Elect(c.votes, c.toCome); !slices.Equal(winner, c.winner) || settled != c.settled {
			t.Errorf("%s: %v wins, and settled is %v", name, winner, settled)
		}
	}
}

func TestTheReferenceIsTheMostTypicalReplica(t *testing.T) {
	for want, votes := range map[float32][]*pb.Sketch{1000: votesOf(1003, 1000, 1000), 1001: votesOf(1000, 1003, 1001), 1003: votesOf(1003, 1000)} {
		if got := drift.Reference(votes, drift.Camps(votes)[0]).Parts[0].Values[0]; got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
