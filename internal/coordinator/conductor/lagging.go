package conductor

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Without microbatches, a stage can fall far behind. A plan begins beyond the foremost, so it might never get to one that
// gives it peers. Newcomers therefore get interim seats. Others cannot, as no peer goes back to an earlier step.

// unopened is the first step that the stage will not have opened by the time that a plan is stored: see awaitsPlan.
func (s *stage) unopened() uint64 {
	if s.decided {
		return s.step + 2
	}
	return s.step + 1
}

// awaitsPlan reports whether the plan that is being stored may change the seats of the open step, or of the next.
func (s *stage) awaitsPlan() bool {
	if s.proposal == nil {
		return false
	}
	next := func(plan *pb.Plan) (ids []uint64) {
		for _, seat := range plan.GetInterim() {
			if int(seat.Stage) == s.index && seat.Covers(s.step+1) {
				ids = append(ids, seat.Peer)
			}
		}
		return ids
	}
	return s.step >= s.proposal.FirstStep || !slices.Equal(next(s.newestPlan()), next(s.proposal))
}

const severalStages = -1

// pastStages says where the plans that any stage still needs put each of their peers.
func (c *Conductor) pastStages() map[uint64]int {
	stages := map[uint64]int{}
	note := func(id uint64, stage int) {
		if was, known := stages[id]; known && was != stage {
			stage = severalStages
		}
		stages[id] = stage
	}
	for _, plan := range c.plans[max(0, c.inForce(c.hindmost())):] {
		for id, stage := range plan.StagesByPeer() {
			note(id, stage)
		}
	}
	for _, seat := range c.newestPlan().GetInterim() {
		note(seat.Peer, int(seat.Stage))
	}
	return stages
}

func (c *Conductor) hindmost() uint64 {
	step := c.stages[0].step
	for _, s := range c.stages {
		step = min(step, s.step)
	}
	return step
}

// maySitIn reports whether a volunteer could have an interim seat in the stage: it is in no other at any step to come.
func (s *stage) maySitIn(v *volunteer, pastStages map[uint64]int) bool {
	was, hasPast := pastStages[v.id]
	return (!hasPast || was == s.index) && v.last.GetStep() <= s.unopened()
}

// interimSeats are a new plan's: those that are not over, and one for each newcomer that it would keep waiting.
func (c *Conductor) interimSeats(plan *pb.Plan) (seats []*pb.Plan_Interim) {
	placed := plan.StagesByPeer()
	for _, seat := range c.newestPlan().GetInterim() {
		s, kept := c.stages[seat.Stage], proto.CloneOf(seat)
		if _, stays := placed[seat.Peer]; !stays {
			kept.ToStep = min(kept.ToStep, s.unopened())
		}
		if s.step < kept.ToStep && seat.FromStep < seat.ToStep { // one plan says that a seat is taken back
			seats = append(seats, kept)
		}
	}
	isFar := func(s *stage) bool { return placement.IsFarBehind(s.step, plan.FirstStep) }
	if !slices.ContainsFunc(c.stages, isFar) {
		return seats
	}
	pastStages := c.pastStages()
	for _, s := range c.stages {
		sizes := s.groupSizes(seats)
		for group, peers := range plan.Stages[s.index].Groups {
			for _, id := range peers.Peers {
				if _, wasPlaced := c.stageByID[id]; wasPlaced || !isFar(s) || c.volunteers[id] == nil || !s.maySitIn(c.volunteers[id], pastStages) {
					continue
				}
				seat := &pb.Plan_Interim{Peer: id, Stage: uint32(s.index), Group: uint32(group), FromStep: s.unopened(), ToStep: plan.FirstStep}
				for sizes[seat.Group] >= max(1, int(c.settings.GroupMax)) {
					seat.Group++
				}
				sizes[seat.Group]++
				seats = append(seats, seat)
			}
		}
	}
	return seats
}

// groupSizes are those of the stage's plan in force, with its interim seats.
func (s *stage) groupSizes(interim []*pb.Plan_Interim) map[uint32]int {
	sizes := map[uint32]int{}
	if i := s.inForce(s.step); i >= 0 {
		for group, peers := range s.plans[i].Stages[s.index].Groups {
			sizes[uint32(group)] = len(peers.Peers)
		}
	}
	for _, seat := range interim {
		if int(seat.Stage) == s.index && seat.ToStep > s.unopened() {
			sizes[seat.Group]++
		}
	}
	return sizes
}

// isFarFromSeating reports whether a volunteer, which the newest plan has in the stage, would wait long for its seat there.
func (s *stage) isFarFromSeating(v *volunteer) bool {
	isOwn := func(seat *pb.Plan_Interim) bool { return seat.Peer == v.id && seat.ToStep > s.step }
	if s.seatOf[v.id] != nil || slices.ContainsFunc(s.newestPlan().Interim, isOwn) {
		return false
	}
	holds := func(group *pb.Plan_Group) bool { return slices.Contains(group.Peers, v.id) }
	return !slices.ContainsFunc(s.plans[s.inForce(s.step)+1:], func(plan *pb.Plan) bool {
		return !placement.IsFarBehind(s.step, plan.FirstStep) && slices.ContainsFunc(plan.Stages[s.index].Groups, holds)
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
	pastStages := c.pastStages()
	for i, v := range present {
		peer := &survey.swarm.Peers[i]
		peer.Dispensable = v.last.GetStanding() == nil || c.archives.CanTake(now)
		stage, isPlaced := c.stageByID[v.id]
		if isPlaced && (v.seat != nil || c.skipsTo[stage] > c.stages[stage].step || !c.stages[stage].isFarFromSeating(v)) {
			continue
		}
		for _, s := range c.stages {
			if isPlaced || !s.maySitIn(v, pastStages) {
				peer.Beyond = append(peer.Beyond, s.index)
			}
		}
		if isPlaced {
			survey.start = survey.start.Without(v.id)
		}
	}
}

// skipToPlan is the last resort of a stage that no newcomer comes to, and that has nobody at work with any weight, or its
// state with one peer only. It aborts its steps up to the plan that moves others there, while they can still get that state.
func (s *stage) skipToPlan(now time.Time) {
	next := s.newestPlan()
	if s.plan == nil || s.step >= next.FirstStep || s.recovering || s.decided || s.started() || controls.Halts(next) {
		return
	}
	if s.skipsTo[s.index] <= s.step && !s.isPipelined() && !s.isSilent(now) && s.needsSkip(now) {
		s.skipsTo[s.index] = next.FirstStep
		for _, seat := range next.Interim {
			if int(seat.Stage) == s.index && seat.FromStep > s.step {
				s.skipsTo[s.index] = min(s.skipsTo[s.index], seat.FromStep)
			}
		}
	}
	if s.step < s.skipsTo[s.index] {
		s.abort(now, fmt.Sprintf("the stage lags and has at most one peer at work, so it skips to step %d, from which it has more", s.skipsTo[s.index]))
	}
}

func (s *stage) needsSkip(now time.Time) bool {
	var coming []*volunteer
	staying := 0
	for _, group := range s.newestPlan().Stages[s.index].Groups {
		for _, id := range group.Peers {
			if v := s.volunteers[id]; s.seatOf[id] == nil && v != nil && v.silence(now) == nil {
				coming = append(coming, v)
			} else if s.seatOf[id] != nil {
				staying++
			}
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
	return (staying <= 1 || !hasWeight) && hasState && len(coming) > 0 && !slices.ContainsFunc(coming, comesSoon)
}
