package vector

import (
	"math"
	"testing"
)

func TestSquaresAreThoseOfTheDecodedValues(t *testing.T) {
	values := make([]float32, 3*int8BlockValues)
	for i := range values {
		values[i] = float32(i%7 - 3)
	}
	for _, codec := range Codecs {
		chunk, want := codec.Encode(nil, values, Nearest), 0.0
		for _, value := range codec.Decode(nil, chunk) {
			want += float64(value) * float64(value)
		}
		if got := codec.Squares(chunk); got != want {
			t.Errorf("%v: got %v, want %v", codec, got, want)
		}
	}
}

func TestFirstNonFinite(t *testing.T) {
	encode := func(values ...float32) []byte { return Float32.Encode(nil, values, Nearest) }
	if got := FirstNonFinite(encode(0, math.MaxFloat32, -math.MaxFloat32, math.SmallestNonzeroFloat32)); got != -1 {
		t.Errorf("took value %d for NaN or infinite", got)
	}
	for _, bad := range []float64{math.NaN(), math.Inf(1), math.Inf(-1)} {
		if got := FirstNonFinite(encode(1, 2, float32(bad))); got != 2 {
			t.Errorf("found %v at %d, want 2", bad, got)
		}
	}
}
