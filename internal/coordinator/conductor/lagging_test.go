package conductor_test

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

func (p *parade) wantSeatsOfItsPlan(t *testing.T, stage int) {
	t.Helper()
	open, planned := p.Glance(p.now).Stages[stage], p.plan.StagesByPeer()
	maps.DeleteFunc(planned, func(_ uint64, in int) bool { return in != stage })
	isPlanned := func(s *pb.Glance_Seat) bool { _, is := planned[s.Id]; return is }
	if open.Plan != p.plan.Version || p.plan.FirstStepIn(stage) > open.Step || len(slices.DeleteFunc(open.Seats, isPlanned)) > 0 || len(p.present(stage)) != len(planned) {
		t.Errorf("step %d is under plan %d, and has %v; the newest plan is %v", open.Step, open.Plan, p.present(stage), p.plan)
	}
}

func TestANewcomerSitsInALaggingStageUnderThePlanThatPlacesIt(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.join(7)
	p.pass(t, 5*time.Second)
	p.finishStep(t, 1)
	if p.wantSeatsOfItsPlan(t, 1); p.steps[1] != 11 || len(p.present(1)) != 2 {
		t.Errorf("after step %d it has %v", p.steps[1], p.present(1))
	}
}

func TestNoStepIsDecidedWhileAPlanThatBeginsSoonerThereIsStored(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.pass(t, 2*time.Second)
	p.isSlow = true
	p.join(7)
	p.pass(t, time.Second)
	if p.finishStep(t, 1); p.plan.FirstStepIn(1) != 11 || p.steps[1] != 10 {
		t.Fatalf("step %d is decided, while the ledger stores %v", p.steps[1], p.plan)
	}
	p.PlanStored(p.now)
	p.pass(t, time.Second)
	p.wantSeatsOfItsPlan(t, 1)
}

func TestTheControlsOfAPlanDoNotBeginSoonerInALaggingStage(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.Control(&pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED})
	p.join(7)
	p.pass(t, 5*time.Second)
	if p.finishStep(t, 1); p.steps[1] != 11 || len(p.present(1)) != 2 {
		t.Errorf("the run is paused from step 301, and the lagging stage has %v after step %d", p.present(1), p.steps[1])
	}
}

func TestACrowdInALaggingStageIsDividedIntoGroups(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, []uint64{5})
	p.pass(t, 2*time.Second)
	for id := range uint64(300) {
		p.join(10 + id)
	}
	p.pass(t, 2*time.Second)
	if p.wantSeatsOfItsPlan(t, 1); len(p.present(1)) < 100 || len(p.present(1)) > 64*len(p.plan.Stages[1].Groups) {
		t.Errorf("%d peers are in %d groups", len(p.present(1)), len(p.plan.Stages[1].Groups))
	}
}

// Its next steps may have weight again.
func TestAPeerDoesNotWaitForALaggingStageWhoseWeightsAreAllZero(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7, 8})
	p.giveStates(1, 7, 8)
	p.pass(t, 2*time.Second)
	p.reports[7].HandIn, p.reports[8].HandIn = &pb.HandIn{Id: 7}, &pb.HandIn{Id: 8}
	for p.steps[1] == 10 {
		p.pass(t, 100*time.Millisecond)
	}
	p.reports[7].HandIn, p.reports[8].HandIn = nil, nil
	if p.pass(t, 80*time.Second); len(p.present(0))+len(p.present(1)) != 8 || p.steps[1] != 11 {
		t.Errorf("after the steps %v, the stages have %v and %v", p.steps, p.present(0), p.present(1))
	}
}

func TestALaggingStageOfOneSkipsNoStepWhileItsArchiveRestarts(t *testing.T) {
	for _, leaderChanges := range []bool{false, true} {
		p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
		p.giveStates(1, 7)
		p.reports[99] = &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}
		p.pass(t, 2*time.Second)
		if delete(p.reports, 99); leaderChanges {
			p.takeOver(&pb.Receipt{Step: 75, Plan: 1}, &pb.Receipt{Stage: 1, Step: 10, Plan: 1})
			p.ExpectArchive(99) // a parade's ledger keeps no records
		}
		if p.pass(t, 2*time.Minute); p.steps[1] != 10 || len(p.present(0)) != 6 {
			t.Fatalf("with a new leader: %v, after the steps %v, the first stage has %v", leaderChanges, p.steps, p.present(0))
		}
		p.Revoke(99)
		if p.pass(t, 4*time.Minute); len(p.present(1)) < 2 {
			t.Errorf("with a new leader: %v, the archive is revoked, and the lagging stage still has %v", leaderChanges, p.present(1))
		}
	}
}

// movesAt has a new leader find a second plan.
func (p *parade) movesAt(step uint64, deadline time.Duration, stages ...[]uint64) {
	next := &pb.Plan{Version: 2, FirstStep: step}
	for _, ids := range stages {
		next.Stages = append(next.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}})
	}
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: uint32(deadline.Milliseconds())},
		ChunkValues: vector.ChunkValues, Epoch: 2, Log: slog.New(slog.DiscardHandler), Plans: []*pb.Plan{p.plan, next},
		LastReceipts: []*pb.Receipt{{Step: p.steps[0], Plan: 1}, {Stage: 1, Step: p.steps[1], Plan: 1}},
	})
}

// The plan was made before the archive was started.
func TestALaggingStageOfOneSkipsToNoPlanOnceItHasAnArchive(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
	p.giveStates(1, 7)
	p.isSlow = true
	p.pass(t, 35*time.Second)
	p.reports[99], p.isSlow = &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}, false
	p.pass(t, time.Second)
	p.PlanStored(p.now)
	if p.pass(t, 45*time.Second); p.steps[1] != 10 || len(p.present(0)) != 6 {
		t.Errorf("after the steps %v, the first stage has %v", p.steps, p.present(0))
	}
}

func TestALaggingStageWaitsADeadlineForItsSilentPeersAndIsThenTakenOver(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4}, []uint64{7, 8})
	p.giveStates(1, 7, 8)
	p.movesAt(76, time.Minute, []uint64{1, 2, 3, 4}, []uint64{7, 8})
	p.pass(t, time.Second)
	for _, pause := range []time.Duration{20 * time.Second, 55 * time.Second} {
		end := p.silence(7, 8)
		p.pass(t, pause)
		end()
		if p.pass(t, 35*time.Second); p.steps[1] != 10 || len(p.present(0)) != 4 || len(p.present(1)) != 2 {
			t.Fatalf("after a pause of %v and the steps %v, the stages have %v and %v", pause, p.steps, p.present(0), p.present(1))
		}
	}
	p.silence(7, 8)
	if p.pass(t, 70*time.Second); len(p.present(1)) == 0 {
		t.Errorf("after the steps %v, nobody has taken it over", p.steps)
	}
}

func TestAMoveOfTheOnlyOwnerFromFarBehindIsTakenBack(t *testing.T) {
	const owner = 2
	p := newParade([]uint64{10, 49}, []uint64{1, owner}, []uint64{3, 4})
	for _, id := range []uint64{1, 3, 4} {
		p.reports[id].Address = ""
	}
	p.movesAt(50, 5*time.Second, []uint64{1}, []uint64{owner, 3, 4})
	p.pass(t, 5*time.Second)
	for i, stage := range p.Glance(p.now).Stages {
		if len(stage.Slices) == 0 {
			t.Errorf("nobody owns in stage %d", i)
		}
	}
}

// The mover must come at once, for the empty stage's state.
func TestAStageStillHasAnOwnerWhenItsLastDiesAfterAnotherWasCalledAhead(t *testing.T) {
	p := newParade([]uint64{10, 49}, []uint64{1, 2, 3}, []uint64{4})
	p.reports[1].Address, p.reports[4].Leaving = "", true
	p.movesAt(50, 5*time.Second, []uint64{1, 3}, []uint64{2})
	p.pass(t, time.Second)
	if p.finishStep(t, 0); !slices.Equal(p.present(1), []uint64{2}) {
		t.Fatalf("the empty stage has %v", p.present(1))
	}
	p.silence(3)
	p.pass(t, 40*time.Second)
	if !slices.ContainsFunc(p.Glance(p.now).Stages[0].Slices, func(s *pb.Slice) bool { return s.Owner == 2 }) {
		t.Error("nobody owns in the old stage")
	}
}

// A rollback uses up the halted step in its own stage, so the plan that resumes begins one step beyond the other.
func TestAResumeReachesTheStagesThatHaveNotRolledBack(t *testing.T) {
	for _, state := range []pb.Controls_State{pb.Controls_STATE_PAUSED, pb.Controls_STATE_STOPPED} {
		p := newParade([]uint64{10, 10}, []uint64{1, 2}, []uint64{3, 4})
		p.Control(&pb.Controls{Version: 1, State: state})
		p.pass(t, 5*time.Second)
		p.Stored(p.now, &pb.Receipt{Step: 11, Plan: p.plan.Version, Aborted: "it goes back"})
		p.Control(&pb.Controls{Version: 2, State: state, DeadlineMs: 6000})
		p.pass(t, 5*time.Second)
		if p.finishStep(t, 1); p.steps[1] != 10 {
			t.Fatalf("%v: the other stage has gone on to step %d", state, p.steps[1])
		}
		p.Control(&pb.Controls{Version: 3})
		p.pass(t, 5*time.Second)
		if p.finishStep(t, 1); p.steps[1] != 11 {
			t.Errorf("%v: after the resume, the other stage is at step %d", state, p.steps[1])
		}
	}
}

// Each of its rounds is over between two ticks.
func TestALaggingStageWhoseTrainersKeepTheirPaceSkipsNoStep(t *testing.T) {
	for _, computes := range []time.Duration{2 * time.Second, 28 * time.Second} {
		p := newParade([]uint64{1, 1}, []uint64{1, 2, 3, 4}, []uint64{7, 8})
		p.giveStates(1, 7, 8)
		decide := func(stage int) {
			for _, id := range p.present(stage) {
				p.reports[id].Number++
				report := proto.CloneOf(p.reports[id])
				report.HandIn = &pb.HandIn{Id: 7, Weight: 1}
				p.Hear(p.now, conductor.Arrival{ID: id, Report: report})
			}
			if stage == 0 {
				p.Tick(p.now)
			}
			p.steps[stage]++
			p.Stored(p.now, &pb.Receipt{Stage: uint32(stage), Step: p.steps[stage], Plan: p.plan.Version})
		}
		for step := range uint64(90 * time.Second / computes) {
			for range computes / (200 * time.Millisecond) {
				p.pass(t, 200*time.Millisecond)
				decide(0)
			}
			if p.steps[1] != 1+step {
				t.Errorf("with %v a step, it has skipped from step %d to %d", computes, 1+step, p.steps[1])
				break
			}
			decide(1)
		}
	}
}

// The stage has borrowed its owners until this step, from which a plan gives it one that is still busy elsewhere.
func TestAPeerThatIsYetToMoveOwnsForItsNewStageIfNobodyElseCan(t *testing.T) {
	testkit.KnownBug(t, "a-mover-cannot-own-for-its-new-stage", "nobody owns in the new stage")
	const mover, other = 2, 3
	p := newParade([]uint64{34, 49}, []uint64{1, mover, other}, []uint64{4, 5})
	for _, id := range []uint64{1, 4, 5} {
		p.reports[id].Address = ""
	}
	p.movesAt(50, 6*time.Second, []uint64{1, other}, []uint64{mover, 4, 5})
	p.pass(t, time.Second)
	p.silence(other)
	p.handsIn = func(id uint64) bool { return id >= 4 }
	p.pass(t, 5*time.Second)
	for i, name := range []string{"old", "new"} {
		if !slices.ContainsFunc(p.Glance(p.now).Stages[i].Slices, func(s *pb.Slice) bool { return s.Owner == mover }) {
			t.Errorf("nobody owns in the %s stage", name)
		}
	}
}
