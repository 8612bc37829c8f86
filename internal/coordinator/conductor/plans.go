package conductor

import (
	"fmt"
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

// planFor returns the plan in force for a step, or nil.
func (c *Conductor) planFor(step uint64) *pb.Plan {
	for _, plan := range slices.Backward(c.plans) {
		if plan.FirstStep <= step {
			return plan
		}
	}
	return nil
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

// skipToPlan aborts the steps of a stage that is short of peers, while a plan that gives it more is far ahead. At its own
// pace it might never get there, and its weights would leave with its last peer.
func (s *stage) skipToPlan(now time.Time) {
	next := s.newestPlan()
	if s.plan == nil || s.step >= next.FirstStep || s.recovering || s.decided || s.started() || controls.Halts(next) {
		return
	}
	if s.skipsTo[s.index] <= s.step && !s.isPipelined() && !s.isSilent(now) {
		working, coming := s.count(func(seat *seat) bool { return seat.absence(now) == nil && !seat.sitsOut.offWork }), 0
		for _, group := range next.Stages[s.index].Groups {
			for _, id := range group.Peers {
				if v := s.volunteers[id]; v != nil && s.seatOf[id] == nil && v.silence(now) == nil {
					coming++
				}
			}
		}
		// Trainers without a state have nothing to pass on, and would have to go through the skipped steps one by one.
		hasState := slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding() != nil }) &&
			!slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.absence(now) == nil && seat.mayHaveTheOnlyWeights() })
		isFar := working == 0 || (hasState && placement.IsFarBehind(s.step, next.FirstStep))
		if coming > 0 && isFar && placement.IsShort(working, len(s.stageByID), len(s.stages)) {
			s.skipsTo[s.index] = next.FirstStep
		}
	}
	if s.step < s.skipsTo[s.index] {
		s.abort(now, fmt.Sprintf("the stage lags and is short of peers, so it skips to step %d, from which a plan gives it more", s.skipsTo[s.index]))
	}
}

// hasBegun reports whether the run has seen a hand-in.
func (c *Conductor) hasBegun() bool {
	return slices.ContainsFunc(c.stages, func(s *stage) bool { return s.last != nil || s.started() }) ||
		(c.dealer != nil && c.dealer.HasBegun())
}

// Control gives the organiser's controls, which may be nil or old. New ones call for a plan.
func (c *Conductor) Control(latest *pb.Controls) {
	if latest.GetVersion() > c.controls.GetVersion() {
		c.controls = latest
	}
}

// Propose takes a placed survey, and returns the plan to store, or nil if the old one stays.
// Call PlanStored when the ledger has it, or discard the conductor.
func (c *Conductor) Propose(survey *Survey) *pb.Plan {
	c.noteSites(survey.swarm.Peers)
	c.notePrediction(survey)
	same := survey.placed.Equal(survey.previous)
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
		if plan.FirstStep = max(plan.FirstStep, s.step); controls.Halts(s.plan) && !s.decided {
			continue // nothing has begun, though trainers have asked
		}
		if s.started() || s.decided || s.isPiping() {
			plan.FirstStep = max(plan.FirstStep, s.step+1)
		}
	}
	for _, groups := range survey.placed.Stages {
		stage := &pb.Plan_Stage{}
		for _, peers := range groups {
			stage.Groups = append(stage.Groups, &pb.Plan_Group{Peers: peers})
		}
		plan.Stages = append(plan.Stages, stage)
	}
	c.proposal = plan
	return plan
}

// PlanStored says that the ledger holds the proposed plan. Only now is it announced.
func (c *Conductor) PlanStored(now time.Time) {
	plan, before := c.proposal, c.stageByID
	c.plans, c.proposal, c.stageByID = append(c.plans, plan), nil, placementOf(plan).StageOf()
	c.log.Info("planned", "version", plan.Version, "first_step", plan.FirstStep, "peers", len(c.stageByID), "idled", len(plan.Idled))
	oldest := plan.FirstStep
	var begun []*stage // while the plan was being stored
	for _, s := range c.stages {
		if oldest = min(oldest, s.step); s.step >= plan.FirstStep {
			if s.started() && !controls.Halts(plan) {
				begun = append(begun, s)
			}
			s.endRehearsal()
			s.open(now)
		}
	}
	if first := slices.Index(c.plans, c.planFor(oldest)); first > 0 {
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
