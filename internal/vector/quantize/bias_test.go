package quantize

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/stat/distuv"
)

const (
	biasValues = 32 * BlockValues
	biasSteps  = 1000
	falseAlarm = 1e-6 // for each statistic. The seeds are fixed, so the outcome is too.
)

// An estimate gives what one step makes of the same vector.
type estimate func(step uint64) []float32

// A tally collects the errors along one direction.
type tally struct{ sum, squares float64 }

func (t *tally) add(x float64) { t.sum, t.squares = t.sum+x, t.squares+x*x }

// unexplained is the size of the mean error, less so many of its standard errors.
func (t *tally) unexplained(deviations float64) float64 {
	return (math.Abs(t.sum) - deviations*math.Sqrt(max(0, t.squares-t.sum*t.sum/biasSteps))) / biasSteps
}

// chance is how likely so many mean errors are to be this far from zero without a bias, by a chi-squared test.
func chance(tallies []tally) float64 {
	var statistic float64
	for _, t := range tallies {
		statistic += t.sum * t.sum / t.squares
	}
	return distuv.ChiSquared{K: float64(len(tallies))}.Survival(statistic)
}

// isBiased looks for a mean error in single values, in the length of each block, and in that of the whole vector.
func isBiased(truth []float32, estimate estimate) bool {
	values, blocks, whole := make([]tally, len(truth)), make([]tally, len(truth)/BlockValues), make([]tally, 1)
	for step := range uint64(biasSteps) {
		along, total := make([]float64, len(blocks)), 0.0
		for i, value := range estimate(step) {
			missed := float64(value) - float64(truth[i])
			values[i].add(missed)
			along[i/BlockValues] += missed * float64(truth[i])
		}
		for block, missed := range along {
			blocks[block].add(missed)
			total += missed
		}
		whole[0].add(total)
	}
	return !(min(chance(values), chance(blocks), chance(whole)) > falseAlarm)
}

// checkUnbiased also plants biases, each far smaller than one step's noise at 1 bit, and the test must find them.
func checkUnbiased(t *testing.T, truth []float32, honest estimate) {
	t.Helper()
	if isBiased(truth, honest) {
		t.Error("it is biased")
	}
	altered := func(alter func(i int, value float32) float32) estimate {
		return func(step uint64) []float32 {
			values := honest(step)
			for i, value := range values {
				values[i] = alter(i, value)
			}
			return values
		}
	}
	for name, planted := range map[string]estimate{
		"values that shrink by 0.2%": altered(func(_ int, value float32) float32 { return value * 0.998 }),
		"an offset of 0.02":          altered(func(i int, value float32) float32 { return value + 0.02*float32(1-i%2*2) }),
		"rotations that repeat":      func(step uint64) []float32 { return honest(step % (biasSteps / 2)) },
	} {
		if !isBiased(truth, planted) {
			t.Errorf("the test misses %s", name)
		}
	}
}

func TestEveryPrecisionOfATargetIsUnbiased(t *testing.T) {
	truth := heavyTailed(rand.New(rand.NewPCG(7, 7)), biasValues)
	for _, bits := range lossy {
		t.Run(fmt.Sprint(bits.Nominal()), func(t *testing.T) {
			checkUnbiased(t, truth, func(step uint64) []float32 { return roundTrip(Coding{Bits: bits, Rotation: NewRotation(step)}, truth) })
		})
	}
}

func TestABlockWithOneVastValueIsUnbiased(t *testing.T) {
	truth := heavyTailed(rand.New(rand.NewPCG(9, 9)), biasValues)
	for i := 0; i < len(truth); i += BlockValues {
		truth[i] = 3000
	}
	if isBiased(truth, func(step uint64) []float32 {
		return roundTrip(Coding{Bits: OneBit, Rotation: NewRotation(step)}, truth)
	}) {
		t.Error("it is biased")
	}
}

// large has some values of about 1 in each block, and others that are 300 to 300,000 times smaller.
func large(inEachBlock int) []float32 {
	random := rand.New(rand.NewPCG(10, 10))
	truth := heavyTailed(random, biasValues)
	for block := range slices.Chunk(truth, BlockValues) {
		size := float32(math.Pow(10, 2.5+3*random.Float64()))
		for i := 0; i < BlockValues; i += BlockValues / inEachBlock {
			block[i] += size
		}
		for i := range block {
			block[i] /= size
		}
	}
	return truth
}

// The large ones are left out, as their error can be as small as float32's own rounding.
func TestSmallValuesBesideLargeOnesAreUnbiasedAtEveryPrecision(t *testing.T) {
	for _, count := range []int{1, 2, 4} {
		truth := large(count)
		small := func(values []float32) (some []float32) {
			for between := range slices.Chunk(values, BlockValues/count) {
				some = append(some, between[1:]...)
			}
			return some[:len(some)/BlockValues*BlockValues]
		}
		for _, bits := range lossy {
			if isBiased(small(truth), func(step uint64) []float32 {
				return small(roundTrip(Coding{Bits: bits, Rotation: NewRotation(step)}, truth))
			}) {
				t.Errorf("beside %d large values, %v bits are biased", count, bits.Nominal())
			}
		}
	}
}

func TestLargeValuesAreUnbiasedButForTheirLastBits(t *testing.T) {
	for _, count := range []int{1, 2, 4} {
		truth := large(count)
		for _, bits := range lossy {
			errors := make([]tally, biasValues/BlockValues*count)
			for step := range uint64(biasSteps) {
				decoded := roundTrip(Coding{Bits: bits, Rotation: NewRotation(step)}, truth)
				for i := range errors {
					at := i * BlockValues / count
					errors[i].add(float64(decoded[at]) - float64(truth[at]))
				}
			}
			for i, e := range errors {
				if unexplained := e.unexplained(6); unexplained > 0x1p-22 {
					t.Errorf("at %v bits, large value %d of %d a block is off by %g", bits.Nominal(), i, count, unexplained)
				}
			}
		}
	}
}

// Where a chunk's values are all but equal, the step that fits depends a little on their dithers.
func TestEqualValuesAreOffByNoMoreThanIsDocumented(t *testing.T) {
	truth := large(BlockValues)
	for _, bits := range lossy {
		var errors tally
		for step := range uint64(biasSteps) {
			off := 0.0
			for i, value := range roundTrip(Coding{Bits: bits, Rotation: NewRotation(step)}, truth) {
				off += float64(value-truth[i]) / biasValues
			}
			errors.add(off)
		}
		if off := math.Abs(errors.sum) / biasSteps; off > 0.001 || errors.unexplained(3) > 0.0003 {
			t.Errorf("at %v bits they are off by %g", bits.Nominal(), off)
		}
	}
}

func TestTheDecodedMeanIsUnbiased(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	members := []struct {
		bits   Bits
		weight float64
		values []float32
	}{{bits: OneBit, weight: 3}, {bits: Rate(2), weight: 2}, {bits: FourBits, weight: 1}, {bits: MaxRate, weight: 2}}
	var mean Mean
	average := func(coding func(name uint64, bits Bits) Coding) []float32 {
		mean.Reset(0, biasValues)
		for name, m := range members {
			c := coding(uint64(name), m.bits)
			mean.Add(c, c.Encode(nil, m.values, 0), m.weight)
		}
		result, values := coding(uint64(len(members)), FourBits), make([]float32, biasValues)
		result.Decode(values, mean.Append(nil, result), 0)
		return values
	}
	for i := range members {
		members[i].values = heavyTailed(random, biasValues)
	}
	truth := average(func(uint64, Bits) Coding { return Plain })
	checkUnbiased(t, truth, func(step uint64) []float32 {
		return average(func(name uint64, bits Bits) Coding { return Coding{Bits: bits, Rotation: NewRotation(step, name)} })
	})
}
