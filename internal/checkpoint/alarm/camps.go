package alarm

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

func agree(a, b *pb.Sketch) bool { return !drift.Between(a, b).Diverged() }

// sortVotes returns the indices of the votes that agree, the largest camp first.
//
// A camp is measured from the vote that founds it. One at the edge of the others' tolerance would split them, so the
// next few camps are given the first turn too.
func sortVotes(votes []*pb.Sketch, size func(camp []int) int64) (best [][]int) {
	const mostTried = 4
	if len(votes) == 0 {
		return nil
	}
	best = campsAround(votes, votes[0], size)
	for _, camp := range best[1:min(len(best), mostTried)] {
		if others := campsAround(votes, votes[camp[0]], size); size(others[0]) > size(best[0]) {
			best = others
		}
	}
	slices.SortStableFunc(best, func(a, b []int) int { return cmp.Compare(size(b), size(a)) })
	return best
}

// campsAround puts those first that are like a sketch, as one vote at least must be. The largest of the other camps follow.
func campsAround(votes []*pb.Sketch, founder *pb.Sketch, size func(camp []int) int64) [][]int {
	camps, founders := [][]int{nil}, []*pb.Sketch{founder}
	for i, vote := range votes {
		if at := slices.IndexFunc(founders, func(f *pb.Sketch) bool { return agree(f, vote) }); at >= 0 {
			camps[at] = append(camps[at], i)
		} else {
			camps, founders = append(camps, []int{i}), append(founders, vote)
		}
	}
	slices.SortStableFunc(camps[1:], func(a, b []int) int { return cmp.Compare(size(b), size(a)) })
	return camps
}

// middle returns the vote of a camp that is nearest to the median of each value.
func middle(votes []*pb.Sketch, camp []int) *pb.Sketch {
	median, column := &pb.Sketch{}, make([]float32, len(camp))
	for p, first := range votes[camp[0]].Parts {
		part := &pb.Sketch_Part{Name: first.Name, Tolerance: first.Tolerance}
		for v := range first.Values {
			for row, i := range camp {
				column[row] = votes[i].Parts[p].Values[v]
			}
			slices.Sort(column)
			part.Values = append(part.Values, column[len(camp)/2])
		}
		median.Parts = append(median.Parts, part)
	}
	return votes[slices.MinFunc(camp, func(a, b int) int {
		return cmp.Compare(drift.Between(votes[a], median).Tolerances, drift.Between(votes[b], median).Tolerances)
	})]
}
