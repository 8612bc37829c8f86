package conductor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
	"github.com/commonweal/swarmweave/internal/placement"
)

// piping is the conductor's part in a run with microbatches.
type piping struct {
	dealer *dealer.Dealer // of the open step
	// inheritedStep is the one step whose microbatches an earlier conductor may have dealt, or 0. It knew no plan after inheritedPlan.
	inheritedStep  uint64
	inheritedPlan  uint64
	watchedAt      time.Time
	workersChanged bool // since the last survey, a peer has gone off work or is back
	// These are of the latest survey.
	matched [][2]uint64
	leadsS  map[uint64]float64
}

func (c *Conductor) isPipelined() bool { return c.settings.Pipeline.GetMicrobatches() > 0 }

// pipelineStep is the open step of every stage, since a pipeline's receipts are stored together.
func (c *Conductor) pipelineStep() uint64 { return c.stages[0].step }

func (c *Conductor) inheritPipeline() {
	if len(c.plans) > 0 {
		c.inheritedStep, c.inheritedPlan = c.pipelineStep(), c.newestPlan().Version
	}
}

// runPipeline shows the dealer the swarm, and sends the courses that have changed.
func (c *Conductor) runPipeline(now time.Time) {
	step := c.pipelineStep()
	plan := c.stages[0].planFor(step)
	if !c.isPipelined() || plan == nil || slices.ContainsFunc(c.stages, func(s *stage) bool { return s.recovering }) {
		return
	}
	c.endStepForRollback(now)
	if c.dealer == nil || c.dealer.Plan != plan.Version || c.dealer.Step != step {
		config := dealer.Config{Pipeline: c.settings.Pipeline, Plan: plan.Version, Step: step, Deadline: controls.Deadline(c.settings, plan), Previous: c.dealer, Matched: c.matched}
		config.Inherited = step == c.inheritedStep && plan.Version <= c.inheritedPlan
		c.dealer = dealer.New(config)
	}
	wasRunning := c.dealer.IsRunning()
	stages := make([][]dealer.Peer, len(c.stages))
	for i, s := range c.stages {
		if s.round.IsTimed() || s.decided {
			c.dealer.Close(i)
		}
		for _, seat := range s.seats {
			peer := c.describe(now, seat.volunteer)
			peer.Away, seat.stint.wasAway = seat.isAway(), seat.stint.wasAway || (wasRunning && !peer.Present)
			peer.Idled = seat.restsUnder(plan)
			stages[i] = append(stages[i], peer)
		}
		s.excuseStrays(stages[i])
	}
	for _, id := range c.dealer.Tick(now, stages, !controls.Halts(plan) && (c.proposal == nil || c.proposal.FirstStep > step)) {
		if v := c.volunteers[id]; v != nil && v.hello != nil {
			c.order(v, now, &pb.Order{})
		}
	}
	for _, s := range c.stages {
		s.clearShowings(now)
	}
	if wasRunning && !c.dealer.IsRunning() {
		took, dealt, lost := c.dealer.Account(now)
		c.log.Info("microbatches are over", "step", step, "plan", plan.Version, "took", took, "dealt", dealt, "lost", lost)
	}
}

// endStepForRollback keeps a rollback from waiting for the other stages' rounds. Its holders might return meanwhile.
func (c *Conductor) endStepForRollback(now time.Time) {
	lost := slices.IndexFunc(c.stages, func(s *stage) bool { return s.rollsBack })
	for _, s := range c.stages {
		if lost >= 0 && !s.decided {
			s.endForRollback(func() {
				s.abort(now, fmt.Sprintf("stage %d of the pipeline has lost steps, so every stage rolls back", lost))
			})
		}
	}
}

func (c *Conductor) describe(now time.Time, v *volunteer) dealer.Peer {
	return dealer.Peer{
		ID: v.id, Life: v.last.GetLife(), Address: v.address(), Site: v.site, Link: min(c.estimator.Up(v.id).Likely, c.estimator.Down(v.id).Likely),
		Present: v.silence(now) == nil, Quiet: v.IsQuiet(now), Excused: v.quarantined || !c.hasMemory(v), LeadS: c.leadsS[v.id], Shift: v.last.GetShift(),
		Follows: v.last != nil && v.last.Epoch == c.epoch,
	}
}

// excuseStrays keeps microbatches from the replicas that are on probation, unless nobody else could do them.
// Those with the least of it left then work.
func (s *stage) excuseStrays(peers []dealer.Peer) {
	defer func() {
		for i, seat := range s.seats {
			if seat.probation > 0 && peers[i].Excused {
				seat.excusedIn = s.step
			} else {
				seat.engagedIn = s.step
			}
		}
	}()
	least := math.MaxInt
	for i, seat := range s.seats {
		if seat.isMember() && peers[i].Present && peers[i].TakesMicrobatches() {
			least = min(least, seat.probation)
		}
	}
	for i, seat := range s.seats {
		peers[i].Excused = peers[i].Excused || seat.probation > least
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
	course := c.dealer.Course(v.id)
	if course != nil && v.seat != nil && v.seat.stage.isAt(course.Plan, course.Step) {
		course.Cleared, course.Sketched = v.seat.cleared, v.seat.stage.last.GetSketched()
		course.MostForward, course.MostBackward = guard.MostSizes(guard.Of(v.seat.stage.receivers(true).last), guard.Of(v.seat.stage.receivers(false).last))
	}
	return course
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

// resultNorm is the norm of the result that a pipeline's stage commits: the median of what its holders have measured.
func (s *stage) resultNorm() float64 {
	var squares []float64
	for _, seat := range s.seats {
		if holds, _ := seat.Confirms(); holds && seat.progress.GetNorms().GetResultSquares() < math.Inf(1) {
			squares = append(squares, max(0, seat.progress.GetNorms().GetResultSquares()))
		}
	}
	if !s.isPipelined() || len(squares) == 0 {
		return 0
	}
	slices.Sort(squares)
	return math.Sqrt(squares[len(squares)/2])
}
