package observe_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
)

// train commits steps of one member, whose loss has some noise.
func train(r *staged.Run, steps int, loss func(step float64) float64, complete func(*pb.Receipt)) {
	for range steps {
		stage := r.Glance.Stages[0]
		noise := 0.05 * rand.New(rand.NewPCG(stage.Step, 0)).NormFloat64()
		member := &pb.Receipt_Member{Id: 1, Name: "peer-0-0", Weight: 1, Loss: new(float32(loss(float64(stage.Step)) + noise))}
		receipt := &pb.Receipt{Step: stage.Step, Members: []*pb.Receipt_Member{member}}
		if complete != nil {
			complete(receipt)
		}
		r.Work(1)
		r.WithRecord(func(record *observe.Record) { record.Decided(r.Now, receipt) })
		stage.Step, stage.ElapsedMs = stage.Step+1, nil
		r.Show()
	}
}

func falling(step float64) float64 { return 1.5 + 4/math.Pow(step, 0.3) }

func wantHealth(t *testing.T, r *staged.Run, verdict, words string) {
	t.Helper()
	if h := r.Overview().Health; h.Verdict != verdict || !strings.Contains(strings.Join(h.Concerns, "\n"), words) {
		t.Fatalf("at step %d the run is %+v, not %s with %q", r.Overview().Step, h, verdict, words)
	}
}

func TestALossThatJumpsIsNotHealthy(t *testing.T) {
	r := staged.New(1, 3)
	for range 100 {
		train(r, 10, falling, nil)
		wantHealth(t, r, observe.Healthy, "")
	}
	train(r, 2, func(float64) float64 { return 9 }, nil) // a spike that is over at once
	train(r, 8, falling, nil)
	wantHealth(t, r, observe.Healthy, "")

	train(r, 600, func(step float64) float64 { return min(114, 2*(step-1009)) }, nil)
	wantHealth(t, r, observe.Strained, "to 114, after step 1010")
	r.Glance.Archive = &pb.ArchiveGlance{Stages: []*pb.ArchiveGlance_Stage{{HeldSteps: []uint64{512, 1008, 1024}}}}
	r.Show()
	wantHealth(t, r, observe.Strained, "`swarmweave rewind --to 1008`")
	train(r, 1, falling, func(receipt *pb.Receipt) {
		receipt.Members, receipt.Aborted, receipt.Rollbacks = nil, "rewound", []*pb.Rollback{{ToStep: 1000, AtStep: receipt.Step}}
	})
	r.Glance.Archive = nil
	r.Show()
	wantHealth(t, r, observe.Healthy, "") // a rewind is no stall
	train(r, 10, falling, nil)
	wantHealth(t, r, observe.Healthy, "")
}

func TestALossThatStopsFallingIsNotHealthy(t *testing.T) {
	r := staged.New(1, 3)
	train(r, 400, func(step float64) float64 { return falling(min(step, 100)) + step/20_000 }, nil)
	wantHealth(t, r, observe.Strained, "The loss has not fallen")
}

func TestOtherDataInAnEditionIsNoSetback(t *testing.T) {
	r := staged.New(1, 3)
	train(r, 300, falling, nil)
	for range 40 {
		train(r, 10, func(step float64) float64 { return 2 + falling(step-300) }, func(receipt *pb.Receipt) { receipt.Edition = &pb.Edition{Number: 1} })
		if wantHealth(t, r, observe.Healthy, ""); r.Overview().Step < 330 {
			wantHealth(t, r, observe.Healthy, "before edition 1")
		}
	}
	train(r, 5, func(float64) float64 { return 9 }, func(receipt *pb.Receipt) { receipt.Edition = &pb.Edition{Number: 1} })
	wantHealth(t, r, observe.Strained, "after step 700")
}

func TestALossThatFallsAfterAJumpIsNoPlateau(t *testing.T) {
	r := staged.New(1, 3)
	train(r, 400, falling, nil)
	train(r, 100, func(step float64) float64 { return 4 - (step-400)/60 }, nil)
	wantHealth(t, r, observe.Healthy, "")
}

func TestSuspectsAreNamed(t *testing.T) {
	r := staged.New(1, 3)
	with := func(g *pb.Guard) func(*pb.Receipt) { return func(receipt *pb.Receipt) { receipt.Guard = g } }
	alarms := func(count float32) *pb.Guard {
		return &pb.Guard{Records: []*pb.Guard_Record{{Id: 2, Alarms: count, Offence: pb.Offence_OFFENCE_SIZE, SinceStep: 1}}}
	}
	train(r, 1, falling, with(alarms(1)))
	wantHealth(t, r, observe.Healthy, "")
	train(r, 1, falling, with(alarms(2)))
	wantHealth(t, r, observe.Strained, "peer-0-1 is a suspect since step 1, as its gradients are far larger")
	framed := alarms(4)
	framed.Records[0].Charges, framed.Records[0].Causes = 4, []*pb.Guard_Cause{{Id: 3, Charges: 3}}
	train(r, 1, falling, with(framed))
	wantHealth(t, r, observe.Strained, "It is not suspended while what peer-0-2 sends it may be the cause")
	train(r, 1, falling, with(&pb.Guard{Records: []*pb.Guard_Record{{Id: 2, Evidence: 15, EvidenceStep: 2}}}))
	wantHealth(t, r, observe.Strained, "peer-0-1 is a suspect since step 2, as its gradients keep pointing against")

	out := &pb.Guard{Suspensions: []*pb.Suspension{{Id: 2, Name: "peer-0-1", Step: 3, Offence: pb.Offence_OFFENCE_SIZE}}}
	r.Glance.Stages[0].Seats = slices.Delete(r.Glance.Stages[0].Seats, 1, 2)
	train(r, 1, falling, with(out))
	wantHealth(t, r, observe.Strained, "peer-0-1 is suspended since step 3")
	train(r, 110, falling, with(out))
	wantHealth(t, r, observe.Healthy, "`swarmweave peers` lists")
	r.WithRecord(func(record *observe.Record) {
		if p := record.Peer(2); p.State != observe.Suspended || !strings.Contains(p.Remark, "far larger") {
			t.Errorf("its line is %+v", p.Standing)
		}
	})
}

func TestTrainersAreNotBlamedWhileTheirStageWaits(t *testing.T) {
	r := staged.New(1, 3)
	train(r, 10, falling, nil)
	r.Now = r.Now.Add(time.Hour)
	r.Show()
	wantHealth(t, r, observe.Idle, "have their scripts restarted")
	r.Glance.Stages[0].Awaits = "it has no second disk"
	r.Show()
	if wantHealth(t, r, observe.Stalled, "no second disk"); len(r.Overview().Health.Concerns) != 1 {
		t.Errorf("it says %q", r.Overview().Health.Concerns)
	}
}
