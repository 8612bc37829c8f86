package outcome_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/outcome"
)

func TestEveryStageGetsTheWholeModelsNormAndItsOwnHistory(t *testing.T) {
	step, last := []*pb.Receipt{{Digest: []byte{1}, Norm: 4}, {Stage: 1, Digest: []byte{2}, Norm: 3}}, []*pb.Receipt{{History: 7}, nil}
	outcome.Join(step, last)
	for stage, r := range step {
		if r.Norm != 5 || r.History != history.Extend(last[stage].GetHistory(), r) {
			t.Errorf("got %v", r)
		}
	}
}

func TestAllStagesGoBackAsFarAsAny(t *testing.T) {
	step := []*pb.Receipt{
		{Stage: 0, Step: 9, Aborted: "lost", Rollbacks: []*pb.Rollback{{ToStep: 7, AtStep: 9}}},
		{Stage: 1, Step: 9, Aborted: "lost", Rollbacks: []*pb.Rollback{{ToStep: 5, AtStep: 9}}},
		{Stage: 2, Step: 9, Aborted: outcome.ForAnotherStage(0)},
	}
	outcome.Join(step, make([]*pb.Receipt, 3))
	for _, r := range step {
		if len(r.Rollbacks) != 1 || r.Rollback().GetToStep() != 5 || outcome.IsForAnotherStage(r.Aborted) != (r.Stage == 2) {
			t.Errorf("got %v", r)
		}
	}
}
