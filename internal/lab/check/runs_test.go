package check

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func TestASmallRunThatIsLostCountsByItsLength(t *testing.T) {
	piece := func(exact []float64, got ...float32) reference.Piece {
		plain, _ := binary.Append(nil, binary.LittleEndian, got)
		return reference.Piece{Exact: exact, Plain: plain}
	}
	runs := newRunErrors([]uint64{1, 4})
	runs.add(0, piece([]float64{1e-6, 100}, 0, 110))
	runs.add(2, piece([]float64{100, 100}, 90, 110))
	if got, want := runs.mean(), 0.25*1+0.75*0.01; math.Abs(got-want) > 1e-12 {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNoiseBoundsBothErrorsOfARound(t *testing.T) {
	r := &run{Scenario: &scenario.Scenario{Work: scenario.Work{Noise: 0.05}}}
	for precision, spoilt := range map[[2]float64]bool{{0.05, 0.05}: false, {0.051, 0}: true, {0, 0.051}: true} {
		rows := []Round{{Precision: &Precision{Error: precision[0], RunError: precision[1]}}}
		if why := r.whySpoilt(Step{Round: 1}, rows); (why != "") != spoilt {
			t.Errorf("errors of %v: %q", precision, why)
		}
	}
}
