package check

import (
	"math"
	"slices"
)

var never = math.Inf(1)

// A span is a stretch of time. One that has no end ends at never.
type span struct{ fromS, toS float64 }

func (s span) overlaps(other span) bool { return s.fromS < other.toS && other.fromS < s.toS }

func (s span) lengthS() float64 { return s.toS - s.fromS }

func (s span) holds(atS float64) bool { return s.fromS <= atS && atS < s.toS }

// pieces divides a span wherever one of the others starts or ends.
func pieces(whole span, others []span) []span {
	marks := []float64{whole.fromS, whole.toS}
	for _, other := range others {
		marks = append(marks, other.fromS, other.toS)
	}
	slices.Sort(marks)
	var parts []span
	for i := 1; i < len(marks); i++ {
		if marks[i-1] < marks[i] && whole.holds(marks[i-1]) {
			parts = append(parts, span{marks[i-1], marks[i]})
		}
	}
	return parts
}

// coveredS is how much of a span at least one of the others lasts.
func coveredS(whole span, others []span) float64 {
	sum := 0.0
	for _, piece := range pieces(whole, others) {
		if slices.ContainsFunc(others, func(other span) bool { return other.holds(piece.fromS) }) {
			sum += piece.toS - piece.fromS
		}
	}
	return sum
}
