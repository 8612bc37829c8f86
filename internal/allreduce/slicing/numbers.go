package slicing

import (
	"math"
	"slices"
)

// bisect returns the least value in [low, high] that is enough, to a relative
// precision. It takes for granted that high is, and that low is above zero.
func bisect(low, high, precision float64, enough func(float64) bool) float64 {
	if low >= high || enough(low) {
		return min(low, high)
	}
	for high > low*(1+precision) {
		if middle := math.Sqrt(low * high); enough(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// waterLevel returns the least level at which min(bound, level*weight) adds up
// to total, or else the level at which every bound is reached.
func waterLevel(bounds, weights []float64, total float64) float64 {
	level := 0.0
	for {
		rest, open := total, 0.0
		for i, weight := range weights {
			if weight > 0 && bounds[i]/weight <= level {
				rest -= bounds[i]
			} else {
				open += weight
			}
		}
		if open == 0 || rest/open <= level {
			return level
		}
		level = rest / open
	}
}

// capped returns min(bound, level*weight) for each bound.
func capped(bounds, weights []float64, level float64) []float64 {
	out := make([]float64, len(bounds))
	for i, bound := range bounds {
		out[i] = min(bound, level*weights[i])
	}
	return out
}

func gather(values []float64, indices []int) []float64 {
	out := make([]float64, len(indices))
	for k, i := range indices {
		out[k] = values[i]
	}
	return out
}

func scatter(values []float64, indices []int, from []float64) {
	for k, i := range indices {
		values[i] = from[k]
	}
}

func filled(n int, value float64) []float64 { return slices.Repeat([]float64{value}, n) }

func sum(values []float64) float64 {
	total := 0.0
	for _, v := range values {
		total += v
	}
	return total
}

func count(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// paceOf is the pace at which a link carries so many vectors. A rate of zero is left out of the time.
func paceOf(vectors, rate float64) float64 {
	if rate == 0 {
		return 0
	}
	return vectors / rate
}
