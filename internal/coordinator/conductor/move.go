package conductor

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// move lets each owner keep at most a share of its group's vector. The rest goes to the takers.
func (s *stage) move(current []allreduce.Slice, shares [][]float64, keeps func(group int, owner *seat) float64, takers takers) []allreduce.Slice {
	var next []allreduce.Slice
	chunks := s.layout.Chunks()
	for group, wanted := range shares {
		if wanted == nil {
			continue
		}
		var kept, free []allreduce.Slice
		owned, freed, end := make([]int, len(s.seats)), 0, 0
		release := func(from, to int) {
			if from < to {
				free, freed = append(free, allreduce.Slice{From: from, To: to}), freed+to-from
			}
		}
		for _, slice := range current {
			if slice.Group != group {
				continue
			}
			end = slice.To
			room := int(keeps(group, s.seats[slice.Owner])*float64(chunks)+0.5) - owned[slice.Owner]
			slice.To = min(slice.To, slice.From+room)
			release(slice.To, end)
			if slice.From < slice.To {
				kept = append(kept, slice)
				owned[slice.Owner] += slice.To - slice.From
			}
		}
		release(end, chunks)
		kept = append(kept, deal(group, free, slicing.Cut(takers(wanted, owned, chunks), freed))...)
		slices.SortFunc(kept, func(a, b allreduce.Slice) int { return cmp.Compare(a.From, b.From) })
		next = append(next, joined(kept)...)
	}
	return next
}

// takers says what share of the freed chunks each seat gets, given the share that it should own and the chunks that it does.
type takers func(wanted []float64, owned []int, chunks int) []float64

func toAll(wanted []float64, _ []int, _ int) []float64 { return wanted }

// toTheShort favours each seat by how far it is below what it should own.
func toTheShort(wanted []float64, owned []int, chunks int) []float64 {
	short, total := make([]float64, len(wanted)), 0.0
	for i, share := range wanted {
		short[i] = max(0, share-float64(owned[i])/float64(chunks))
		total += short[i]
	}
	if total == 0 {
		return wanted
	}
	for i := range short {
		short[i] /= total
	}
	return short
}

// deal hands out free ranges: seat i gets the free chunks numbered from bounds[i] to bounds[i+1].
func deal(group int, free []allreduce.Slice, bounds []int) (dealt []allreduce.Slice) {
	for owner := range len(bounds) - 1 {
		for due := bounds[owner+1] - bounds[owner]; due > 0; {
			take := min(due, free[0].To-free[0].From)
			dealt = append(dealt, allreduce.Slice{Group: group, Owner: owner, From: free[0].From, To: free[0].From + take})
			due -= take
			if free[0].From += take; free[0].From == free[0].To {
				free = free[1:]
			}
		}
	}
	return dealt
}

// joined makes one slice of neighbours with one owner, or each move would lengthen the schedule.
func joined(cut []allreduce.Slice) (whole []allreduce.Slice) {
	for _, slice := range cut {
		if last := len(whole) - 1; last >= 0 && whole[last].Owner == slice.Owner && whole[last].Group == slice.Group && whole[last].To == slice.From {
			whole[last].To = slice.To
		} else {
			whole = append(whole, slice)
		}
	}
	return whole
}
