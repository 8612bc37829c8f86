package conductor

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Without microbatches, a stage can fall far behind. A plan begins beyond the foremost, so it might never get to one that
// gives it peers. A plan with newcomers for it therefore begins sooner there. One with other peers cannot, as no peer goes
// back to an earlier step.

// The ledger checks each stage in which a plan begins sooner, and takes only so many checks at once.
const mostSooner = 100

// awaitsPlan reports whether the plan that is being stored may change the seats of the open step.
func (s *stage) awaitsPlan() bool {
	return s.proposal != nil && s.step >= s.proposal.FirstStepIn(s.index)
}

const severalStages = -1

// whereabouts say, by the index of a plan, in which stage it and all later ones put each of their peers.
type whereabouts map[int]map[uint64]int

// maySitIn reports whether a peer could have a seat from the stage's next step on: it is in no other at any step to come.
func (s *stage) maySitIn(id uint64, known whereabouts) bool {
	from := max(0, s.inForce(s.step))
	if known[from] == nil {
		known[from] = map[uint64]int{}
		for _, plan := range s.plans[from:] {
			for id, stage := range plan.StagesByPeer() {
				if was, has := known[from][id]; has && was != stage {
					stage = severalStages
				}
				known[from][id] = stage
			}
		}
	}
	if stage, has := known[from][id]; has {
		return stage == s.index
	}
	v := s.volunteers[id]
	return v != nil && v.last.GetStep() <= s.firstUnbegun()
}

func (c *Conductor) hindmost() uint64 {
	step := c.stages[0].step
	for _, s := range c.stages {
		step = min(step, s.step)
	}
	return step
}

// stageFirstSteps are a new plan's, or nil if it would keep no newcomer waiting.
func (c *Conductor) stageFirstSteps(plan *pb.Plan) []uint64 {
	steps, sooner, known := slices.Repeat([]uint64{plan.FirstStep}, len(c.stages)), 0, whereabouts{}
	for _, s := range c.stages {
		if !placement.IsFarBehind(s.step, plan.FirstStep) || sooner == mostSooner {
			continue
		}
		ids, seated := s.peersIn(plan), s.peersIn(s.planFor(s.firstUnbegun()))
		isNew := func(id uint64) bool { return !slices.Contains(seated, id) }
		if slices.ContainsFunc(ids, isNew) && !slices.ContainsFunc(ids, func(id uint64) bool { return !s.maySitIn(id, known) }) {
			steps[s.index], sooner = s.firstUnbegun(), sooner+1
		}
	}
	if sooner == 0 {
		return nil
	}
	return steps
}

func (s *stage) peersIn(plan *pb.Plan) (ids []uint64) {
	if s.index < len(plan.GetStages()) {
		for _, group := range plan.Stages[s.index].Groups {
			ids = append(ids, group.Peers...)
		}
	}
	return ids
}

// isFarFromSeating reports whether a volunteer, which the newest plan has in the stage, would wait long for its seat there.
func (s *stage) isFarFromSeating(v *volunteer) bool {
	return !s.isSeated(v.id) && !slices.ContainsFunc(s.plans, func(plan *pb.Plan) bool {
		return plan.Version > s.plan.GetVersion() && !placement.IsFarBehind(s.step, plan.FirstStepIn(s.index)) && slices.Contains(s.peersIn(plan), v.id)
	})
}

// callLaggards has the peers that a plan moves here from far behind come between two rounds, and leave their steps there
// to those who stay.
func (s *stage) callLaggards() {
	for _, mover := range s.seats {
		if !mover.isElsewhere() || mover.hasMovedOn() || s.stageByID[mover.id] != s.index {
			continue
		}
		old := mover.seat.stage
		stays := func(seat *seat) bool {
			stage, isPlaced := s.stageByID[seat.id]
			return isPlaced && stage == old.index && seat.isHome() && seat.last.GetHasTrainer() && seat.absence(s.tickedAt) == nil
		}
		if placement.IsFarBehind(old.step, s.step) && !old.started() && slices.ContainsFunc(old.seats, stays) {
			mover.seat = mover
		}
	}
}

// noteLags tells the planner who could sit in which lagging stage. A peer that waits for one after all is placed anew.
func (c *Conductor) noteLags(now time.Time, survey *Survey, present []*volunteer) {
	if !placement.IsFarBehind(c.hindmost(), slices.Max(survey.swarm.Steps)) {
		return
	}
	known := whereabouts{}
	for i, v := range present {
		peer := &survey.swarm.Peers[i]
		peer.Dispensable = v.last.GetStanding() == nil || c.countsOnArchive(now)
		stage, isPlaced := c.stageByID[v.id]
		if isPlaced && (v.seat != nil || c.skipsTo[stage] > c.stages[stage].step || !c.stages[stage].isFarFromSeating(v)) {
			continue
		}
		for _, s := range c.stages {
			if isPlaced || !s.maySitIn(v.id, known) {
				peer.Beyond = append(peer.Beyond, s.index)
			}
		}
		if isPlaced {
			survey.start = survey.start.Without(v.id)
		}
	}
}

// An archive that is silent for less than this may only be restarting, with its machine.
const archiveAwaitedFor = 5 * time.Minute

// watchArchives notes when there last was an archive that could keep a stage's state.
func (c *Conductor) watchArchives(now time.Time) {
	hadOne := func(s *stage) bool { return s.lastBeforeTerm.GetDeposited() }
	if c.isArchived(now) || (c.archivedAt.IsZero() && slices.ContainsFunc(c.stages, hadOne)) {
		c.archivedAt = now
	}
}

func (c *Conductor) countsOnArchive(now time.Time) bool {
	return now.Sub(c.archivedAt) < archiveAwaitedFor
}

// skipToPlan is the last resort of a stage that no newcomer comes to, and that has nobody at work with any weight, or its
// state with one peer only. It aborts its steps up to the plan that moves others there, while they can still get that state.
func (s *stage) skipToPlan(now time.Time) {
	next := s.newestPlan()
	s.skipsTo[s.index] = min(s.skipsTo[s.index], next.FirstStepIn(s.index))
	if s.plan == nil || s.step >= next.FirstStepIn(s.index) || s.recovering || s.decided || s.started() || controls.Halts(next) {
		return
	}
	if s.skipsTo[s.index] <= s.step && !s.isPipelined() && !s.isSilent(now) && s.needsSkip(now) {
		s.skipsTo[s.index] = next.FirstStepIn(s.index)
	}
	if s.step < s.skipsTo[s.index] {
		s.abort(now, fmt.Sprintf("the stage lags and has at most one peer at work, so it skips to step %d, from which it has more", s.skipsTo[s.index]))
	}
}

func (s *stage) needsSkip(now time.Time) bool {
	var coming []*volunteer
	staying := 0
	for _, id := range s.peersIn(s.newestPlan()) {
		if v := s.volunteers[id]; s.isSeated(id) {
			staying++
		} else if v != nil && v.silence(now) == nil {
			coming = append(coming, v)
		}
	}
	atWork := func(seat *seat) bool { return seat.absence(now) == nil && !seat.sitsOut.offWork }
	if s.count(atWork) == 0 {
		return len(coming) > 0
	}
	// Trainers without a state have nothing to pass on, and would have to go through the skipped steps one by one.
	hasState := slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.last.GetStanding() != nil }) &&
		!slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.absence(now) == nil && seat.mayHaveTheOnlyWeights() })
	comesSoon := func(v *volunteer) bool { return !s.isFarFromSeating(v) }
	hasWeight := slices.ContainsFunc(s.seats, func(seat *seat) bool { return atWork(seat) && !seat.weightless })
	isExposed := staying == 0 || (staying == 1 && !s.countsOnArchive(now))
	return (isExposed || !hasWeight) && hasState && len(coming) > 0 && !slices.ContainsFunc(coming, comesSoon)
}
