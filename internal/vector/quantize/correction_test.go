package quantize_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// nearlyAlike codes two vectors whose squared distance is some share of their squared norm.
func nearlyAlike(bits quantize.Bits, values int, distance float64) (from, to []byte) {
	random, coding := rand.New(rand.NewPCG(1, 2)), quantize.Coding{Bits: bits, Rotation: quantize.NewRotation(7)}
	first, second := make([]float32, values), make([]float32, values)
	for i := range first {
		first[i] = float32(random.NormFloat64())
		second[i] = first[i] + float32(math.Sqrt(distance)*random.NormFloat64())
	}
	return coding.Encode(nil, first, 0), coding.Encode(nil, second, 0)
}

func TestACorrectionGivesTheSameBytes(t *testing.T) {
	for bits := quantize.Bits(quantize.MinBits); bits <= quantize.MaxBits; bits++ {
		for _, values := range []int{1, 129, 16384, 1 << 17} {
			for _, distance := range []float64{0, 1e-6, 0.01, 100} {
				from, to := nearlyAlike(bits, values, distance)
				correction := bits.AppendCorrection([]byte("head"), from, to)[len("head"):]
				if bits.Correct(from, correction[:len(correction)-1]) || !bits.Correct(from, correction) || !bytes.Equal(from, to) {
					t.Errorf("%d values in %d bits, %v apart", values, bits, distance)
				}
			}
		}
	}
}

func TestACorrectionIsAboutAsSmallAsForecast(t *testing.T) {
	for _, bits := range []quantize.Bits{4, 6, 8} {
		for _, distance := range []float64{0.0004, 0.005, 1.0 / 64, 1.0 / 16} {
			from, to := nearlyAlike(bits, 16384, distance)
			share, forecast := float64(len(bits.AppendCorrection(nil, from, to)))/float64(len(to)), bits.CorrectionShare(distance)
			if math.Abs(share-forecast) > 0.05 {
				t.Errorf("%d bits, %.4f apart: %.2f, and %.2f by the forecast", bits, distance, share, forecast)
			}
		}
	}
}

func FuzzCorrect(f *testing.F) {
	from, to := nearlyAlike(4, 300, 0.01)
	f.Add(quantize.Bits(4).AppendCorrection(nil, from, to))
	f.Fuzz(func(t *testing.T, correction []byte) {
		if coded := bytes.Clone(from); !quantize.Bits(4).Correct(coded, correction) && !bytes.Equal(coded, from) {
			t.Error("a correction that was refused has changed the blocks")
		}
	})
}

func BenchmarkCorrect(b *testing.B) {
	const values = 16384
	from, to := nearlyAlike(4, values, 0.005)
	correction := quantize.Bits(4).AppendCorrection(nil, from, to)
	b.SetBytes(4 * values)
	for b.Loop() {
		quantize.Bits(4).Correct(from, correction)
	}
}
