package conductor_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Stage 0's own peers are gone. One plan gives it a peer that has 126 steps to go in stage 1, and the next a newcomer.
func TestAnEmptyStageDoesNotWaitForAPeerOfAStageThatIsFarBehind(t *testing.T) {
	const mover, newcomer, seatedAt = 3, 7, 257
	plan := func(version, firstStep uint64, ahead, behind []uint64) *pb.Plan {
		stages := []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: ahead}}}, {Groups: []*pb.Plan_Group{{Peers: behind}}}}
		return &pb.Plan{Version: version, FirstStep: firstStep, Stages: stages}
	}
	p := newParade([]uint64{253, 125}, []uint64{newcomer}, []uint64{mover, 4, 5, 6})
	for _, id := range []uint64{mover, 4, 5, 6} {
		saved := &pb.Snapshot{Stage: 1, Step: 120, Digest: make([]byte, len(vector.Digest{})), SizeBytes: 4000}
		p.reports[id].Standing = &pb.Standing{Trainer: &pb.Position{Stage: 1, Step: 125}, Saved: []*pb.Snapshot{saved}}
	}
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 5000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{
			plan(1, 1, []uint64{1, 2}, []uint64{mover, 4, 5, 6}),
			plan(2, 252, []uint64{1, 2, mover}, []uint64{4, 5, 6}),
			plan(3, seatedAt, []uint64{mover, newcomer}, []uint64{4, 5, 6}),
		},
		LastReceipts: []*pb.Receipt{{Step: 253, Plan: 2}, {Stage: 1, Step: 125, Plan: 1}},
	})
	if p.pass(t, time.Minute); p.steps[0]+1 < seatedAt {
		t.Errorf("the newcomer still waits: the stages have decided the steps %v", p.steps)
	}
}

func TestAnEmptyStageGetsAPeerOfAStageThatIsFarBehindAtOnce(t *testing.T) {
	p := newParade([]uint64{253, 125}, []uint64{1}, []uint64{3, 4, 5, 6})
	p.pass(t, time.Second)
	p.reports[1].Leaving = true
	if p.pass(t, 10*time.Second); len(p.present(0)) == 0 || len(p.present(1)) == 0 || p.steps[1] != 125 {
		t.Errorf("after the steps %v, the stages have %v and %v", p.steps, p.present(0), p.present(1))
	}
}

// It could then own in only one of the two stages. If it stays, it is the other's guest.
func TestAnEmptyStageThatIsFarAheadIsNotSentTheRunsOnlyOwner(t *testing.T) {
	for _, owner := range []uint64{3, 4} {
		p := newParade([]uint64{253, 125}, []uint64{1}, []uint64{3, 4})
		for id, report := range p.reports {
			if id != owner {
				report.Address = ""
			}
		}
		p.pass(t, time.Second)
		p.reports[1].Leaving = true
		if p.pass(t, 10*time.Second); len(p.present(0)) == 0 || !slices.Contains(p.present(1), owner) {
			t.Errorf("only %d can be dialled, and the stages have %v and %v", owner, p.present(0), p.present(1))
		}
	}
}

// The stage has borrowed the very peers that the plan moves there, as nobody else can own for it.
func TestALaggingStageOfOneTakesNoGuestForAPeerThatStays(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4}, []uint64{7})
	p.giveStates(1, 7)
	for _, id := range []uint64{1, 2, 3, 7} {
		p.reports[id].Address = ""
	}
	stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 5000},
		ChunkValues: vector.ChunkValues, Epoch: 2, Log: slog.New(slog.DiscardHandler),
		Plans:        []*pb.Plan{p.plan, {Version: 2, FirstStep: 76, Stages: []*pb.Plan_Stage{stage(1, 2, 3), stage(4, 7)}}},
		LastReceipts: []*pb.Receipt{{Step: 75, Plan: 1}, {Stage: 1, Step: 10, Plan: 1}},
	})
	// Its trainer is there only once the guest is.
	standing := p.reports[7].Standing
	p.reports[7].Standing = nil
	p.pass(t, 2*time.Second)
	p.reports[7].Standing = standing
	if p.pass(t, 20*time.Second); len(p.present(1)) < 2 {
		t.Errorf("after the steps %v, the lagging stage has %v", p.steps, p.present(1))
	}
}
