package checkpoint_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestOneKeyCannotChooseTheSizeThatThePlannerCountsOn(t *testing.T) {
	right, last := snapshot(0, 9, "right"), &pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}, {Id: 3}}}
	for _, claimed := range []uint64{1, 1 << 40} {
		lies := []*pb.Snapshot{snapshot(0, 8, "false"), snapshot(0, 10, "false")}
		lies[0].SizeBytes, lies[1].SizeBytes = claimed, claimed
		census := checkpoint.Take([]checkpoint.Peer{holder(1, right), holder(2, right), holder(3, lies...)}, []*pb.Receipt{last})
		if got := census.LargestBytes(); got != stateBytes {
			t.Errorf("one key of three claims %d bytes, and the planner counts on %d", claimed, got)
		}
	}
}
