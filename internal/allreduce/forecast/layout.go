package forecast

import (
	"iter"
	"slices"
	"sort"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// Nobody is the mirror of a piece that has none, and the owner of one that is yet to be dealt. Its links are taken to be boundless.
const Nobody = allreduce.NoMirror

// A Layout gives every chunk of every group an owner, and perhaps a mirror. It is in order of group, and then of chunk.
type Layout []allreduce.Piece

// Slices lists the owners' ranges, and those of the mirrors with each mirror as the Owner.
func (l Layout) Slices() (owners, mirrors []allreduce.Slice) {
	for _, piece := range l {
		owners = extended(owners, piece.Slice)
		if piece.Mirror != Nobody {
			piece.Owner = piece.Mirror
			mirrors = extended(mirrors, piece.Slice)
		}
	}
	return owners, mirrors
}

// Unowned is the layout with Nobody for every owner and mirror.
func (l Layout) Unowned() Layout {
	l = slices.Clone(l)
	for i := range l {
		l[i].Owner, l[i].Mirror = Nobody, Nobody
	}
	return l
}

// extended makes one slice of neighbours with one owner, or each move would lengthen the schedule.
func extended(list []allreduce.Slice, next allreduce.Slice) []allreduce.Slice {
	if last := len(list) - 1; last >= 0 && list[last].Owner == next.Owner && list[last].Group == next.Group && list[last].To == next.From {
		list[last].To = next.To
		return list
	}
	return append(list, next)
}

// within yields the pieces that overlap a slice of some group, each cut to the overlap.
func (l Layout) within(slice allreduce.Slice) iter.Seq[allreduce.Piece] {
	return func(yield func(allreduce.Piece) bool) {
		first := sort.Search(len(l), func(i int) bool {
			return l[i].Group > slice.Group || (l[i].Group == slice.Group && l[i].To > slice.From)
		})
		for _, piece := range l[first:] {
			piece.From, piece.To = max(piece.From, slice.From), min(piece.To, slice.To)
			if piece.Group != slice.Group || piece.Chunks() <= 0 || !yield(piece) {
				return
			}
		}
	}
}
