package checkpoint_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestOnlyARewindPastAllOfAHarmEndsItsDoubt(t *testing.T) {
	disputes := checkpoint.Disputes(nil, &pb.Harm{Step: 44, GoodStep: 29}, 2)
	for to, want := range map[uint64]bool{16: false, 29: false, 32: true} {
		for _, step := range []uint64{to, 50} {
			evidence := checkpoint.Evidence{File: &pb.Snapshot{Stage: 1, Step: step}, Disputes: disputes, Rollbacks: checkpoint.Rollbacks{{ToStep: to, AtStep: 46}}}
			if why := evidence.Doubt(); (why != "") != want {
				t.Errorf("after a rewind to %d, the doubt about step %d is %q", to, step, why)
			}
		}
	}
}
