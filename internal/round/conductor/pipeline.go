package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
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
		Present: v.silence(now) == nil, Quiet: v.isQuiet(now), Excused: v.benched || !c.hasMemory(v), Shift: v.last.GetShift(),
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

// awaitsReturn reports whether a peer fell silent or was cut off during the microbatches, and may yet be back within
// a hiccup of the round's start. A short round would be over before that.
func (s *stage) awaitsReturn(now time.Time, seat *seat) bool {
	// A cut is known to be over only when all its lanes have been dialled again.
	const hiccupAndRedial, hiccupAndLanes = 3500 * time.Millisecond, 5500 * time.Millisecond
	reason, age := seat.drop.GetReason(), now.Sub(s.startedAt)
	soon := (reason == pb.Drop_REASON_SILENT && age < hiccupAndRedial) || (reason == pb.Drop_REASON_CUT_OFF && age < min(hiccupAndLanes, s.deadline))
	return s.isPipelined() && soon &&
		!slices.ContainsFunc(s.last.GetDropped(), func(d *pb.Drop) bool { return d.Id == seat.id && d.Reason == reason })
}

// addPipeline tells the planner what the microbatches cost. Speeds are relative to the mean of those timed.
func (s *Survey) addPipeline(settings *pb.Pipeline, present []*volunteer, begun bool) {
	var sumS, timed float64
	for i, v := range present {
		peer := &s.swarm.Peers[i]
		if peer.MemoryBytes = float64(v.hello.GetStageMemoryBytes()); settings.GetMicrobatches() == 0 {
			continue
		}
		// A weight of 0 may only mean that the last step had no microbatch for it.
		peer.Contributes = !v.last.GetShift().GetIdle()
		if computeS := v.last.GetShift().GetComputeS(); pipeline.IsPositive(computeS) {
			peer.Compute, sumS, timed = 1/float64(computeS), sumS+float64(computeS), timed+1
		}
	}
	if s.random = settings.GetRandomPlacement() && !begun; settings.GetRandomPlacement() {
		return // later replans see only the averaging, and so leave the stages as chance made them
	}
	s.work.Microbatches, s.work.ActivationBytes, s.work.ComputeS = int(settings.GetMicrobatches()), float64(settings.GetActivationBytes()), 1
	if timed > 0 {
		s.work.ComputeS = sumS / timed
	}
	for i := range s.swarm.Peers {
		s.swarm.Peers[i].Compute *= s.work.ComputeS
	}
}

// search returns the survey's plan, and notes the neighbours that it matches.
func (s *Survey) search() (placement.Plan, error) {
	if s.random {
		return placement.Random(s.swarm, s.work, 1)
	}
	plan, err := placement.Replan(s.previous, s.swarm, s.work, 1)
	if err != nil || s.work.Microbatches == 0 {
		return plan, err
	}
	prediction, err := placement.Predict(plan, s.swarm, s.work)
	for _, stage := range prediction.Stages {
		s.matched = append(s.matched, stage.Neighbours...)
	}
	s.prediction = prediction
	return plan, err
}

func (c *Conductor) notePrediction(survey *Survey) {
	if c.matched = survey.matched; survey.prediction.StepS > 0 && (survey.trial || c.hasBegun()) {
		c.log.Info("surveyed", "peers", len(survey.swarm.Peers), "moves", len(survey.placed.Moved(survey.previous)),
			"predicted_step", seconds(survey.prediction.StepS), "of_it_averaging", seconds(survey.prediction.AveragingS), "bottleneck", survey.prediction.Bottleneck)
	}
}
