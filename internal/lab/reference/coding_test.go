package reference_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

func bytesOf(values []float32) (data []byte) {
	reference.Coding{Bits: reference.Lossless}.Apply(values, 0, &data)
	return data
}

func TestTheExampleOfTheDocument(t *testing.T) {
	for coding, want := range map[reference.Coding]string{
		{Bits: reference.RateBase + 16}:                                            "74e1d24a28a94350 5ab502a601c56be0",
		{Bits: reference.RateBase + 64}:                                            "296d64e7492fcecc 4f8c0b77b4aee3d0",
		{Bits: reference.RateBase + 16, Exact: reference.Span{From: 384, To: 456}}: "84162a1f2a176b38 77eb95d1ede1b5f7",
	} {
		coding.Rotation = reference.Rotation(7, 3)
		values, coded := make([]float32, 200), []byte(nil)
		for i := range values {
			values[i] = float32(i*i%97-48) / 8
		}
		coding.Apply(values, 256, &coded)
		if got := fmt.Sprintf("%.8x %.8x", sha256.Sum256(coded), sha256.Sum256(bytesOf(values))); got != want {
			t.Errorf("%+v: got %s, want %s", coding, got, want)
		}
	}
}

// Runs hardly ever have the values at which two readings of the document would part: zeros, subnormals, lone spikes.
func TestTheProductAgreesAtEveryRate(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 2000 {
		var values []float32
		length, exponent, spread := 1+random.IntN(1<<(trial%15)), random.IntN(250)-152, 1+random.IntN(40)
		for len(values) < length {
			scale, density := exponent-random.IntN(spread), math.Pow(2*random.Float64(), 4)
			for range 1 + random.IntN(1<<(trial%11)) {
				if values = append(values, 0); random.Float64() < density {
					values[len(values)-1] = float32(math.Ldexp(random.NormFloat64()/random.Float64(), scale))
				}
			}
		}
		compare(t, random, int(quantize.Rates[trial%len(quantize.Rates)]), values[:length])
	}
}

func compare(t *testing.T, random *rand.Rand, bits int, values []float32) {
	t.Helper()
	coding := reference.Coding{Bits: bits, Rotation: random.Uint64()}
	product := quantize.Coding{Bits: quantize.Bits(coding.Bits), Rotation: quantize.Rotation(coding.Rotation)}
	first := quantize.BlockValues * random.IntN(1<<24)
	compareAt(t, coding, product, first, values)

	from := first + len(values)/3 - bits%2*len(values)/2 // in this chunk, or in the one before
	coding.Exact = reference.Span{From: from, To: from + len(values)/2 + bits%3*len(values)/3}
	product.Exact = quantize.Span(coding.Exact)
	compareAt(t, coding, product, first, values)
}

func compareAt(t *testing.T, coding reference.Coding, product quantize.Coding, first int, values []float32) {
	t.Helper()
	want, wantCoded := slices.Clone(values), []byte(nil)
	coding.Apply(want, first, &wantCoded)
	coded, got := product.Encode(nil, values, first), make([]float32, len(values))
	if product.Decode(got, coded, first); !bytes.Equal(coded, wantCoded) || !bytes.Equal(bytesOf(got), bytesOf(want)) {
		t.Fatalf("%+v from %d on: the product codes or decodes these otherwise: %v", coding, first, values)
	}
}

func BenchmarkApply(b *testing.B) {
	values, random := make([]float32, 1<<14), rand.New(rand.NewPCG(1, 2))
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	b.SetBytes(int64(4 * len(values)))
	for b.Loop() {
		reference.Coding{Bits: reference.RateBase + 48}.Apply(slices.Clone(values), 0, nil)
	}
}
