package conductor_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestWorkersThatAllFinishAtOneStepEndNoRestingPeersRun(t *testing.T) {
	r := evenTroupe(t)
	r.computeS[90], r.computeS[91], r.computeS[92] = 1, 1, 1
	plan := r.join()
	rester := plan.Stages[0].Groups[0].Peers[0]
	plan.Idled = []uint64{rester}
	r.store(plan)
	r.standings = map[uint64]*pb.Standing{}
	for id, stage := range plan.StagesByPeer() {
		r.standings[id] = &pb.Standing{Trainer: &pb.Position{Stage: uint32(stage), Step: 1}, Finishing: id != rester}
	}
	r.config.LastReceipts = []*pb.Receipt{{Plan: plan.Version, Step: 1}, {Plan: plan.Version, Stage: 1, Step: 1}}
	r.takeOver()
	if r.pass(5 * time.Second); r.toldOfEnd {
		t.Fatal("the resting peer is told that the run is over")
	}
	r.standings[rester] = &pb.Standing{Trainer: &pb.Position{Step: 1}, Finishing: true}
	if r.pass(5 * time.Second); !r.toldOfEnd {
		t.Error("the run is not over, though that peer's script has ended at the same step")
	}
}
