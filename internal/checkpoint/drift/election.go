package drift

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// No tolerance is loosened to more than this, which rounding alone would never reach.
const widestTolerance = 0.25

// A Camp is the votes that agree within rounding, as indices in order. A vote is one replica's sketch, which passes Check.
type Camp []int

// Camps sorts votes into those that agree, the largest camp first.
//
// A camp is measured from the vote that founds it. One at the edge of the others' tolerance would split them, so the
// next few camps are given the first turn too.
func Camps(votes []*pb.Sketch) (camps []Camp) {
	const mostTried = 4
	inOrder := campsAround(votes, 0)
	camps = inOrder
	for _, camp := range inOrder[:min(len(inOrder), mostTried)] {
		if camp[0] > 0 {
			if others := campsAround(votes, camp[0]); len(others[0]) > len(camps[0]) {
				camps = others
			}
		}
	}
	return camps
}

// campsAround lets one vote found the first camp.
func campsAround(votes []*pb.Sketch, first int) (camps []Camp) {
	if len(votes) == 0 {
		return nil
	}
	camps = []Camp{{first}}
	for i, vote := range votes {
		agrees := func(camp Camp) bool { return !Between(votes[camp[0]], vote).Diverged() }
		if at := slices.IndexFunc(camps, agrees); at < 0 {
			camps = append(camps, Camp{i})
		} else if i != first {
			camps[at] = append(camps[at], i)
		}
	}
	slices.Sort(camps[0])
	slices.SortStableFunc(camps, func(a, b Camp) int { return len(b) - len(a) })
	return camps
}

// Elect returns the camp whose state is the stage's, as soon as the votes still to come cannot change that.
//
// The largest camp wins. If several are as large, nothing says which is right, so the election is settled without
// a winner: see Tie.
func Elect(votes []*pb.Sketch, toCome int) (winner Camp, settled bool) {
	camps := Camps(votes)
	if len(camps) == 0 {
		return nil, toCome == 0
	}
	largest, second := len(camps[0]), 0
	if len(camps) > 1 {
		second = len(camps[1])
	}
	if largest > second+toCome {
		return camps[0], true
	}
	return nil, toCome == 0
}

// Reference returns the sketch of a camp that is nearest to its median. Being one replica's own, it is a state that
// the others can load. An earlier vote keeps its place against one that is hardly nearer, or two replicas would
// take turns, and each reload from the other.
func Reference(votes []*pb.Sketch, camp Camp) *pb.Sketch {
	const clearly = 0.9
	middle, best := median(votes, camp), votes[camp[0]]
	least := Between(best, middle).Tolerances
	for _, i := range camp[1:] {
		if gap := Between(votes[i], middle).Tolerances; gap < clearly*least {
			best, least = votes[i], gap
		}
	}
	return best
}

// Spread is by how many tolerances two votes of a camp differ at most, going by their gaps to its reference.
func Spread(votes []*pb.Sketch, camp Camp, reference *pb.Sketch) float32 {
	var widest, second float64
	for _, i := range camp {
		gap := Between(votes[i], reference).Tolerances
		widest, second = max(widest, gap), max(second, min(widest, gap))
	}
	return float32(widest + second)
}

// median takes the median of each value. Of an even number, it is as near to the first vote as a median can be.
func median(votes []*pb.Sketch, camp Camp) *pb.Sketch {
	middle, column := &pb.Sketch{}, make([]float32, len(camp))
	for p, first := range votes[camp[0]].Parts {
		part := &pb.Sketch_Part{Name: first.Name, Tolerance: first.Tolerance}
		for v, own := range first.Values {
			for row, i := range camp {
				column[row] = votes[i].Parts[p].Values[v]
			}
			slices.Sort(column)
			part.Values = append(part.Values, min(max(own, column[(len(camp)-1)/2]), column[len(camp)/2]))
		}
		middle.Parts = append(middle.Parts, part)
	}
	return middle
}

// WasRefused reports whether a receipt, which may be nil, leaves a peer out because its state had diverged.
func WasRefused(receipt *pb.Receipt, id uint64) bool {
	return slices.ContainsFunc(receipt.GetDropped(), func(d *pb.Drop) bool { return d.Id == id && d.Reason == pb.Drop_REASON_DIVERGED })
}

// Loosened returns votes whose tolerances are some times as wide, for states in which rounding has had long to add up.
func Loosened(votes []*pb.Sketch, times float32) (loosened []*pb.Sketch) {
	if times <= 1 {
		return votes
	}
	for _, vote := range votes {
		wider := &pb.Sketch{}
		for _, part := range vote.Parts {
			tolerance := max(part.Tolerance, min(part.Tolerance*times, widestTolerance))
			wider.Parts = append(wider.Parts, &pb.Sketch_Part{Name: part.Name, Tolerance: tolerance, Values: part.Values})
		}
		loosened = append(loosened, wider)
	}
	return loosened
}

// Slipped takes the votes of replicas that have long had the very same state. They round alike, so any difference between
// them is a mishap, however small. It returns those that are not among the most, and all if no state has most.
func Slipped(votes []*pb.Sketch, exact Camp) Camp {
	alike := make(map[int]int, len(exact))
	most, haveMost := 0, 0
	for _, i := range exact {
		first := exact[slices.IndexFunc(exact, func(j int) bool { return Between(votes[i], votes[j]).None() })]
		alike[first]++
		if alike[first] > most {
			most, haveMost = alike[first], first
		} else if alike[first] == most {
			haveMost = -1
		}
	}
	return slices.DeleteFunc(slices.Clone(exact), func(i int) bool { return haveMost >= 0 && Between(votes[i], votes[haveMost]).None() })
}
