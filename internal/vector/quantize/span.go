package quantize

// A Span is the values [From, To) of a vector. In its methods, first is the index in the vector of a run's first value.
//
// A recipe's extra values are such a span. They are no gradient, so no coding touches them, and no norm counts them.
type Span struct{ From, To int }

// Within returns the part that lies among so many values, counted from the first of those.
func (s Span) Within(first, length int) Span {
	return Span{min(max(s.From-first, 0), length), min(max(s.To-first, 0), length)}
}

// Len is the number of its values.
func (s Span) Len() int { return s.To - s.From }

// Of returns those of a run's values that are in the span.
func (s Span) Of(values []float32, first int) []float32 {
	s = s.Within(first, len(values))
	return values[s.From:s.To]
}

// SquaresOutside sums the squares of the other values. It is finite only if all are, those in the span too.
func (s Span) SquaresOutside(values []float32, first int) float64 {
	s = s.Within(first, len(values))
	return SumSquares(values[:s.From]) + SumSquares(values[s.To:]) + 0*SumSquares(values[s.From:s.To])
}
