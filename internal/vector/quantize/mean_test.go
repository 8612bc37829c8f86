package quantize_test

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func encode(value float32) []byte { return quantize.Plain.Encode(nil, []float32{value}, 0) }

func TestMeanHasKnownBits(t *testing.T) {
	// The wanted bits were worked out with Python's floats, which never fuse.
	cases := map[string]struct {
		values  []float32
		weights []float64
		want    uint32
	}{
		"one value stays as it is":        {[]float32{0.1}, []float64{3}, 0x3dcccccd},
		"weights count":                   {[]float32{1, 2}, []float64{1, 3}, 0x3fe00000},
		"a third is rounded to nearest":   {[]float32{1, 0}, []float64{1, 2}, 0x3eaaaaab},
		"sums are wider than float32":     {[]float32{1e8, 1, -1e8}, []float64{1, 1, 1}, 0x3eaaaaab},
		"the order is the caller's":       {[]float32{1e30, 1, -1e30}, []float64{1, 1, 1}, 0},
		"another order has other bits":    {[]float32{1e30, -1e30, 1}, []float64{1, 1, 1}, 0x3eaaaaab},
		"the largest values stay finite":  {[]float32{math.MaxFloat32, math.MaxFloat32}, []float64{vector.MaxWeight, vector.MaxWeight}, 0x7f7fffff},
		"subnormal values are not zeroed": {[]float32{math.SmallestNonzeroFloat32}, []float64{7}, 1},
		"the sum starts at positive zero": {[]float32{math.Float32frombits(1 << 31)}, []float64{1}, 0},
	}
	var mean quantize.Mean // shared, so that Reset is tested too
	for name, c := range cases {
		mean.Reset(0, 1)
		for i, value := range c.values {
			mean.Add(quantize.Plain, encode(value), c.weights[i])
		}
		if got := binary.LittleEndian.Uint32(mean.Append(nil, quantize.Plain)); got != c.want {
			t.Errorf("%s: got %#08x, want %#08x", name, got, c.want)
		}
	}
}

// The compiler would fuse on arm64, if the code let it.
func TestMeanNeverFusesMultiplyAndAdd(t *testing.T) {
	weight := 0.1
	if math.FMA(weight, 3, float64(weight*-3)) == 0 {
		t.Fatal("this case would not tell a fused sum from a rounded one")
	}
	var mean quantize.Mean
	mean.Reset(0, 1)
	mean.Add(quantize.Plain, encode(-3), weight)
	mean.Add(quantize.Plain, encode(3), weight)
	if got := binary.LittleEndian.Uint32(mean.Append(nil, quantize.Plain)); got != 0 {
		t.Errorf("got %#08x, want 0", got)
	}
}
