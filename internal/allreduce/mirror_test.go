package allreduce_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

func TestOverlayCutsSlicesWhereverTheirMirrorChanges(t *testing.T) {
	const none = allreduce.NoMirror
	slice := func(group, owner, from, to int) allreduce.Slice {
		return allreduce.Slice{Group: group, Owner: owner, From: from, To: to}
	}
	piece := func(group, owner, from, to, mirror int) allreduce.Piece {
		return allreduce.Piece{Slice: slice(group, owner, from, to), Mirror: mirror}
	}
	owners := []allreduce.Slice{slice(0, 1, 0, 4), slice(0, 2, 4, 10), slice(2, 3, 0, 10)}
	for name, c := range map[string]struct {
		mirrors []allreduce.Slice
		want    []allreduce.Piece
	}{
		"no mirrors": {nil, []allreduce.Piece{piece(0, 1, 0, 4, none), piece(0, 2, 4, 10, none), piece(2, 3, 0, 10, none)}},
		"one across two slices": {
			[]allreduce.Slice{slice(0, 7, 2, 6)},
			[]allreduce.Piece{piece(0, 1, 0, 2, none), piece(0, 1, 2, 4, 7), piece(0, 2, 4, 6, 7), piece(0, 2, 6, 10, none), piece(2, 3, 0, 10, none)},
		},
		"one in a group without slices, and two in one slice": {
			[]allreduce.Slice{slice(1, 7, 0, 10), slice(2, 8, 0, 5), slice(2, 9, 5, 10)},
			[]allreduce.Piece{piece(0, 1, 0, 4, none), piece(0, 2, 4, 10, none), piece(2, 3, 0, 5, 8), piece(2, 3, 5, 10, 9)},
		},
	} {
		if got := allreduce.Overlay(owners, c.mirrors); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
