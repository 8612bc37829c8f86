package archiver_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
)

func TestTheCheckpointOnWhichAnEditionBeganIsKept(t *testing.T) {
	r := newRig(t, 1)
	r.advice[0].Boundaries = []uint64{5, 8} // step 5 has aborted
	r.name(2, true)
	r.name(4, false)
	r.nameEach(6, 60, 2)
	for step, want := range map[uint64]bool{4: true, 6: false, 8: true, 10: false} {
		if slices.ContainsFunc(r.Stage(0).Shelf.States(), func(i *shelf.Item) bool { return i.Step == step }) != want {
			t.Errorf("the state of step %d is kept: %v", step, !want)
		}
	}
}
