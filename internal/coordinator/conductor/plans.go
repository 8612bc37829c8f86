package conductor

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// waitingFor is where the stage stands in which a coming plan seats a volunteer, or nil.
func (c *commons) waitingFor(v *volunteer) *pb.Position {
	if stage := c.plans.StageOf(v.id); stage >= 0 && v.seat == nil {
		return c.stages[stage].position()
	}
	return nil
}

// hasBegun reports whether the run has seen a hand-in.
func (c *Conductor) hasBegun() bool {
	return slices.ContainsFunc(c.stages, func(s *stage) bool { return s.last != nil || s.started() }) || c.isPiping()
}

// Control gives the organiser's controls, which may be nil or old. New ones call for a plan.
func (c *Conductor) Control(latest *pb.Controls) {
	if latest.GetVersion() > c.controls.GetVersion() {
		c.controls = latest
		c.noteSuspensions()
	}
}

// NoteLostPlan takes the number of one that a peer had before a restore or a forced start.
func (c *Conductor) NoteLostPlan(version uint64) { c.plans.NoteLost(version) }

// Propose takes a placed survey, and returns the plan to store, or nil if the old one stays.
// Call PlanStored when the ledger has it, or discard the conductor.
func (c *Conductor) Propose(found *survey.Survey) *pb.Plan {
	if found.IsOvertaken(c.stages[0].firstUnbegun()) {
		c.surveyor.NoteWorkers()
		return nil
	}
	sites, reached := map[uint64]int{}, map[uint64]uint64{}
	for id, v := range c.volunteers {
		sites[id], reached[id] = v.site, v.last.GetStep()
	}
	for _, named := range found.Sites(sites) {
		c.place(c.volunteers[named.ID], named.Site)
	}
	c.spareIDs, c.ranks = found.Spares, found.Ranks
	if controls.IsChanging(c.controls) {
		found.MendOnly(c.withoutMoves(found.Placed), plans.Placement(c.plans.Newest()))
	}
	found.Log(c.log, c.hasBegun())
	if !c.surveyor.Conclude(found, c.hasBegun()) && !controls.Lacks(c.plans.Newest(), c.controls) && !c.plans.IsOutnumbered() {
		return nil
	}
	return c.plans.Propose(found.Placed, c.settings, c.controls, each(c.stages, (*stage).front), reached)
}

// withoutMoves keeps peers where they make the last step before a halt, as only a stage's present members compute its checkpoint.
// That takes back a move which was planned for the halt's own step.
func (c *Conductor) withoutMoves(placed placement.Plan) placement.Plan {
	newest := c.plans.Newest()
	halt := max(newest.GetFirstStep(), slices.Max(each(c.stages, (*stage).firstUnbegun)))
	return placed.WithoutMoves(plans.Placement(newest)).WithoutMoves(plans.Placement(c.plans.For(0, halt-1)))
}

func (s *stage) front() plans.Front {
	return plans.Front{Stage: s.index, Step: s.step, Unbegun: s.firstUnbegun(), Plan: s.plan, IsStuck: s.awaits != "" && !s.isPipelined()}
}

// awaitsPlan reports whether the plan that is being stored may change the seats of the open step.
func (s *stage) awaitsPlan() bool { return s.plans.MayChange(s.index, s.step) }

func (s *stage) firstUnbegun() uint64 {
	if controls.Halts(s.plan) && !s.isDecided() {
		return s.step // nothing has begun, though trainers have asked
	}
	if s.firstUnpiped() > s.step && controls.Halts(s.plans.For(s.index, s.step+1)) {
		return s.step + 1 // nor has that, or no later plan could reach it
	}
	if s.started() || s.isDecided() {
		return max(s.step+1, s.firstUnpiped())
	}
	return max(s.step, s.firstUnpiped())
}

// PlanStored says that the ledger holds the proposed plan. Only now is it announced.
func (c *Conductor) PlanStored(now time.Time) {
	hindmost := slices.Min(each(c.stages, func(s *stage) uint64 { return s.step }))
	c.surveyor.Planned(now, c.plans.Adopt(hindmost))
	plan := c.plans.Newest()
	c.log.Info("planned", "version", plan.Version, "first_step", plan.FirstStep, "peers", c.plans.Peers(), "idled", len(plan.Idled))
	var begun []*stage // while the plan was being stored
	for _, s := range c.stages {
		runs := !controls.Halts(c.plans.For(s.index, s.step))
		resumes := controls.Halts(s.plan) && !s.isDecided() && runs
		if s.step >= plan.FirstStepIn(s.index) || resumes {
			if s.started() && runs {
				begun = append(begun, s)
			}
			s.endRehearsal()
			s.open(now)
		}
	}
	c.turnPassages(now)
	for _, v := range c.volunteers {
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
