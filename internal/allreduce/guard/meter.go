package guard

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Meter adds up what one peer finds in the chunks that it samples. The zero value is ready.
type Meter struct {
	parts   map[int]partSums // by the member's seat
	results map[Share]sliceSums
	rest    []float32
}

// A Share is the chunks that an owner has had since the attempt began, or else those that it has been given since.
type Share struct {
	Owner   int
	IsMoved bool
}

// The agreement is the mean of the chunks' cosines, weighted by the member's norms in them.
type partSums struct{ squares, cosines, norms float64 }

type sliceSums struct {
	reaches float64
	chunks  int
}

// AddSquares takes the sum of the squares of a member's part. It is for every chunk.
func (m *Meter) AddSquares(seat int, squares float64) {
	if m.parts == nil {
		m.parts = map[int]partSums{}
	}
	if sums := m.parts[seat]; squares <= math.MaxFloat64 { // what is not finite is refused anyway
		sums.squares += squares
		m.parts[seat] = sums
	}
}

// AddParts takes every member's values of one chunk, by seat, after their squares. It goes through them twice.
//
// A member is held against the sum of the others' directions, so no weight and no norm gives a key more of a say in that.
func (m *Meter) AddParts(parts iter.Seq2[int, []float32]) {
	m.rest = m.rest[:0]
	norms := map[int]float64{}
	for seat, values := range parts {
		if len(m.rest) == 0 {
			m.rest = append(m.rest, make([]float32, len(values))...)
		}
		norm := math.Sqrt(dot(values, values))
		if !(norm > leastNorm && norm <= math.MaxFloat32) {
			continue
		}
		norms[seat] = norm
		scale := float32(1 / norm)
		for i, value := range values {
			m.rest[i] += value * scale
		}
	}
	all := dot(m.rest, m.rest)
	for seat, values := range parts {
		const rounding = 1e-3
		sums, norm := m.parts[seat], norms[seat]
		along := dot(values, m.rest) / norm
		along, others := along-1, all-2*along+1
		if norm > 0 && others > rounding {
			sums.cosines, sums.norms = sums.cosines+norm*along/math.Sqrt(others), sums.norms+norm
			m.parts[seat] = sums
		}
	}
}

// AddResult takes one chunk of a result, and the peer's own values there.
func (m *Meter) AddResult(share Share, own, result []float32) {
	ownSquares, squares := dot(own, own), dot(result, result)
	if len(own) < leastValues || !(ownSquares > leastNorm*leastNorm && squares <= math.MaxFloat64) {
		return // it has nothing to hold the result against, and one that is not finite is refused anyway
	}
	if m.results == nil {
		m.results = map[Share]sliceSums{}
	}
	sums := m.results[share]
	sums.chunks++
	if squares > 0 {
		sums.reaches += max(-mostReach, min(dot(own, result)/squares, mostReach))
	}
	m.results[share] = sums
}

// Measures is for a report.
func (m *Meter) Measures() *pb.Measures {
	measures := &pb.Measures{}
	for _, seat := range slices.Sorted(maps.Keys(m.parts)) {
		sums := m.parts[seat]
		part := &pb.Measures_Part{Seat: uint32(seat), Norm: float32(min(math.Sqrt(sums.squares), math.MaxFloat32))}
		if sums.norms > 0 {
			part.Agreement = new(float32(sums.cosines / sums.norms))
		}
		measures.Parts = append(measures.Parts, part)
	}
	for _, share := range slices.SortedFunc(maps.Keys(m.results), func(a, b Share) int { return a.Owner - b.Owner }) {
		sums, list := m.results[share], &measures.Slices
		if share.IsMoved {
			list = &measures.MovedSlices
		}
		*list = append(*list, &pb.Measures_Slice{Seat: uint32(share.Owner), Reach: float32(sums.reaches / float64(sums.chunks))})
	}
	return measures
}

func dot(a, b []float32) float64 {
	var even, odd float64 // two sums, so that no addition waits for the last
	for ; len(a) >= 2 && len(b) >= 2; a, b = a[2:], b[2:] {
		even, odd = even+float64(a[0])*float64(b[0]), odd+float64(a[1])*float64(b[1])
	}
	if len(a) > 0 {
		even += float64(a[0]) * float64(b[0])
	}
	return even + odd
}
