package ledger

import (
	"context"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTheChronicleOutlastsPruningATakeoverAndARestore(t *testing.T) {
	t.Parallel()
	const firstStep, abortedStep = 250, 255 // so that it takes two pages
	settings := testSettings()
	settings.Coordinators, settings.Stages, settings.Pipeline = 3, 2, &pb.Pipeline{Microbatches: 4, ActivationBytes: 64}
	nodes, ctx := newRunWith(t, settings), within(t, longWait)
	leader, others, term := lead(nodes)
	testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1, FirstStep: firstStep}))
	train := func(from, to uint64) {
		plan := testkit.Must(leader.NewestPlan(ctx)) // a restore makes a fresh one
		for step := from; step < to; step++ {
			first, last := receipt(0, step, plan), receipt(1, step, plan)
			first.AtMs, first.Norm, first.LearningRateFactor = int64(step), 7, 0.5
			first.Members, first.Course = []*pb.Receipt_Member{{Id: 1, Weight: 6}, {Id: 2, Weight: 4}, {Id: 3}}, &pb.Course{LearningRate: new(float32(3))}
			last.Members = []*pb.Receipt_Member{{Id: 4, Weight: 10, Loss: new(float32(step))}}
			if step == abortedStep {
				first.Aborted, last.Aborted = "late", "late"
			}
			testkit.Check(t, settle(t, func(ctx context.Context) error { return term.Commit(ctx, first, last) }))
		}
	}
	prune := func() {
		keep := records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 1}
		testkit.Check(t, settle(t, func(ctx context.Context) error { return leader.Prune(ctx, keep) }))
	}
	heldOut := []*pb.Exports_Loss{{Step: 252, Loss: 2}, {Step: 258, Loss: 1}}
	check := func(after, end uint64) {
		t.Helper()
		want := &pb.Chronicle{LastStep: end - 1, HeldOut: heldOut}
		for step := max(firstStep, after+1); step < end; step++ {
			if step != abortedStep {
				want.Steps = append(want.Steps, &pb.Figures{
					Step: step, AtMs: int64(step), Loss: new(float32(step)), Weight: 10, LearningRate: new(float32(1.5)), Norm: 7, Workers: 3,
				})
			}
		}
		if got := testkit.Must(leader.Chronicle(ctx, after)); !proto.Equal(got, want) {
			t.Fatalf("after step %d, the chronicle is\n%v, and not\n%v", after, got, want)
		}
	}

	train(firstStep, 260)
	for i := range heldOut { // an archive does not report all that it once has
		testkit.Check(t, settle(t, func(ctx context.Context) error { return leader.NoteHeldOut(ctx, heldOut[i:i+1]) }))
	}
	check(0, 260)
	prune()
	leader.kill()
	leader, _, term = lead(others)
	train(260, 265)
	prune()
	train(265, 267)
	if kept := testkit.Must(leader.Receipts(ctx, 0, 0)); len(kept) != 4 {
		t.Fatalf("%d receipts are left", len(kept))
	}
	for _, after := range []uint64{0, 255, 264, 265, 266} {
		check(after, 267)
	}

	backup := filepath.Join(t.TempDir(), "backup")
	testkit.Must(Backup(ctx, leader.config.Dir, backup))
	for _, n := range others {
		n.kill()
	}
	leader.config.Dir = t.TempDir()
	testkit.Check(t, Restore(backup, leader.config.Dir, leader.config.Address, 1))
	open(leader)
	_, _, term = lead([]*node{leader})
	train(267, 270)
	prune()
	check(0, 270)
}
