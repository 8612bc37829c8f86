package quantize

import "slices"

// A Mean accumulates the weighted mean of one run of values, from contributions in any codings.
// Its bits depend only on the order of the calls to Add.
type Mean struct {
	first  int
	sums   []float64
	total  float64
	values []float32
}

// Reset starts a run of so many values, from the given one of the vector on.
func (m *Mean) Reset(first, values int) {
	m.first, m.total = first, 0
	m.sums = slices.Grow(m.sums[:0], values)[:values]
	clear(m.sums)
}

// Add counts one contribution. It reports false, and counts nothing, if coded has the wrong size.
func (m *Mean) Add(coding Coding, coded []byte, weight float64) bool {
	m.values = slices.Grow(m.values[:0], len(m.sums))[:len(m.sums)]
	if !coding.Decode(m.values, coded, m.first) {
		return false
	}
	addWeighted(m.sums, m.values, weight)
	m.total += weight
	return true
}

// LastSquares sums the squares of the contribution that has just been added, but for its exact values.
func (m *Mean) LastSquares(exact Span) float64 { return exact.SquaresOutside(m.values, m.first) }

// Append adds the coded mean to b. Some weight must have been added.
func (m *Mean) Append(b []byte, coding Coding) []byte {
	m.values = slices.Grow(m.values[:0], len(m.sums))[:len(m.sums)]
	divide(m.values, m.sums, m.total)
	return coding.Encode(b, m.values, m.first)
}

// IsFinite reports whether all that was added is.
func (m *Mean) IsFinite() bool { return areFinite(m.sums) }
