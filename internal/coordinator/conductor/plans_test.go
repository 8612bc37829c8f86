package conductor_test

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

func TestANewcomerIsSurveyedAgainWhenItHasTimedAnotherCoordinator(t *testing.T) {
	now, number := time.Unix(1e9, 0), uint64(0)
	c := conductor.New(now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 1, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
	})
	isSurveyed := func(landmarksUs map[string]uint32) bool {
		now, number = now.Add(100*time.Millisecond), number+1
		c.Hear(now, conductor.Arrival{ID: 1, Name: "ada", Report: &pb.Report{Life: 1, Number: number, Hello: &pb.Hello{}, LandmarksUs: landmarksUs}})
		survey := c.Survey(now)
		if survey != nil {
			testkit.Check(t, survey.Place())
			if c.Propose(survey) != nil {
				c.PlanStored(now)
			}
		}
		return survey != nil
	}
	one, two := map[string]uint32{"near": 5000}, map[string]uint32{"near": 5000, "far": 150_000}
	if got := [4]bool{isSurveyed(one), isSurveyed(one), isSurveyed(two), isSurveyed(two)}; got != [4]bool{true, false, true, false} {
		t.Errorf("surveyed %v, want only on joining and on the second landmark", got)
	}
}

func TestANewcomerTakesThePlaceOfAPeerThatHasLeft(t *testing.T) {
	for leaver := range uint64(4) {
		now := time.Unix(1e9, 0)
		pair := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
		c := conductor.New(now, conductor.Config{
			Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
			ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
			Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{pair(1, 2), pair(3, 4)}}},
		})
		for number := range uint64(50) {
			now = now.Add(100 * time.Millisecond)
			for i := range uint64(5) {
				report := &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}, Leaving: i == leaver}
				c.Hear(now, conductor.Arrival{ID: i + 1, Report: report})
			}
			c.Tick(now)
		}
		survey := c.Survey(now)
		testkit.Check(t, survey.Place())
		plan := c.Propose(survey)
		if peers := plan.Stages[leaver/2].Groups[0].Peers; !slices.Contains(peers, 5) || slices.Contains(peers, leaver+1) {
			t.Errorf("after %d has left and 5 has come, the stages are %v", leaver+1, plan.Stages)
		}
	}
}

func TestAPeerOwnsNothingInAStageThatItDoesNotFollowYet(t *testing.T) {
	const mover, stayer = 2, 3
	for _, behind := range []uint64{1, 20} {
		now := time.Unix(1e9, 0)
		stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
		c := conductor.New(now, conductor.Config{
			Settings:    &pb.Settings{Values: 100 * vector.ChunkValues, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000},
			ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
			Plans: []*pb.Plan{
				{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{stage(1, mover), stage(stayer, 4)}},
				{Version: 2, FirstStep: 50, Stages: []*pb.Plan_Stage{stage(1), stage(mover, stayer, 4)}},
			},
			LastReceipts: []*pb.Receipt{{Step: 49 - behind}, {Stage: 1, Step: 49}},
		})
		var schedule *pb.Schedule
		for number := range uint64(20) {
			now = now.Add(100 * time.Millisecond)
			for i := range uint64(4) {
				c.Hear(now, conductor.Arrival{ID: i + 1, Report: &pb.Report{Life: 1, Number: number + 1, Address: "open:7400", Hello: &pb.Hello{}, HasTrainer: true}})
			}
			c.Tick(now)
			for _, d := range c.Drain().Orders {
				if d.To == stayer && d.Order.Schedule != nil {
					schedule = d.Order.Schedule
				}
			}
		}
		if len(schedule.GetSlices()) == 0 || slices.ContainsFunc(schedule.Slices, func(s *pb.Slice) bool { return s.Owner == mover }) {
			t.Fatalf("%d steps behind: the slices are %v", behind, schedule.GetSlices())
		}
		if isAwaited := schedule.Seats[0].Drop == nil; isAwaited != (behind == 1) {
			t.Errorf("%d steps behind: its seat is %v", behind, schedule.Seats[0])
		}
	}
}

// A parade is a conductor of two stages that only average, and peers that only report.
type parade struct {
	*conductor.Conductor
	now     time.Time
	reports map[uint64]*pb.Report
	orders  map[uint64]*pb.Order // the latest
	handsIn func(id uint64) bool // no bytes follow, so its steps abort
	plan    *pb.Plan
	epoch   uint64
	isSlow  bool     // its ledger does not answer for a plan
	steps   []uint64 // by stage, the last that is decided
}

func newParade(steps []uint64, stages ...[]uint64) *parade {
	p := &parade{now: time.Unix(1e9, 0), reports: map[uint64]*pb.Report{}, orders: map[uint64]*pb.Order{}, plan: &pb.Plan{Version: 1, FirstStep: 1}, steps: steps}
	var last []*pb.Receipt
	for stage, ids := range stages {
		p.plan.Stages = append(p.plan.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}})
		last = append(last, &pb.Receipt{Stage: uint32(stage), Step: steps[stage], Plan: 1})
		p.join(ids...)
	}
	p.takeOver(last...)
	return p
}

func (p *parade) takeOver(last ...*pb.Receipt) {
	p.epoch++
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 5000},
		ChunkValues: vector.ChunkValues, Epoch: p.epoch, Log: slog.New(slog.DiscardHandler), Plans: []*pb.Plan{p.plan}, LastReceipts: last,
	})
}

func (p *parade) join(ids ...uint64) {
	for _, id := range ids {
		p.reports[id] = &pb.Report{Life: 1, Address: "open:7400", Hello: &pb.Hello{}, HasTrainer: true}
	}
}

// pass stores every plan and receipt at once.
func (p *parade) pass(t *testing.T, span time.Duration) {
	for end := p.now.Add(span); p.now.Before(end); p.now = p.now.Add(100 * time.Millisecond) {
		for _, id := range slices.Sorted(maps.Keys(p.reports)) {
			if p.reports[id].Number++; p.handsIn != nil && p.handsIn(id) {
				p.reports[id].HandIn = &pb.HandIn{Id: 7, Weight: 1}
			}
			p.Hear(p.now, conductor.Arrival{ID: id, Report: proto.CloneOf(p.reports[id])})
		}
		p.Tick(p.now)
		out := p.Drain()
		for _, d := range out.Orders {
			p.orders[d.To] = d.Order
			if r, s := p.reports[d.To], d.Order.Schedule; r != nil && s != nil {
				r.Epoch, r.Serial, r.Plan, r.Stage, r.Step = s.Epoch, s.Serial, s.Plan, s.Stage, s.Step
			}
		}
		for _, receipt := range out.Receipts {
			p.steps[receipt.Stage] = receipt.Step
			p.Stored(p.now, receipt)
		}
		if survey := p.Survey(p.now); survey != nil {
			testkit.Check(t, survey.Place())
			if plan := p.Propose(survey); plan != nil {
				if p.plan = plan; !p.isSlow {
					p.PlanStored(p.now)
				}
			}
		}
	}
}

func TestALaggingStageGetsNewcomersBeforeItsLastPeerLeaves(t *testing.T) {
	p := newParade([]uint64{100, 10}, []uint64{1, 2, 3}, []uint64{4, 5, 6})
	for _, id := range []uint64{4, 5, 6} {
		p.reports[id].Standing = &pb.Standing{Trainer: &pb.Position{Stage: 1, Step: 10}}
	}
	p.join(7, 8)
	if p.pass(t, 15*time.Second); p.steps[1] != 10 {
		t.Fatalf("a stage with three peers has skipped to step %d", p.steps[1])
	}
	p.reports[4].Leaving = true
	p.join(9, 10)
	if p.pass(t, 15*time.Second); p.steps[1] != 10 {
		t.Fatalf("it has skipped to step %d", p.steps[1])
	}
	if p.finishStep(t, 1); len(p.present(1)) < 3 {
		t.Errorf("after step %d the stage has %v, and the newest plan is %v", p.steps[1], p.present(1), p.plan)
	}
}

// finishStep has a stage's trainers hand in until its open step is decided.
func (p *parade) finishStep(t *testing.T, stage int) {
	ids, step := p.present(stage), p.steps[stage]
	p.handsIn = func(id uint64) bool { return slices.Contains(ids, id) }
	for end := p.now.Add(time.Minute); p.steps[stage] == step && p.now.Before(end); {
		p.pass(t, 100*time.Millisecond)
	}
	p.handsIn = nil
	for _, report := range p.reports {
		report.HandIn = nil
	}
	p.pass(t, time.Second)
}

// present lists the peers that follow a stage's open step.
func (p *parade) present(stage int) (ids []uint64) {
	for id, r := range p.reports {
		if int(r.Stage) == stage && r.Step == p.steps[stage]+1 && !r.Leaving {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *parade) giveStates(stage uint32, ids ...uint64) {
	for _, id := range ids {
		p.reports[id].Standing = &pb.Standing{Trainer: &pb.Position{Stage: stage, Step: p.steps[stage]}}
	}
}

func TestALaggingStageSeatsNewcomersWithoutSkippingAStep(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		for _, lagging := range [][]uint64{{5}, {5, 6}} {
			p := newParade([]uint64{300, 10}, []uint64{1, 2, 3, 4}, lagging)
			if hasState {
				p.giveStates(1, lagging...)
			}
			p.join(7, 8)
			p.pass(t, 15*time.Second)
			p.finishStep(t, 1)
			if p.steps[1] != 11 || len(p.present(1)) < 3 || len(p.present(0))+len(p.present(1)) != len(p.reports) {
				t.Errorf("after the steps %v, of which %v had a state: %v, the stages have %v and %v", p.steps, lagging, hasState, p.present(0), p.present(1))
			}
		}
	}
}

func TestAPlanMovesNobodyToALaggingStageOfTwo(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6, 7, 8}, []uint64{9, 10})
		if hasState {
			p.giveStates(1, 9, 10)
		}
		p.join(11)
		p.pass(t, time.Second)
		p.reports[11].Leaving = true
		if p.pass(t, 45*time.Second); p.steps[1] != 10 || len(p.present(0)) != 8 {
			t.Errorf("after the steps %v, the first stage has %v", p.steps, p.present(0))
		}
	}
}

// The plan moves peer 3 while the stages are level, but its new stage then stands still.
func TestAPeerThatWouldWaitLongForItsNewStageIsPlacedAnew(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3}, []uint64{4, 5})
	moved := &pb.Plan{Version: 2, FirstStep: 76, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: []uint64{1, 2}}}}, {Groups: []*pb.Plan_Group{{Peers: []uint64{3, 4, 5}}}}}}
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 5000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{p.plan, moved}, LastReceipts: []*pb.Receipt{{Step: 75, Plan: 1}, {Stage: 1, Step: 10, Plan: 1}},
	})
	if p.pass(t, 35*time.Second); p.steps[1] != 10 || len(p.present(0)) != 3 {
		t.Errorf("after the steps %v, the first stage has %v", p.steps, p.present(0))
	}
}

func TestTheLastPeerOfALaggingStageIsGivenOthersIfNoNewcomerComes(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
	p.giveStates(1, 7)
	if p.pass(t, 45*time.Second); len(p.present(1)) < 2 {
		t.Errorf("after the steps %v, the lagging stage has %v", p.steps, p.present(1))
	}
}

func TestTheLastPeerOfALaggingStageIsGivenHeirsWhenItLeaves(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
	p.giveStates(1, 7)
	p.reports[99] = &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}
	p.pass(t, 5*time.Second)
	p.reports[7].Leaving = true
	if p.pass(t, 2*time.Second); !slices.ContainsFunc(plans.PeersIn(p.plan, 1), func(id uint64) bool { return id != 7 }) {
		t.Fatalf("nobody is sent for its state: %v", p.plan)
	}
	if p.pass(t, 45*time.Second); len(p.present(1)) < 2 {
		t.Errorf("after the steps %v, the lagging stage has %v", p.steps, p.present(1))
	}
}

func TestARefusedHolderKeepsItsStageFromNewcomersForOneDeadlineOnly(t *testing.T) {
	p := newParade([]uint64{14, 10}, []uint64{1, 2}, []uint64{3})
	p.reports[3].Standing = &pb.Standing{Saved: []*pb.Snapshot{{Stage: 1, Step: 10, Digest: make([]byte, len(vector.Digest{})), SizeBytes: 4000}}}
	p.pass(t, time.Second)
	p.reports[3].Leaving, p.reports[3].Refusal = true, "it has another model"
	p.join(4, 5)
	if p.pass(t, 3*time.Second); p.steps[1] != 10 {
		t.Fatalf("it had no time to come back before step %d", p.steps[1])
	}
	if p.pass(t, 5*time.Second); p.steps[1]+1 != p.plan.FirstStep {
		t.Errorf("the stage has decided step %d, and its newcomers wait for step %d", p.steps[1], p.plan.FirstStep)
	}
}

func TestAStageThatOnlyAveragesIsGivenOthersWhenItsTrainersAreGone(t *testing.T) {
	p := newParade([]uint64{10, 10}, []uint64{1, 2, 3, 4}, []uint64{5, 6, 7})
	for _, id := range []uint64{5, 6, 7} {
		p.reports[id].Standing = &pb.Standing{Trainer: &pb.Position{Stage: 1, Step: 10}}
	}
	if p.pass(t, time.Minute); p.plan.Version != 1 {
		t.Fatalf("while all may be computing, there is the plan %v", p.plan)
	}
	p.handsIn = func(id uint64) bool { return id <= 4 }
	if p.pass(t, 6*time.Minute); p.steps[1] <= 10 || !slices.ContainsFunc(p.Glance(p.now).Stages[1].Seats, func(s *pb.Glance_Seat) bool { return p.handsIn(s.Id) }) {
		t.Errorf("the stages have decided the steps %v, and the plan is %v", p.steps, p.plan)
	}
}

// Without a state, a trainer must go through every step that its stage has skipped, and would never get back in.
func TestALaggingStageWithoutAStateSkipsNothingWhileItHasTrainers(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3}, []uint64{4, 5})
	p.join(7, 8)
	if p.pass(t, 15*time.Second); p.steps[1] != 10 {
		t.Fatalf("it has skipped to step %d", p.steps[1])
	}
	p.reports[4].Leaving, p.reports[5].Leaving = true, true
	if p.pass(t, 45*time.Second); len(p.present(0))+len(p.present(1)) != 5 || len(p.present(1)) == 0 {
		t.Errorf("its newcomers still wait for it at step %d", p.steps[1])
	}
}

// Such trainers have the only copy of their weights, and need every later result. They may pause, or only be slow.
func TestAStageWithoutAStateWaitsForItsTrainersWhileTheirPeersAreThere(t *testing.T) {
	p := newParade([]uint64{10, 10}, []uint64{1, 2, 3, 4}, []uint64{5, 6, 7})
	p.handsIn = func(id uint64) bool { return id <= 4 }
	if p.pass(t, 6*time.Minute); p.steps[0] < 40 || p.steps[1] != 10 {
		t.Fatalf("the stages have decided the steps %v", p.steps)
	}
	for _, id := range []uint64{5, 6, 7} {
		p.reports[id].Leaving = true
	}
	if p.pass(t, time.Minute); p.steps[1] < 40 {
		t.Errorf("with its peers gone, the stage still waits after step %d", p.steps[1])
	}
}

func TestOneKeysStateMakesNoStageSkipWhoseOtherTrainersHaveNone(t *testing.T) {
	p := newParade([]uint64{300, 10}, []uint64{1, 2, 3}, []uint64{4, 5})
	p.reports[5].Standing = &pb.Standing{}
	p.join(7, 8)
	if p.pass(t, 15*time.Second); p.steps[1] != 10 {
		t.Errorf("it has skipped to step %d", p.steps[1])
	}
}

func TestALaggingStageOfOneSkipsNoStep(t *testing.T) {
	testkit.KnownBug(t, "lagging-stage-skips-steps", "it has skipped")
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
	p.giveStates(1, 7)
	if p.pass(t, 45*time.Second); p.steps[1] != 10 {
		t.Errorf("it has skipped to step %d", p.steps[1])
	}
}

func TestALaggingStageOfOneSkipsNoStepIfAnArchiveKeepsItsState(t *testing.T) {
	p := newParade([]uint64{75, 10}, []uint64{1, 2, 3, 4, 5, 6}, []uint64{7})
	p.giveStates(1, 7)
	p.reports[99] = &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}
	if p.pass(t, 45*time.Second); p.steps[1] != 10 || len(p.present(0)) != 6 {
		t.Errorf("after the steps %v, the first stage has %v", p.steps, p.present(0))
	}
}

func TestAStageStillHasAnOwnerWhenTheOnlyOneIsMovedFarAhead(t *testing.T) {
	const stayer, mover = 1, 2
	p := newParade([]uint64{10, 49}, []uint64{stayer, mover}, []uint64{3, 4})
	for _, id := range []uint64{stayer, 3, 4} {
		p.reports[id].Address = ""
	}
	stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 5000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans:        []*pb.Plan{p.plan, {Version: 2, FirstStep: 50, Stages: []*pb.Plan_Stage{stage(stayer), stage(mover, 3, 4)}}},
		LastReceipts: []*pb.Receipt{{Step: 10, Plan: 1}, {Stage: 1, Step: 49, Plan: 1}},
	})
	p.pass(t, time.Second)
	p.finishStep(t, 0) // a peer is called away between two rounds
	step := p.steps[0]
	p.handsIn = func(id uint64) bool { return id == stayer }
	if p.pass(t, 4500*time.Millisecond); p.reports[mover].Stage == 1 && p.steps[0] > step { // too soon for the deadline
		t.Error("nobody owns in its old stage, whose step is aborted")
	}
}

// silence stops the reports of some peers, and returns what brings them back.
func (p *parade) silence(ids ...uint64) (end func()) {
	all := maps.Clone(p.reports)
	maps.DeleteFunc(p.reports, func(id uint64, _ *pb.Report) bool { return slices.Contains(ids, id) })
	return func() {
		for _, id := range ids {
			p.reports[id] = all[id]
		}
	}
}

// newTrainingParade has two stages with states, which have each just decided a step.
func newTrainingParade(t *testing.T) *parade {
	p := newParade([]uint64{10, 10}, []uint64{1, 2, 3, 4, 5}, []uint64{6, 7, 8})
	p.giveStates(0, 1, 2, 3, 4, 5)
	p.giveStates(1, 6, 7, 8)
	p.pass(t, time.Second)
	p.finishStep(t, 0)
	p.finishStep(t, 1)
	return p
}

func TestAStageWhosePeersHaveAllDiedIsGivenOthersBeforeTheirSeatsLapse(t *testing.T) {
	p := newTrainingParade(t)
	p.silence(6, 7, 8)
	if p.pass(t, 12*time.Second); len(p.present(1)) == 0 || len(p.present(0)) < 2 {
		t.Errorf("the stages have %v and %v, and the plan is %v", p.present(0), p.present(1), p.plan)
	}
}

func TestAStepDoesNotWaitForTheRevokedToComeBack(t *testing.T) {
	p := newTrainingParade(t)
	p.reports[6].Standing.Saved = []*pb.Snapshot{{Stage: 1, Step: 10, SizeBytes: 1, Digest: make([]byte, 32)}}
	p.finishStep(t, 0)
	last := p.steps[1]
	p.silence(6, 7, 8)
	for _, id := range []uint64{6, 7, 8} {
		p.Revoke(id)
	}
	if p.pass(t, 3*time.Second); p.steps[1] == last {
		t.Errorf("step %d is still open, and the plan is %v", last+1, p.plan)
	}
}

func TestNobodyIsMovedForASilenceThatIsShortOrOfPartOfAStageOrOfAll(t *testing.T) {
	for span, ids := range map[time.Duration][]uint64{8 * time.Second: {6, 7, 8}, 20 * time.Second: {7, 8}, 22 * time.Second: {1, 2, 3, 4, 5, 6, 7, 8}} {
		p := newTrainingParade(t)
		before, ends := p.plan, []func(){}
		for _, id := range ids {
			ends = append(ends, p.silence(id))
		}
		p.pass(t, span)
		for _, end := range ends {
			end()
			p.pass(t, 200*time.Millisecond)
		}
		if p.plan != before {
			t.Errorf("after %v without %v, the plan is %v", span, ids, p.plan)
		}
	}
}

// They have the only weights, so nobody else could do their work.
func TestAStageWhoseTrainersNameNoStateIsGivenNobodyWhileTheyHaveTheirSeats(t *testing.T) {
	p := newParade([]uint64{10, 10}, []uint64{1, 2, 3, 4, 5}, []uint64{6, 7, 8})
	p.pass(t, time.Second)
	p.silence(6, 7, 8)
	if p.pass(t, 25*time.Second); p.plan.Version != 1 {
		t.Errorf("the plan is %v", p.plan)
	}
}

func TestTheSilentPeersOfAStageThatWasGivenOthersKeepTheirSeats(t *testing.T) {
	p := newTrainingParade(t)
	end := p.silence(6, 7, 8)
	p.pass(t, 12*time.Second)
	helpers := p.present(1)
	p.join(9) // for a new survey
	if p.pass(t, 8*time.Second); len(helpers) == 0 || !slices.Contains(p.present(1), helpers[0]) {
		t.Errorf("the stage was given %v, and has %v", helpers, p.present(1))
	}
	end()
	p.pass(t, 2*time.Second)
	for _, id := range []uint64{6, 7, 8} {
		if !slices.Contains(p.present(1), id) {
			t.Errorf("peer %d is not back in its stage, and the plan is %v", id, p.plan)
		}
	}
}

func TestAShortPauseAbortsNoStepOfALaggingStage(t *testing.T) {
	p := newParade([]uint64{10, 49}, []uint64{1, 2}, []uint64{3, 4})
	p.Conductor = conductor.New(p.now, conductor.Config{
		Settings:    &pb.Settings{Values: 1000, Stages: 2, GroupMin: 16, GroupMax: 64, DeadlineMs: 30_000},
		ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler),
		Plans:        []*pb.Plan{p.plan, {Version: 2, FirstStep: 50, Stages: p.plan.Stages}},
		LastReceipts: []*pb.Receipt{{Step: 10, Plan: 1}, {Stage: 1, Step: 49, Plan: 1}},
	})
	p.handsIn = func(uint64) bool { return false }
	if p.pass(t, 40*time.Second); p.steps[0] != 10 {
		t.Fatalf("with no pause, it has come to step %d", p.steps[0])
	}
	p.silence(1, 2)
	if p.pass(t, 5*time.Second); p.steps[0] != 10 {
		t.Errorf("the pause has cost it the steps up to %d", p.steps[0])
	}
}
