package quantize

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// marked has a gradient, and then marks that are each alone among zeros, and far smaller.
func marked(random *rand.Rand, exact Span, first, length int) []float32 {
	values := heavyTailed(random, length)
	own := exact.Of(values, first)
	clear(own)
	for i := 0; i < len(own); i += 1 + random.IntN(BlockValues) {
		own[i] = float32(math.Ldexp(random.NormFloat64(), random.IntN(200)-100))
	}
	return values
}

func TestExactValuesKeepTheirBitsAtEveryRateAndAddNoNoise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 5 * len(Rates) {
		const first = 3 * sheetValues
		length, from := 1+random.IntN(sheetValues), first-2000+random.IntN(sheetValues)
		coding := Coding{Bits: Rates[trial%len(Rates)], Rotation: Rotation(trial), Exact: Span{from, from + random.IntN(sheetValues)}}
		values, decoded := marked(random, coding.Exact, first, length), make([]float32, length)
		coded := coding.Encode(nil, values, first)
		if !coding.Decode(decoded, coded, first) || !bytes.Equal(BytesOf(coding.Exact.Of(decoded, first)), BytesOf(coding.Exact.Of(values, first))) {
			t.Fatalf("%+v changes the exact ones of %d values", coding, length)
		}
		zeroed := slices.Clone(values)
		clear(coding.Exact.Of(zeroed, first))
		if end := coding.Bits.Bytes(length); !bytes.Equal(coded[:end], coding.Encode(nil, zeroed, first)[:end]) {
			t.Fatalf("%+v codes the other values by the exact ones", coding)
		}
		if noise := coding.Distortion(coded, first, length); len(coding.Exact.Of(values, first)) == length && noise.AtMost() != 0 {
			t.Fatalf("%+v has a noise of %g in exact values alone", coding, noise.AtMost())
		}
	}
}

func TestAnExactValueThatIsNotFiniteIsFound(t *testing.T) {
	coding, values := Coding{Bits: OneBit, Exact: Span{200, 300}}, make([]float32, 300)
	for value, finite := range map[float32]bool{math.MaxFloat32: true, float32(math.Inf(1)): false, float32(math.NaN()): false} {
		values[299] = value
		if coding.IsFinite(coding.Encode(nil, values, 0), 0, len(values)) != finite || isFinite(coding.Exact.SquaresOutside(values, 0)) != finite {
			t.Errorf("%v is taken for finite: %v", value, !finite)
		}
	}
}

func TestACorrectionBringsTheExactValues(t *testing.T) {
	random, coding := rand.New(rand.NewPCG(2, 2)), Coding{Bits: FourBits, Exact: Span{sheetValues - 300, sheetValues}}
	values := marked(random, coding.Exact, 0, sheetValues)
	from := coding.Encode(nil, values, 0)
	values[5], values[sheetValues-5] = 1, 2
	to := coding.Encode(nil, values, 0)
	correction := coding.AppendCorrection(nil, from, to, 0, sheetValues)
	if coding.Correct(from, correction[:100], 0, sheetValues) {
		t.Error("a correction without them is taken")
	}
	if len(correction) > len(to)/2 || !coding.Correct(from, correction, 0, sheetValues) || !bytes.Equal(from, to) {
		t.Errorf("a correction of %d bytes does not give the %d", len(correction), len(to))
	}
}

// Before protocol 11 marks were coded with the rest, each at the end of a block, and behind gradients whose rows may be unused.
func TestAtFourBitsMarksStayApartFromZerosWithoutASpan(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for trial := range 300 {
		rowValues, share := 8<<(trial%5), random.Float64()
		from := BlockValues * random.IntN(sheetValues/BlockValues)
		values := heavyTailed(random, from+BlockValues*(1+random.IntN((sheetValues-from)/BlockValues)))
		for row := range slices.Chunk(values[:from], rowValues) {
			if random.Float64() < share {
				clear(row)
			}
		}
		clear(values[from:])
		for i := from + BlockValues - 1; i < len(values); i += BlockValues {
			values[i] = float32(min(1, random.IntN(2+trial%9))) * 0x1p-60
		}
		decoded := roundTrip(Coding{Bits: FourBits, Rotation: Rotation(trial)}, values)
		for i := from + BlockValues - 1; i < len(values); i += BlockValues {
			if !(abs(decoded[i]-values[i]) <= values[i]/10) {
				t.Fatalf("trial %d: the mark %g comes back as %g", trial, values[i], decoded[i])
			}
		}
	}
}
