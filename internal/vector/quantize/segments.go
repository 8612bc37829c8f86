package quantize

import "math"

const (
	// groupValues are summed to find where the values' size changes.
	groupValues = 16
	// A group's sum of magnitudes must be less than this, so that the coarsest step is far larger than its values.
	maxGroupSum      = 0x1p98
	minStep, maxStep = 0x1p-120, 0x1p104
)

// A segment is some values of like size, which share a step. Its step is 0 if they all are.
type segment struct {
	from, to   int
	level      float64 // the usual sum of a group's magnitudes
	peak, step float32
}

// stepAt is a bfloat16.
func (g *segment) stepAt(coarseness int) float32 {
	if g.peak == 0 {
		return 0
	}
	octaves, fraction := min(coarseness>>6, 400), coarseness&63
	factor := math.Ldexp(float64(12288+fraction*(128+fraction))/12288, octaves-4) // close to a power of two, with exact arithmetic
	step := float32(min(max(g.level*factor, float64(g.peak)*0x1p-20, minStep), maxStep))
	return math.Float32frombits(math.Float32bits(step) &^ math.MaxUint16)
}

// cut finds no more than so many segments. It reports false if some value is too large, or not a number.
func (s *sheet) cut(values []float32, most int) bool {
	sums := s.sums[:(len(values)+groupValues-1)/groupValues]
	sumGroups(sums, values)
	if !(largest(sums) < maxGroupSum) {
		return false
	}
	for ratio := 2.0; !s.cutGroups(sums, ratio, most); {
		ratio *= ratio // at infinity, not even zeros are unlike the rest
	}
	s.segments[len(s.segments)-1].to = len(values)
	for i := range s.segments {
		g := &s.segments[i]
		if i+1 < len(s.segments) {
			moveEdge(values, g, &s.segments[i+1])
		}
		g.peak = largest(values[g.from:g.to])
	}
	return true
}

// cutGroups begins a segment at each group that is unlike those before it by some ratio.
func (s *sheet) cutGroups(sums []float32, ratio float64, most int) bool {
	s.segments = s.segments[:0]
	total, first := 0.0, 0
	end := func(group int) {
		s.segments = append(s.segments, segment{from: first * groupValues, to: group * groupValues, level: total / float64(group-first)})
	}
	before, own := math.Float32bits(sums[0]), math.Float32bits(sums[0])
	for group, sum := range sums {
		// The median overlooks a lone spike, which then costs a few bits more, and its neighbours nothing.
		after := math.Float32bits(sums[min(group+1, len(sums)-1)])
		level := float64(math.Float32frombits(max(min(before, own), min(max(before, own), after))))
		if least := float64(sum) / 1024; level < least {
			level = least
		}
		if all := level * float64(group-first); all > ratio*total || ratio*all < total {
			end(group)
			total, first = 0, group
		}
		total, before, own = total+level, own, after
		if len(s.segments) == most {
			return false
		}
	}
	end(len(sums))
	return true
}

// moveEdge gives the smaller of two segments the small values at the near end of the larger. A single one that was left
// there could bear more error than all the rest of its own.
func moveEdge(values []float32, left, right *segment) {
	isSmall := func(at int) bool { return 64*float64(values[at])*float64(values[at]) <= left.level*right.level }
	edge := left.to
	if left.level < right.level {
		for edge < min(left.to+groupValues, right.to)-1 && isSmall(edge) {
			edge++
		}
	} else {
		for edge > max(left.to-groupValues, left.from)+1 && isSmall(edge-1) {
			edge--
		}
	}
	left.to, right.from = edge, edge
}
