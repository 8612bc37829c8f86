package conductor

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Before the first step, a rehearsal may lead to a better plan, which is rehearsed in turn.
const mostTrials = 2

// Every plan is stored, and sent to all. So a key that keeps leaving and coming back is placed at once only so many times.
const placingsAtFirst, placingEvery = 8, 5 * time.Second

func (v *volunteer) mayBePlaced(now time.Time) bool {
	return v.placingsPaidAt.Sub(now) <= (placingsAtFirst-1)*placingEvery
}

// planFor returns the plan in force for a step of the stage, or nil. One that has begun sooner here has the controls of
// that step in the other stages.
func (s *stage) planFor(step uint64) *pb.Plan {
	for _, plan := range slices.Backward(s.plans) {
		if plan.FirstStep <= step {
			return s.lifted(plan)
		}
		if plan.FirstStepIn(s.index) <= step {
			plan = pb.ShallowCopy(plan)
			plan.Controls = s.plans[max(0, s.inForce(step))].Controls
			return s.lifted(plan)
		}
	}
	return nil
}

// lifted is a plan without its pause or stop, if the run has been resumed since. A rollback uses up a halted step
// in its own stage alone, and the plan that resumes then begins beyond where the others stand.
func (c *Conductor) lifted(plan *pb.Plan) *pb.Plan {
	resumes := func(later *pb.Plan) bool { return controls.Lacks(plan, later.Controls) && !controls.Halts(later) }
	if !controls.Halts(plan) || !slices.ContainsFunc(c.plans, resumes) {
		return plan
	}
	plan = pb.ShallowCopy(plan)
	plan.Controls = pb.ShallowCopy(plan.Controls)
	plan.Controls.State, plan.Controls.Coming = pb.Controls_STATE_RUNNING, nil
	return plan
}

// inForce is the index of the newest plan that has begun in all stages by a step, or -1.
func (c *Conductor) inForce(step uint64) int {
	i := len(c.plans) - 1
	for i >= 0 && c.plans[i].FirstStep > step {
		i--
	}
	return i
}

func (c *Conductor) newestPlan() *pb.Plan {
	if len(c.plans) == 0 {
		return nil
	}
	return c.plans[len(c.plans)-1]
}

// waitingFor is where the stage stands in which a coming plan seats a volunteer, or nil.
func (c *Conductor) waitingFor(v *volunteer) *pb.Position {
	if stage, ok := c.stageByID[v.id]; ok && v.seat == nil {
		return c.stages[stage].position()
	}
	return nil
}

// hasBegun reports whether the run has seen a hand-in.
func (c *Conductor) hasBegun() bool {
	return slices.ContainsFunc(c.stages, func(s *stage) bool { return s.last != nil || s.started() }) ||
		(c.dealer() != nil && c.dealer().HasBegun())
}

// Control gives the organiser's controls, which may be nil or old. New ones call for a plan.
func (c *Conductor) Control(latest *pb.Controls) {
	if latest.GetVersion() > c.controls.GetVersion() {
		c.controls = latest
		c.noteSuspensions()
	}
}

// Propose takes a placed survey, and returns the plan to store, or nil if the old one stays.
// Call PlanStored when the ledger has it, or discard the conductor.
func (c *Conductor) Propose(survey *Survey) *pb.Plan {
	c.noteSites(survey.swarm.Peers)
	c.notePrediction(survey)
	same := survey.changesNothing()
	if survey.trial {
		c.trials++
		same = same || c.trials > mostTrials || c.hasBegun()
		c.settled = same
	}
	if same && !controls.Lacks(c.newestPlan(), c.controls) {
		return nil
	}
	// A plan begins at a step that no stage has started, so no round in flight is lost to it.
	plan := &pb.Plan{Version: c.newestPlan().GetVersion() + 1, FirstStep: c.newestPlan().GetFirstStep(), Controls: c.controls, Idled: survey.placed.Idled}
	for _, s := range c.stages {
		plan.FirstStep = max(plan.FirstStep, s.firstUnbegun())
	}
	for _, groups := range survey.placed.Stages {
		stage := &pb.Plan_Stage{}
		for _, peers := range groups {
			stage.Groups = append(stage.Groups, &pb.Plan_Group{Peers: peers})
		}
		plan.Stages = append(plan.Stages, stage)
	}
	plan.StageFirstSteps = c.stageFirstSteps(plan)
	plan.Surplus = controls.Surplus(c.settings, c.newestPlan(), plan)
	c.proposal = plan
	return plan
}

func (s *stage) firstUnbegun() uint64 {
	if controls.Halts(s.plan) && !s.decided {
		return s.step // nothing has begun, though trainers have asked
	}
	if s.started() || s.decided {
		return max(s.step+1, s.firstUnpiped())
	}
	return max(s.step, s.firstUnpiped())
}

// PlanStored says that the ledger holds the proposed plan. Only now is it announced.
func (c *Conductor) PlanStored(now time.Time) {
	plan, before := c.proposal, c.stageByID
	c.plans, c.proposal, c.stageByID = append(c.plans, plan), nil, placementOf(plan).StageOf()
	c.log.Info("planned", "version", plan.Version, "first_step", plan.FirstStep, "peers", len(c.stageByID), "idled", len(plan.Idled))
	c.plannedAt, c.departed = now, 0
	oldest := plan.FirstStep
	var begun []*stage // while the plan was being stored
	for _, s := range c.stages {
		resumes := controls.Halts(s.plan) && !s.decided && !controls.Halts(s.planFor(s.step))
		if oldest = min(oldest, s.step); s.step >= plan.FirstStepIn(s.index) || resumes {
			if s.started() && !controls.Halts(s.planFor(s.step)) {
				begun = append(begun, s)
			}
			s.endRehearsal()
			s.open(now)
		}
		s.turnPassages()
	}
	if first := c.inForce(oldest); first > 0 {
		c.plans = c.plans[first:]
	}
	for id, v := range c.volunteers {
		_, was := before[id]
		if _, is := c.stageByID[id]; is && !was {
			v.placingsPaidAt = latest(v.placingsPaidAt, now).Add(placingEvery)
		}
		maps.DeleteFunc(v.roundTrip, func(other uint64, _ time.Duration) bool { return c.volunteers[other] == nil })
	}
	c.rehome()
	c.Tick(now)
	for _, s := range begun {
		if len(s.seats) > 0 && !s.started() {
			s.start(now, now) // the round must end, even if those who began it never hand in again
		}
	}
}

func placementOf(plan *pb.Plan) placement.Plan {
	placed := placement.Plan{Idled: plan.GetIdled()}
	for _, stage := range plan.GetStages() {
		var groups [][]uint64
		for _, group := range stage.Groups {
			groups = append(groups, group.Peers)
		}
		placed.Stages = append(placed.Stages, groups)
	}
	return placed
}
