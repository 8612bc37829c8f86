package quantize

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

func normal(random *rand.Rand, count int, scale float64) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(scale * random.NormFloat64())
	}
	return values
}

// codable is awkward, but within what a member may hand in.
func codable(random *rand.Rand, count int) []float32 {
	values := awkward(random, count)
	for i, value := range values {
		if !(abs(value) < MaxValue) {
			values[i] = 0
		}
	}
	return values
}

func TestEveryRateHasTheNoiseThatItPromises(t *testing.T) {
	values := normal(rand.New(rand.NewPCG(1, 1)), 6*sheetValues, 3)
	for _, rate := range Rates {
		coding := Coding{Bits: rate, Rotation: 5}
		decoded := roundTrip(coding, values)
		if got := relativeError(decoded, values); math.Abs(got/rate.Noise()-1) > 0.05 || got > 1.025*rate.Noise() {
			t.Errorf("%v bits have a noise of %.4g, and promise %.4g", rate.Nominal(), got, rate.Noise())
		}
	}
}

func TestAShortSheetHasNoMoreNoiseThanALongOne(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for _, rate := range Rates {
		for _, count := range []int{1, 2, 10, 17, 100, 128, 129, 1000, 2047, 2048, 16000} {
			draws, mean := min(60, 1+4000/count), 0.0
			for range draws {
				values := normal(random, count, 1)
				noise := relativeError(roundTrip(Coding{Bits: rate, Rotation: Rotation(random.Uint64())}, values), values) / rate.Noise()
				if mean += noise / float64(draws); noise > 4 {
					t.Fatalf("%d values at %v bits once had %.3g times the noise", count, rate.Nominal(), noise)
				}
			}
			if mean > 1.15 {
				t.Errorf("%d values at %v bits have %.3g times the noise", count, rate.Nominal(), mean)
			}
		}
	}
}

func TestAShortSheetsStepsDoNotDependOnItsDithers(t *testing.T) {
	values := normal(rand.New(rand.NewPCG(9, 9)), BlockValues, 1)
	for _, rate := range Rates {
		segments := func(r Rotation) []byte { return Coding{Bits: rate, Rotation: r}.Encode(nil, values, 0)[4:10] }
		for rotation := range Rotation(30) {
			if !bytes.Equal(segments(rotation), segments(99)) {
				t.Fatalf("at %v bits they do", rate.Nominal())
			}
		}
	}
}

func TestAtARateSmallValuesKeepTheirPrecisionWhereverTheyBegin(t *testing.T) {
	random, rate := rand.New(rand.NewPCG(2, 2)), Rate(3)
	for _, ratio := range []float64{10, 1e3, 1e12} {
		mean := 0.0
		for from := 1000; from < 1064; from++ {
			values := normal(random, 4000, ratio)
			small := values[from:][:100+from%7]
			copy(small, normal(random, len(small), 1))
			mean += relativeError(roundTrip(Coding{Bits: rate, Rotation: Rotation(from)}, values)[from:], small) / 64
		}
		if mean > 1.5*rate.Noise() {
			t.Errorf("among values %g times as large, their error is %.3g", ratio, mean)
		}
	}
}

func TestAtARateZerosStayExactAndSpikesCostTheirNeighboursLittle(t *testing.T) {
	values, rate := normal(rand.New(rand.NewPCG(3, 3)), 8000, 1), Rate(3)
	clear(values[1003:1117])
	for i := 2000; i < len(values); i += 576 {
		values[i] = 1000
	}
	decoded := roundTrip(Coding{Bits: rate, Rotation: 1}, values)
	if got := relativeError(decoded[2001:], values[2001:2576]); got > 1.3*rate.Noise() || largest(decoded[1003:1117]) != 0 {
		t.Errorf("the error between spikes is %.3g, and the zeros are up to %v", got, largest(decoded[1003:1117]))
	}
}

func TestEveryRateIsUnbiased(t *testing.T) {
	truth := heavyTailed(rand.New(rand.NewPCG(7, 7)), biasValues)
	for _, bits := range []float64{0.75, 1.5, 3, 7} {
		t.Run(fmt.Sprint(bits), func(t *testing.T) {
			if isBiased(truth, func(step uint64) []float32 {
				return roundTrip(Coding{Bits: Rate(bits), Rotation: NewRotation(step)}, truth)
			}) {
				t.Error("it is biased")
			}
		})
	}
	checkUnbiased(t, truth, func(step uint64) []float32 {
		return roundTrip(Coding{Bits: Rate(2), Rotation: NewRotation(step)}, truth)
	})
}

func TestAnyValuesFitTheirRateAndAreWithinHalfAStep(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for trial := range 2000 {
		coding, values := Coding{Bits: Rates[trial%len(Rates)], Rotation: Rotation(trial)}, codable(random, 1+random.IntN(1<<(trial%15)))
		coded, s := coding.Encode(nil, values, 0), newSheet(coding.Bits)
		if !coding.IsFinite(coded, 0, len(values)) || !s.read(coded) {
			t.Fatalf("trial %d is not sound", trial)
		}
		decoded := roundTrip(coding, values)
		for _, g := range s.segments {
			for i := g.from; i < g.to; i++ {
				if !(abs(decoded[i]-values[i]) <= 0.501*g.step+abs(values[i])*0x1p-21) {
					t.Fatalf("trial %d: %v became %v, with a step of %v", trial, values[i], decoded[i], g.step)
				}
			}
		}
	}
}

func TestACorrectionAtARateGivesTheSameBytesAndIsAsSmallAsForecast(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for _, bits := range []float64{2, 3, 4.5, 7} {
		for _, distance := range []float64{0.003, 0.03, 0.1} {
			coding, first, second := Coding{Bits: Rate(bits), Rotation: 1}, heavyTailed(random, sheetValues), normal(random, sheetValues, math.Sqrt(2*distance))
			for i, value := range first {
				second[i] += value
			}
			from, to := coding.Encode(nil, first, 0), coding.Encode(nil, second, 0)
			correction := coding.AppendCorrection(nil, from, to, 0, sheetValues)
			if !coding.Correct(from, correction, 0, sheetValues) || !bytes.Equal(from, to) {
				t.Errorf("%v bits, %v apart: the bytes differ", bits, distance)
			}
			if share, forecast := float64(len(correction))/float64(len(to)), coding.Bits.CorrectionShare(distance); math.Abs(share-forecast) > 0.07 {
				t.Errorf("%v bits, %v apart: %.2f, and %.2f by the forecast", bits, distance, share, forecast)
			}
		}
	}
}

// damaged is a sheet with a few bytes changed, mostly in its head.
func damaged(random *rand.Rand, coding Coding, values []float32) []byte {
	coded := coding.Encode(nil, values, 0)
	for range 3 {
		coded[random.IntN(1+random.IntN(len(coded)))] = byte(random.Uint32())
	}
	return coded
}

func TestADamagedSheetIsFiniteOrSaysThatItIsNot(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 6))
	for trial := range 3000 {
		coding, values := Coding{Bits: Rates[trial%len(Rates)], Rotation: 1}, codable(random, 1+random.IntN(1500))
		old, coded := coding.Encode(nil, values, 0), damaged(random, coding, values)
		if coding.Decode(values, coded, 0); coding.IsFinite(coded, 0, len(values)) != isFinite(SumSquares(values)) {
			t.Fatalf("trial %d decodes to squares of %v", trial, SumSquares(values))
		}
		if next := bytes.Clone(old); !coding.Correct(next, coded, 0, len(values)) && !bytes.Equal(next, old) {
			t.Fatalf("trial %d: a correction that was refused has changed the sheet", trial)
		}
	}
}

func FuzzCorrect(f *testing.F) {
	random, coding := rand.New(rand.NewPCG(1, 2)), Coding{Bits: FourBits, Rotation: 7}
	from, to := coding.Encode(nil, normal(random, 300, 1), 0), coding.Encode(nil, normal(random, 300, 1), 0)
	f.Add(coding.AppendCorrection(nil, from, to, 0, 300))
	f.Fuzz(func(t *testing.T, correction []byte) {
		if coded := bytes.Clone(from); !coding.Correct(coded, correction, 0, 300) && !bytes.Equal(coded, from) {
			t.Error("a correction that was refused has changed the chunk")
		}
	})
}
