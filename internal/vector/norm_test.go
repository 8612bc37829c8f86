package vector

import "testing"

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
