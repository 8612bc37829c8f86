package vector_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func encode(values ...float32) []byte {
	b, _ := binary.Append(nil, binary.LittleEndian, values)
	return b
}

func TestSquares(t *testing.T) {
	if got := vector.Squares(encode(1, -2, 3, -4, 5, 6), 0, quantize.Span{}); got != 91 {
		t.Errorf("got %v, want 91", got)
	}
	if got := vector.Squares(encode(1, -2, 3, -4, 5, 6), 10, quantize.Span{From: 12, To: 15}); got != 41 {
		t.Errorf("got %v without the exact values, want 41", got)
	}
	if got := vector.Squares(encode(1, float32(math.Inf(1))), 0, quantize.Span{From: 1, To: 2}); got <= math.MaxFloat64 {
		t.Errorf("got %v beside an exact value that is infinite", got)
	}
}

func TestFirstNonFinite(t *testing.T) {
	if got := vector.FirstNonFinite(encode(0, math.MaxFloat32, -math.MaxFloat32, math.SmallestNonzeroFloat32)); got != -1 {
		t.Errorf("took value %d for NaN or infinite", got)
	}
	for _, bad := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		if got := vector.FirstNonFinite(encode(1, 2, float32(bad))); got != 2 {
			t.Errorf("found %v at %d, want 2", bad, got)
		}
	}
}
