package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
	"github.com/commonweal/swarmweave/internal/placement"
)

// piping is the conductor's part in a run with microbatches.
type piping struct {
	dealer *dealer.Dealer // of the step that the hindmost stage is at
	// inheritedStep is the one step whose microbatches an earlier conductor may have dealt, or 0.
	inheritedStep uint64
	matched       [][2]uint64
}

func (c *Conductor) isPipelined() bool { return c.settings.Pipeline.GetMicrobatches() > 0 }

func (c *Conductor) hindmostStep() uint64 {
	return slices.MinFunc(c.stages, func(a, b *stage) int { return cmp.Compare(a.step, b.step) }).step
}

func (c *Conductor) inheritPipeline() {
	if len(c.plans) > 0 {
		c.inheritedStep = c.hindmostStep()
	}
}

// runPipeline shows the dealer the swarm, and sends the courses that have changed.
func (c *Conductor) runPipeline(now time.Time) {
	step := c.hindmostStep()
	plan := c.planFor(step)
	if !c.isPipelined() || plan == nil || slices.ContainsFunc(c.stages, func(s *stage) bool { return s.recovering }) {
		return
	}
	if c.dealer == nil || c.dealer.Plan != plan.Version || c.dealer.Step != step {
		config := dealer.Config{Pipeline: c.settings.Pipeline, Plan: plan.Version, Step: step, Deadline: c.deadline, Previous: c.dealer, Matched: c.matched}
		if step == c.inheritedStep {
			config.Epoch = c.epoch
		}
		c.dealer = dealer.New(config)
	}
	wasRunning := c.dealer.IsRunning()
	stages := make([][]dealer.Peer, len(c.stages))
	for i, s := range c.stages {
		if s.step > step || s.started() {
			c.dealer.Close(i)
		}
		for _, seat := range s.seats {
			if s.step == step {
				stages[i] = append(stages[i], c.describe(now, seat.volunteer))
			}
		}
	}
	for _, id := range c.dealer.Tick(now, stages, c.proposal == nil || c.proposal.FirstStep > step) {
		if v := c.volunteers[id]; v != nil && v.hello != nil {
			c.order(v, now, &pb.Order{})
		}
	}
	if wasRunning && !c.dealer.IsRunning() {
		took, dealt, lost := c.dealer.Account(now)
		c.log.Info("microbatches are over", "step", step, "plan", plan.Version, "took", took, "dealt", dealt, "lost", lost)
	}
}

func (c *Conductor) describe(now time.Time, v *volunteer) dealer.Peer {
	return dealer.Peer{
		ID: v.id, Life: v.last.GetLife(), Address: v.address(), Site: v.site, Link: min(v.up.Sure(), v.down.Sure()),
		Present: v.silence(now) == nil, Quiet: v.IsQuiet(now), Excused: v.quarantined || !c.hasMemory(v), Shift: v.last.GetShift(),
	}
}

func (c *Conductor) hasMemory(v *volunteer) bool {
	return placement.Peer{Contributes: true, MemoryBytes: float64(v.hello.GetStageMemoryBytes())}.Serves(c.work())
}

// courseOf is nil in a run that only averages.
func (c *Conductor) courseOf(v *volunteer) *pb.Course {
	if c.dealer == nil {
		return nil
	}
	return c.dealer.Course(v.id)
}

// isPiping reports whether the step's microbatches have begun, or may have under an earlier conductor.
func (s *stage) isPiping() bool {
	if s.dealer != nil && s.dealer.Step == s.step && s.dealer.HasBegun() {
		return true
	}
	return s.isPipelined() && s.step == s.inheritedStep && slices.ContainsFunc(s.seats, func(seat *seat) bool {
		return seat.hello == nil || (seat.last.Shift.GetAsked() && seat.last.Shift.Step == s.step)
	})
}
