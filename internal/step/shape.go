package step

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/vector"
)

// A Set has cells of one stage, or else microbatches. One that is in a message or an entry never changes.
type Set = vector.Set

// A Shape is that of a step's table.
//
// A microbatch passes one position in each stage. In a ring it ends with one more, the loss, which the first stage computes.
// A cell has the number of its microbatch, and a ring's losses follow the first stage's other cells.
type Shape struct {
	Stages, Microbatches int
	Ring                 bool
}

// Positions counts the cells that a microbatch has.
func (s Shape) Positions() int {
	if s.Ring {
		return s.Stages + 1
	}
	return s.Stages
}

// Width counts a stage's cells.
func (s Shape) Width(stage int) int {
	if s.Ring && stage == 0 {
		return 2 * s.Microbatches
	}
	return s.Microbatches
}

// Place undoes Cell.
func (s Shape) Place(stage, cell int) (position, microbatch int) {
	return stage + cell/s.Microbatches*s.Stages, cell % s.Microbatches
}

// Cell names a microbatch's cell at a position.
func (s Shape) Cell(position, microbatch int) (stage, cell int) {
	return position % s.Stages, position/s.Stages*s.Microbatches + microbatch
}

// Rank is the order in which all stages take microbatches. It is spread evenly over every run of numbers, so that a worker
// feeds all its neighbours at once, each by its share.
func Rank(microbatch int) uint32 { return uint32(microbatch) * 0x9e3779b9 }

// InTurn lists some cells of a stage in that order. A ring's loss comes before its microbatch's other cell.
func (s Shape) InTurn(cells Set) []int {
	turns := make([]uint64, 0, cells.CountWithout())
	for cell := range cells.All() {
		turns = append(turns, uint64(Rank(cell%s.Microbatches))<<32|uint64(^uint32(cell)))
	}
	slices.Sort(turns)
	numbers := make([]int, len(turns))
	for i, turn := range turns {
		numbers[i] = int(^uint32(turn))
	}
	return numbers
}

// firstTaken returns the n of some cells that come first, or all if there are no more.
func (s Shape) firstTaken(cells Set, n int) (first Set) {
	if n <= 0 {
		return nil
	}
	inTurn := s.InTurn(cells)
	for _, cell := range inTurn[:min(n, len(inTurn))] {
		first.Add(cell)
	}
	return first
}

// cellsOf returns a stage's cells of some microbatches.
func (s Shape) cellsOf(stage int, microbatches Set) (cells Set) {
	for microbatch := range microbatches.All() {
		for cell := microbatch; cell < s.Width(stage); cell += s.Microbatches {
			cells.Add(cell)
		}
	}
	return cells
}

// microbatchesOf returns those of some cells.
func (s Shape) microbatchesOf(cells Set) (microbatches Set) {
	for cell := range cells.All() {
		microbatches.Add(cell % s.Microbatches)
	}
	return microbatches
}

func span(from, to int) (set Set) {
	set.AddRange(from, to)
	return set
}

func without(set Set, others ...Set) Set {
	rest := slices.Clone(set)
	for _, other := range others {
		rest.RemoveAll(other)
	}
	return rest
}

func isWithin(set Set, others ...Set) bool { return set.IsWithin(others...) }

func isEmpty(set Set) bool { return set.IsWithin() }

func overlap(a, b Set) bool { return a.CountWithout(b) < a.CountWithout() }

func areEqual(a, b Set) bool { return isWithin(a, b) && isWithin(b, a) }

// lowest returns the first n of a set, or all if it has no more.
func lowest(set Set, n int) (first Set) {
	for cell := range set.All() {
		n--
		if n < 0 {
			break
		}
		first.Add(cell)
	}
	return first
}
