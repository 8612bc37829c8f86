package conductor_test

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A troupe is a conductor of two stages with microbatches, and peers that only report.
type troupe struct {
	*conductor.Conductor
	t        *testing.T
	now      time.Time
	config   conductor.Config
	reports  uint64
	asking   bool
	standing *pb.Standing
	verdicts []*pb.Receipt
	natted   map[uint64]bool
	trained  bool
	offers   map[uint64]*pb.HandIn
	hung     map[uint64]bool // their trainers do not ask
	// computeS has the peers that report, and schedules the latest that each was sent.
	computeS  map[uint64]float32
	schedules map[uint64]*pb.Schedule
	hands     map[uint64]*conductor.Hand
	// standings overrule standing, and toldOfEnd says that some peer was told that the run is over.
	standings map[uint64]*pb.Standing
	toldOfEnd bool
}

func newTroupe(t *testing.T, computeS map[uint64]float32) *troupe {
	r := &troupe{t: t, now: time.Unix(1e6, 0), computeS: computeS, schedules: map[uint64]*pb.Schedule{}, hung: map[uint64]bool{}, hands: map[uint64]*conductor.Hand{}, config: conductor.Config{
		ChunkValues: vector.ChunkValues, Log: slog.New(slog.DiscardHandler),
		Settings: &pb.Settings{Values: 1000, Stages: 2, GroupMin: 1, GroupMax: 64, DeadlineMs: 60_000, Pipeline: &pb.Pipeline{Microbatches: 1000}},
	}}
	r.takeOver()
	r.pass(time.Second)
	r.store(r.propose())
	r.pass(time.Second)
	return r
}

func (r *troupe) takeOver() {
	r.config.Epoch++
	r.Conductor = conductor.New(r.now, r.config)
}

func (r *troupe) pass(d time.Duration) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(conductor.TickEvery) {
		for _, id := range slices.Sorted(maps.Keys(r.computeS)) {
			r.reports++
			schedule, hand := r.schedules[id], cmp.Or(r.hands[id], &conductor.Hand{})
			report := &pb.Report{
				Life: 1, Number: r.reports, Hello: &pb.Hello{}, Address: r.addressOf(id), HasTrainer: r.trained, Standing: cmp.Or(r.standings[id], r.standing),
				Epoch: schedule.GetEpoch(), Serial: schedule.GetSerial(), Stage: schedule.GetStage(), Step: schedule.GetStep(),
			}
			r.hands[id], hand.IsAbsent, hand.ComputeS = hand, !r.asking || r.hung[id], r.computeS[id]
			hand.Fill(report)
			report.HandIn = r.offers[id]
			r.Hear(r.now, conductor.Arrival{ID: id, Name: "peer", Report: report})
		}
		r.Tick(r.now)
		out := r.Drain()
		for _, dispatch := range out.Orders {
			r.schedules[dispatch.To] = cmp.Or(dispatch.Order.Schedule, r.schedules[dispatch.To])
			r.toldOfEnd = r.toldOfEnd || dispatch.Order.Rest.GetRunIsOver()
			r.hands[dispatch.To].Obey(dispatch.Order)
		}
		if out.Entry != nil {
			r.verdicts = append(r.verdicts, out.Entry.Receipts...)
			r.Keep(&r.config, out.Entry)
		}
	}
}

func (r *troupe) addressOf(id uint64) string {
	if r.natted[id] {
		return ""
	}
	return "open"
}

func (r *troupe) propose() *pb.Plan {
	survey := r.Survey(r.now)
	if survey == nil {
		r.t.Fatal("there is no survey")
	}
	testkit.Check(r.t, survey.Place())
	return r.Propose(survey)
}

func (r *troupe) store(plan *pb.Plan) {
	r.config.Plans = append(r.config.Plans, plan)
	r.PlanStored(r.now)
}

func (r *troupe) join() *pb.Plan {
	r.computeS[99] = 1
	r.pass(2 * time.Second)
	return r.propose()
}

// dealt returns the plan under which anybody has been dealt microbatches, or 0.
func (r *troupe) dealt() (plan uint64) {
	for _, hand := range r.hands {
		if hand.Owes() > 0 {
			plan = hand.Order.Steps[0].Key.Plan
		}
	}
	return plan
}

func evenTroupe(t *testing.T) *troupe {
	return newTroupe(t, map[uint64]float32{1: 1, 2: 1, 3: 1, 4: 1})
}

func TestThePlanFollowsTimedSpeeds(t *testing.T) {
	r := newTroupe(t, map[uint64]float32{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 0.4, 7: 0.4})
	for id := range uint64(5) {
		if stage := r.schedules[id+1].Stage; stage == r.schedules[6].Stage || stage == r.schedules[7].Stage {
			t.Errorf("peer %d shares a stage with one of the two that are as fast as all the others together", id+1)
		}
	}
}

func TestNoPlanTakesOverMicrobatchesThatHaveBegun(t *testing.T) {
	r := evenTroupe(t)
	r.asking = true
	if plan := r.join(); plan.FirstStep != 2 {
		t.Errorf("the plan begins at step %d", plan.FirstStep)
	}
}

func TestNorThoseThatAnEarlierConductorHasDealt(t *testing.T) {
	r := evenTroupe(t)
	r.asking = true
	r.pass(time.Second)
	r.asking = false
	r.takeOver()
	if plan := r.join(); plan.FirstStep != 2 {
		t.Errorf("the plan begins at step %d", plan.FirstStep)
	}
}

func TestAPausedStepDealsNothingAndResumesUnderTheNextConductor(t *testing.T) {
	r := evenTroupe(t)
	r.Control(&pb.Controls{Version: 1, State: pb.Controls_STATE_PAUSED})
	r.store(r.propose())
	r.asking = true
	r.pass(2 * time.Second)
	r.takeOver()
	r.store(r.join()) // a plan that is made for another reason keeps the pause
	r.pass(2 * time.Second)
	if plan := r.dealt(); plan != 0 {
		t.Fatalf("microbatches were dealt under plan %d", plan)
	}
	r.Control(&pb.Controls{Version: 2})
	r.store(r.propose())
	r.pass(2 * time.Second)
	if plan := r.dealt(); plan != 4 {
		t.Errorf("microbatches were dealt under plan %d of %v", plan, r.config.Plans)
	}
}

func TestAConductorLostBetweenProposalAndActivation(t *testing.T) {
	for _, stored := range []bool{false, true} {
		r := evenTroupe(t)
		proposal := r.join()
		r.asking = true
		r.pass(time.Second)
		if plan := r.dealt(); plan != 0 || proposal.FirstStep != 1 {
			t.Fatalf("microbatches were dealt under plan %d, with a plan for step %d on its way", plan, proposal.FirstStep)
		}
		if stored {
			r.config.Plans = append(r.config.Plans, proposal)
		}
		r.takeOver()
		r.pass(2 * time.Second)
		if plan := r.dealt(); plan != uint64(len(r.config.Plans)) {
			t.Errorf("with %d plans stored, the new conductor deals under plan %d", len(r.config.Plans), plan)
		}
	}
}

func TestAnIdledPeerIsToldAndWorksOnlyIfItsStageIsShort(t *testing.T) {
	r := evenTroupe(t)
	r.computeS[90], r.computeS[91], r.computeS[92] = 1, 1, 1
	plan := r.join()
	first := plan.Stages[0].Groups[0].Peers
	idled := first[0]
	plan.Idled = []uint64{idled}
	r.store(plan)
	r.asking = true
	r.pass(2 * time.Second)
	if hand := r.hands[idled]; !hand.Order.Idled || hand.Owes() > 0 || r.hands[first[1]].Order.Idled {
		t.Errorf("the idled peer's order is %v, and another's %v", hand.Order, r.hands[first[1]].Order)
	}
	for _, id := range first[3:] {
		delete(r.computeS, id)
	}
	r.pass(5 * time.Second)
	if hand := r.hands[idled]; hand.Order.Idled {
		t.Errorf("the third peer of its stage has the order %v", hand.Order)
	}
}

func TestAnIdledPeerWorksWhenTheOtherTrainersOfItsStageHang(t *testing.T) {
	r := evenTroupe(t)
	r.computeS[90], r.computeS[91], r.computeS[92] = 1, 1, 1
	plan := r.join()
	first := plan.Stages[0].Groups[0].Peers
	plan.Idled = first[:1]
	r.store(plan)
	for _, id := range first[1:] {
		r.hung[id] = true
	}
	r.asking = true
	r.pass(35 * time.Second)
	if hand := r.hands[first[0]]; hand.Order.Idled || hand.Owes() == 0 {
		t.Errorf("the last trainer of its stage has the order %v", hand.Order)
	}
}

func TestAStageWhoseTrainersHangIsGivenAnother(t *testing.T) {
	r := evenTroupe(t)
	for id, schedule := range r.schedules {
		r.hung[id] = schedule.GetStage() == 1
	}
	r.asking = true
	r.pass(65 * time.Second)
	plan := r.propose()
	if plan == nil || !slices.ContainsFunc(plan.Stages[1].Groups[0].Peers, func(id uint64) bool { return !r.hung[id] }) {
		t.Errorf("%v hang, and the new plan is %v", r.hung, plan)
	}
}

func TestAStepWaitsUnopenedForAStageWhoseTrainersHangAndThePlanThatHelpsHoldsForIt(t *testing.T) {
	r := evenTroupe(t)
	for id, schedule := range r.schedules {
		r.hung[id] = schedule.GetStage() == 1
	}
	r.asking = true
	r.pass(3 * time.Minute)
	if stages := r.Glance(r.now).Stages; r.verdicts != nil || r.dealt() != 0 || stages[0].HoldsUp || !stages[1].HoldsUp {
		t.Fatalf("the verdicts are %v, and the stages %v", r.verdicts, stages)
	}
	r.store(r.propose())
	if r.pass(2 * time.Second); r.verdicts != nil || r.dealt() != 2 {
		t.Errorf("microbatches are dealt under plan %d, and the verdicts are %v", r.dealt(), r.verdicts)
	}
}

func TestAHandInThatComesTooSoonEndsNoMicrobatches(t *testing.T) {
	r := evenTroupe(t)
	r.computeS = map[uint64]float32{1: 0.01, 2: 0.01, 3: 0.01, 4: 0.01}
	r.asking, r.offers = true, map[uint64]*pb.HandIn{1: {Id: 7, Weight: 1}}
	if r.pass(5 * time.Second); r.hands[1].Owes() == 0 || r.verdicts != nil {
		t.Errorf("it has the order %v, and the verdicts are %v", r.hands[1].Order, r.verdicts)
	}
	if r.pass(time.Minute); len(r.verdicts) != 2 || r.verdicts[0].Cause != "overdue" {
		t.Errorf("nobody counts any, and the verdicts are %v", r.verdicts)
	}
}

func TestAPauseDoesNotCostAStageTheOnlyTrainerThatHasItsWeights(t *testing.T) {
	for _, standing := range []*pb.Standing{nil, {}} {
		r := newTroupe(t, map[uint64]float32{1: 1, 2: 1})
		stage := r.schedules[1].Stage
		r.hung[1], r.natted = true, map[uint64]bool{2: true} // so the other stage could do with it as an owner
		r.asking, r.trained, r.standing = true, true, standing
		r.pass(65 * time.Second)
		if plan := r.propose(); plan != nil && plan.StagesByPeer()[1] != int(stage) {
			t.Errorf("nothing is saved, and peer 1 leaves stage %d under %v", stage, plan)
		}
	}
}
