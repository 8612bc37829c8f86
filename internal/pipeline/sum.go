package pipeline

import "github.com/commonweal/swarmweave/internal/vector"

// Gaps says how many numbers a set skips before each of its own. So a stage's sets take about a byte for each
// microbatch, however many peers share them.
func Gaps(set vector.Set) (gaps []uint32) {
	next := 0
	for number := range set.All() {
		gaps, next = append(gaps, uint32(number-next)), number+1
	}
	return gaps
}

// FromGaps undoes Gaps, and leaves out the numbers that a step of so many microbatches does not have.
func FromGaps(gaps []uint32, microbatches uint32) (set vector.Set) {
	var next uint64
	for _, gap := range gaps {
		if next += uint64(gap) + 1; next <= uint64(microbatches) {
			set.Add(int(next - 1))
		}
	}
	return set
}
