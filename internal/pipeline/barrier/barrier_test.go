package barrier_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/barrier"
)

func verdict(stage uint32, norm float64) *pb.Receipt {
	return &pb.Receipt{Stage: stage, Digest: []byte{1}, Members: []*pb.Receipt_Member{{Id: 1}}, Norm: norm}
}

func TestEveryStageAppliesAStepOrNone(t *testing.T) {
	b := barrier.New(&pb.Settings{Stages: 2, Pipeline: &pb.Pipeline{Microbatches: 1}}, make([]*pb.Receipt, 2))
	if early := b.Pass(verdict(1, 3)); early != nil {
		t.Fatalf("one stage went ahead: %v", early)
	}
	first := b.Pass(verdict(0, 4))
	if len(first) != 2 || first[0].Aborted != "" || first[0].Norm != 5 || first[1].Norm != 5 {
		t.Fatalf("got %v", first)
	}

	b.Pass(verdict(0, 4))
	r := b.Pass(&pb.Receipt{Stage: 1, Aborted: "too slow"})[0]
	if r.Aborted == "" || r.Members != nil || r.History != history.Extend(first[0].History, &pb.Receipt{}) {
		t.Errorf("stage 0 has %v, though stage 1 aborted", r)
	}
}

func TestAnAbortForAnotherStagesSakeStrikesOffTheSilentVoters(t *testing.T) {
	b := barrier.New(&pb.Settings{Stages: 2, Pipeline: &pb.Pipeline{Microbatches: 1}}, make([]*pb.Receipt, 2))
	commit := verdict(0, 1)
	commit.Voters = []*pb.Receipt_Voter{{Id: 2}, {Id: 3}}
	commit.Dropped = []*pb.Drop{{Id: 2, Reason: pb.Drop_REASON_SILENT}, {Id: 3, Reason: pb.Drop_REASON_NO_HAND_IN}}
	b.Pass(commit)
	if r := b.Pass(&pb.Receipt{Stage: 1, Aborted: "too slow"})[0]; len(r.Voters) != 1 || r.Voters[0].Id != 3 {
		t.Errorf("the voters are %v", r.Voters)
	}
}

func TestStagesThatOnlyAverageDoNotWait(t *testing.T) {
	if got := barrier.New(&pb.Settings{Stages: 2}, make([]*pb.Receipt, 2)).Pass(verdict(1, 0)); len(got) != 1 {
		t.Errorf("got %v", got)
	}
}

func TestAllStagesGoBackAsFarAsAny(t *testing.T) {
	b := barrier.New(&pb.Settings{Stages: 3, Pipeline: &pb.Pipeline{Microbatches: 1}}, make([]*pb.Receipt, 3))
	b.Pass(&pb.Receipt{Stage: 0, Step: 9, Aborted: "lost", Rollbacks: []*pb.Rollback{{ToStep: 7, AtStep: 9}}})
	b.Pass(&pb.Receipt{Stage: 1, Step: 9, Aborted: "lost", Rollbacks: []*pb.Rollback{{ToStep: 5, AtStep: 9}}})
	for _, r := range b.Pass(&pb.Receipt{Stage: 2, Step: 9}) {
		if len(r.Rollbacks) != 1 || r.Rollback().GetToStep() != 5 {
			t.Errorf("got %v", r)
		}
	}
}
