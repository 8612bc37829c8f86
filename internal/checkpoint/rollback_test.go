package checkpoint_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestARollbackReplacesThoseThatItUndoes(t *testing.T) {
	var rollbacks checkpoint.Rollbacks
	for _, r := range [][2]uint64{{2, 5}, {8, 10}, {7, 12}} {
		rollbacks = rollbacks.With(&pb.Rollback{ToStep: r[0], AtStep: r[1]})
	}
	var way []uint64
	for step := uint64(0); step <= 13; step = rollbacks.Next(step) {
		way = append(way, step)
	}
	if got := fmt.Sprint(way, rollbacks.Results(0, 13), rollbacks.Undid(10), rollbacks.Undid(12)); got != "[0 1 2 5 6 7 12 13] 5 true false" {
		t.Errorf("got %s", got)
	}
}

// A parting peer would give up on an archive that first takes other states.
