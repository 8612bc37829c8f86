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
	serials  map[uint64]uint64 // of the schedules that they follow
	verdicts []*pb.Receipt
	natted   map[uint64]bool
	trained  bool
	offers   map[uint64]*pb.HandIn
	deaf     uint64          // it still follows the conductor before
	hung     map[uint64]bool // their trainers do not ask
	// computeS has the peers that report, and courses the latest that each was sent.
	computeS map[uint64]float32
	courses  map[uint64]*pb.Course
	// standings overrule standing, and toldOfEnd says that some peer was told that the run is over.
	standings map[uint64]*pb.Standing
	toldOfEnd bool
}

func newTroupe(t *testing.T, computeS map[uint64]float32) *troupe {
	r := &troupe{t: t, now: time.Unix(1e6, 0), computeS: computeS, courses: map[uint64]*pb.Course{}, hung: map[uint64]bool{}, serials: map[uint64]uint64{}, config: conductor.Config{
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
			epoch := r.config.Epoch
			if id == r.deaf {
				epoch--
			}
			r.Hear(r.now, conductor.Arrival{ID: id, Name: "peer", Report: &pb.Report{Life: 1, Number: r.reports, Hello: &pb.Hello{}, Address: r.addressOf(id), HasTrainer: r.trained, Standing: cmp.Or(r.standings[id], r.standing), Epoch: epoch, Serial: r.serials[id], Step: r.courses[id].GetStep(), HandIn: r.offers[id], Shift: &pb.Shift{
				Plan: r.courses[id].GetPlan(), Step: r.courses[id].GetStep(), Asked: r.asking && !r.hung[id], ComputeS: r.computeS[id],
				Load: &pb.Load{Open: r.asking && !r.hung[id], Rate: 1, ServiceS: 1, Down: 1},
			}}})
		}
		r.Tick(r.now)
		out := r.Drain()
		r.verdicts = append(r.verdicts, out.Receipts...)
		for _, dispatch := range out.Orders {
			r.serials[dispatch.To] = max(r.serials[dispatch.To], dispatch.Order.Schedule.GetSerial())
			r.toldOfEnd = r.toldOfEnd || dispatch.Order.Rest.GetRunIsOver()
			if dispatch.Order.Course != nil {
				r.courses[dispatch.To] = dispatch.Order.Course
			}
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

// dealt returns the first microbatch that anybody has been dealt, and under which plan, or zeros.
func (r *troupe) dealt() (plan, microbatch uint64) {
	for _, course := range r.courses {
		if len(course.Deals) > 0 && (plan == 0 || course.Deals[0].From < microbatch) {
			plan, microbatch = course.Plan, course.Deals[0].From
		}
	}
	return plan, microbatch
}

func evenTroupe(t *testing.T) *troupe {
	return newTroupe(t, map[uint64]float32{1: 1, 2: 1, 3: 1, 4: 1})
}

func TestThePlanFollowsTimedSpeeds(t *testing.T) {
	r := newTroupe(t, map[uint64]float32{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 0.4, 7: 0.4})
	for id := range uint64(5) {
		if stage := r.courses[id+1].Stage; stage == r.courses[6].Stage || stage == r.courses[7].Stage {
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

func TestNorThoseThatAnEarlierConductorMayHaveDealt(t *testing.T) {
	r := evenTroupe(t)
	delete(r.computeS, 1)
	r.takeOver()
	if plan := r.join(); plan.FirstStep != 2 {
		t.Errorf("the plan begins at step %d, though one peer has not said what it did in step 1", plan.FirstStep)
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
	if plan, _ := r.dealt(); plan != 0 {
		t.Fatalf("microbatches were dealt under plan %d", plan)
	}
	r.Control(&pb.Controls{Version: 2})
	r.store(r.propose())
	r.pass(2 * time.Second)
	if plan, _ := r.dealt(); plan != 4 {
		t.Errorf("microbatches were dealt under plan %d of %v", plan, r.config.Plans)
	}
}

func TestAConductorLostBetweenProposalAndActivation(t *testing.T) {
	for _, stored := range []bool{false, true} {
		r := evenTroupe(t)
		proposal := r.join()
		r.asking = true
		r.pass(time.Second)
		if plan, _ := r.dealt(); plan != 0 || proposal.FirstStep != 1 {
			t.Fatalf("microbatches were dealt under plan %d, with a plan for step %d on its way", plan, proposal.FirstStep)
		}
		if stored {
			r.config.Plans = append(r.config.Plans, proposal)
		}
		r.takeOver()
		r.pass(2 * time.Second)
		if plan, first := r.dealt(); plan != uint64(len(r.config.Plans)) || first != 0 {
			t.Errorf("with %d plans stored, the new conductor deals from %d under plan %d", len(r.config.Plans), first, plan)
		}
	}
}

func TestANewConductorDealsNothingWhileAPeerMayStillTakeTheLastOnesDeals(t *testing.T) {
	r := evenTroupe(t)
	r.deaf = r.config.Plans[0].Stages[0].Groups[0].Peers[0]
	r.takeOver()
	r.asking = true
	r.pass(2 * time.Second)
	if plan, first := r.dealt(); plan != 0 {
		t.Fatalf("it deals from %d", first)
	}
	r.deaf = 0
	r.pass(time.Second)
	if plan, _ := r.dealt(); plan == 0 {
		t.Error("it deals nothing, though all have answered")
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
	if course := r.courses[idled]; !course.Idled || len(course.Deals)+len(course.After) > 0 || r.courses[first[1]].Idled {
		t.Errorf("the idled peer's course is %v, and another's %v", course, r.courses[first[1]])
	}
	for _, id := range first[3:] {
		delete(r.computeS, id)
	}
	r.pass(5 * time.Second)
	if course := r.courses[idled]; course.Idled || len(course.Deals) == 0 {
		t.Errorf("the third peer of its stage has the course %v", course)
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
	if course := r.courses[first[0]]; course.Idled || len(course.Deals) == 0 {
		t.Errorf("the last trainer of its stage has the course %v", course)
	}
}

func TestAStageWhoseTrainersHangIsGivenAnother(t *testing.T) {
	r := evenTroupe(t)
	for id, course := range r.courses {
		r.hung[id] = course.Stage == 1
	}
	r.asking = true
	r.pass(65 * time.Second)
	plan := r.propose()
	if plan == nil || !slices.ContainsFunc(plan.Stages[1].Groups[0].Peers, func(id uint64) bool { return !r.hung[id] }) {
		t.Errorf("%v hang, and the new plan is %v", r.hung, plan)
	}
}

func TestAStepEndsThoughTheTrainersOfAStageHungBeforeTheyHadAState(t *testing.T) {
	r := evenTroupe(t)
	for id, course := range r.courses {
		r.hung[id] = course.Stage == 1
	}
	r.asking, r.standing = true, &pb.Standing{}
	if r.pass(3 * time.Minute); !slices.ContainsFunc(r.verdicts, func(v *pb.Receipt) bool { return v.Stage == 1 }) {
		t.Errorf("the verdicts are %v", r.verdicts)
	}
}

func TestAHandInThatComesTooSoonEndsNoMicrobatches(t *testing.T) {
	r := evenTroupe(t)
	r.asking, r.offers = true, map[uint64]*pb.HandIn{1: {Id: 7, Weight: 1}}
	if r.pass(5 * time.Second); r.courses[1].Closed {
		t.Error("one hand-in has closed its stage")
	}
	if r.pass(3 * time.Minute); len(r.verdicts) != 2 {
		t.Errorf("the verdicts are %v", r.verdicts)
	}
}

func TestAPauseDoesNotCostAStageTheOnlyTrainerThatHasItsWeights(t *testing.T) {
	for _, standing := range []*pb.Standing{nil, {}} {
		r := newTroupe(t, map[uint64]float32{1: 1, 2: 1})
		stage := r.courses[1].Stage
		r.hung[1], r.natted = true, map[uint64]bool{2: true} // so the other stage could do with it as an owner
		r.asking, r.trained, r.standing = true, true, standing
		r.pass(65 * time.Second)
		if plan := r.propose(); plan != nil && plan.StagesByPeer()[1] != int(stage) {
			t.Errorf("nothing is saved, and peer 1 leaves stage %d under %v", stage, plan)
		}
	}
}
