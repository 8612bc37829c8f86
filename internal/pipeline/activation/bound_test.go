package activation

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var shortTensors = flag.Int("short-tensors", 2000, "how many tensors are held to the mean of all their rows")

// uneven has tokens and channels of very unequal sizes, around the channels' means.
func uneven(dice *rand.Rand, rows, width int) []float32 {
	values, sizes, means := make([]float32, rows*width), make([]float64, width), make([]float64, width)
	for i := range sizes {
		sizes[i], means[i] = math.Exp(dice.NormFloat64()), dice.NormFloat64()
	}
	for row := range slices.Chunk(values, width) {
		size := math.Exp(dice.NormFloat64())
		for i := range row {
			row[i] = float32(means[i] + size*sizes[i]*dice.NormFloat64())
		}
	}
	return values
}

func (r *rounder) through(values []float32, width int, allowed float64) []float32 {
	got := make([]float32, len(values))
	r.round(values, width, allowed).last = 0
	r.restore(got)
	return got
}

func TestEveryBeginningOfATensorIsWithinItsError(t *testing.T) {
	dice, r := rand.New(rand.NewPCG(1, 0)), new(rounder)
	for try := range 600 {
		width, allowed := []int{2, 3, 16, 75}[try%4], []float64{leastError, 0.001, mostError}[try%3]
		values := uneven(dice, 4000/width, width)
		got, mean, sum := r.through(values, width, allowed), make([]float32, width), 0.0
		for n := 1; n <= len(values)/width; n++ {
			row := values[(n-1)*width:][:width]
			away := distance(row, r.zeros)
			if approach(mean, row, 1/float32(n)); n > 1 {
				away = max(away/256, distance(row, mean))
			}
			if sum += math.Pow(distance(row, got[(n-1)*width:])/away, 2); sum > allowed*float64(n) {
				t.Fatalf("try %d: %d rows of %d have an error of %g, over %g", try, n, width, sum/float64(n), allowed)
			}
		}
	}
}

func TestShortTensorsAreWithinTheirErrorOfTheMeanOfAllRows(t *testing.T) {
	const width, allowed = 128, 0.001
	dice, r, worst := rand.New(rand.NewPCG(2, 0)), new(rounder), 0.0
	for try := range *shortTensors {
		rows := 16 + dice.IntN(48)
		values := uneven(dice, rows, width)
		got, mean, sum := r.through(values, width, allowed), make([]float32, width), 0.0
		for i := range rows {
			approach(mean, values[i*width:][:width], 1/float32(i+1))
		}
		for i := range rows {
			row := values[i*width:][:width]
			sum += math.Pow(distance(row, got[i*width:])/distance(row, mean), 2) / float64(rows)
		}
		if worst = max(worst, sum); sum > allowed {
			t.Errorf("try %d: %d rows have an error of %g", try, rows, sum)
		}
	}
	t.Logf("the worst has %g", worst)
}
