package archiver_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestADepositGoesBeforeResultsThatACheckpointCovers(t *testing.T) {
	r := newRig(t, 1)
	r.nameEach(4, 8, 4)
	s := r.Stage(0).Shelf
	isOld := func(item *shelf.Item) bool { return item.Step == 6 }
	s.Drop(s.Results()[slices.IndexFunc(s.Results(), isOld)])
	offer := &pb.Snapshot{Step: 9, Digest: make([]byte, len(vector.Digest{})), SizeBytes: sizeBytes}
	r.advice[0].Deposit = &pb.Source{Snapshot: offer, Holders: []*pb.Source_Holder{{Id: 2}}}
	if r.tick(); slices.ContainsFunc(s.Results(), isOld) {
		t.Error("it begins to fetch the result of step 6 beside the deposit, though it has the state of step 8")
	}
	r.advice[0].Deposit = nil
	if r.tick(); !slices.ContainsFunc(s.Results(), isOld) {
		t.Error("it does not fetch the result of step 6 afterwards")
	}
}
