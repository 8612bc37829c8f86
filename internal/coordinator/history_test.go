package coordinator

import (
	"errors"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAPeerThatWasAwayThroughALossAndCannotBeCheckedIsNotHeard(t *testing.T) {
	const oldestKept, pardonedBelow = 5000, 100
	trace := func(mark *pb.Mark) error {
		if mark.Step < oldestKept {
			return history.ErrTooOld
		}
		return nil
	}
	pruned, kept := &pb.Mark{Step: 7}, &pb.Mark{Stage: 1, Step: oldestKept}
	for name, c := range map[string]struct {
		seen                 []*pb.Mark
		epoch, pardonedBelow uint64
		want                 error
	}{
		"it was away through a loss":       {[]*pb.Mark{pruned}, 1, pardonedBelow, history.ErrLost},
		"the run has lost nothing":         {[]*pb.Mark{pruned}, 1, 0, nil},
		"it went away after the loss":      {[]*pb.Mark{pruned}, pardonedBelow, pardonedBelow, nil},
		"it has moved on to another stage": {[]*pb.Mark{pruned, kept}, 1, pardonedBelow, nil},
		"it has restarted":                 {nil, 1, pardonedBelow, nil},
	} {
		if err := traceSeen(c.seen, []*pb.Testimony{{Epoch: c.epoch, Mark: pruned}}, c.pardonedBelow, trace); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
