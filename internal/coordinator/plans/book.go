// Package plans keeps a run's plans while they matter: which is in force for a step, and from which step a new one can hold.
package plans

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A Book has every plan that is, or will be, in force for an undecided step.
type Book struct {
	lostUpTo uint64
	plans    []*pb.Plan
	stageOf  map[uint64]int // in the newest
	proposal *pb.Plan       // on its way into the ledger
}

// A Front is where a stage stands.
type Front struct {
	Stage   int
	Step    uint64   // the open one
	Unbegun uint64   // the first that a new plan can still change
	Plan    *pb.Plan // of the open step, or nil
	// IsStuck says that it gets to no later step without more peers.
	IsStuck bool
}

// Open takes the plans in order.
func Open(plans []*pb.Plan) *Book {
	b := &Book{plans: plans}
	b.stageOf = b.Newest().StagesByPeer()
	return b
}

// Newest need not be in force yet. It is nil before the first plan.
func (b *Book) Newest() *pb.Plan {
	if len(b.plans) == 0 {
		return nil
	}
	return b.plans[len(b.plans)-1]
}

// StageOf is where the newest plan puts a peer, or -1.
func (b *Book) StageOf(id uint64) int {
	if stage, isPlaced := b.stageOf[id]; isPlaced {
		return stage
	}
	return -1
}

// Peers counts those of the newest plan.
func (b *Book) Peers() int { return len(b.stageOf) }

// For returns the plan in force for a step of a stage, or nil. One that has begun sooner there has the controls of
// that step in the other stages.
func (b *Book) For(stage int, step uint64) *pb.Plan {
	for _, plan := range slices.Backward(b.plans) {
		if plan.FirstStep <= step {
			return b.lifted(plan)
		}
		if plan.FirstStepIn(stage) <= step {
			plan = pb.ShallowCopy(plan)
			plan.Controls = b.plans[b.inForce(step)].Controls
			return b.lifted(plan)
		}
	}
	return nil
}

// lifted is a plan without its pause or stop, if the run has been resumed since. A rollback uses up a halted step
// in its own stage alone, and the plan that resumes then begins beyond where the others stand.
// An edition that has begun meanwhile holds from the halt, as its checkpoint is there.
func (b *Book) lifted(plan *pb.Plan) *pb.Plan {
	resumes := func(later *pb.Plan) bool { return controls.Lacks(plan, later.Controls) && !controls.Halts(later) }
	resuming := slices.IndexFunc(b.plans, resumes)
	if !controls.Halts(plan) || resuming < 0 {
		return plan
	}
	plan = pb.ShallowCopy(plan)
	plan.Controls = pb.ShallowCopy(plan.Controls)
	plan.Controls.State, plan.Controls.Coming, plan.Controls.Edition = pb.Controls_STATE_RUNNING, nil, b.plans[resuming].Controls.Edition
	return plan
}

// inForce is the index of the newest plan that has begun in all stages by a step, or else 0.
func (b *Book) inForce(step uint64) int {
	i := len(b.plans) - 1
	for i > 0 && b.plans[i].FirstStep > step {
		i--
	}
	return max(0, i)
}

// Propose makes the next plan, which begins at a step that no stage has started, so that no round in flight is lost to it.
// Reached has the step that each known peer has reported.
func (b *Book) Propose(placed placement.Plan, settings *pb.Settings, wanted *pb.Controls, fronts []Front, reached map[uint64]uint64) *pb.Plan {
	assert.That(b.proposal == nil, "one plan is stored at a time")
	newest := b.Newest()
	plan := &pb.Plan{Version: newest.GetVersion() + 1, FirstStep: newest.GetFirstStep(), Controls: wanted, Idled: placed.Idled}
	for _, front := range fronts {
		plan.FirstStep = max(plan.FirstStep, front.Unbegun)
	}
	for _, groups := range placed.Stages {
		stage := &pb.Plan_Stage{}
		for _, peers := range groups {
			stage.Groups = append(stage.Groups, &pb.Plan_Group{Peers: peers})
		}
		plan.Stages = append(plan.Stages, stage)
	}
	plan.StageFirstSteps = b.stageFirstSteps(plan, fronts, reached)
	plan.Surplus = controls.Surplus(settings, newest, plan)
	b.proposal = plan
	return plan
}

// IsProposing reports whether a plan is being stored.
func (b *Book) IsProposing() bool { return b.proposal != nil }

// MayChange reports whether the plan that is being stored would hold for a step of a stage.
func (b *Book) MayChange(stage int, step uint64) bool {
	return b.IsProposing() && step >= b.proposal.FirstStepIn(stage)
}

// Adopt says that the ledger holds the proposed plan. It drops those that the hindmost stage has left behind,
// and returns the peers that had no place before.
func (b *Book) Adopt(hindmost uint64) (newcomers []uint64) {
	assert.That(b.proposal != nil, "a stored plan was proposed")
	stageOf := b.proposal.StagesByPeer()
	for id := range stageOf {
		if b.StageOf(id) < 0 {
			newcomers = append(newcomers, id)
		}
	}
	b.plans, b.proposal, b.stageOf = append(b.plans, b.proposal), nil, stageOf
	b.plans = b.plans[b.inForce(hindmost):]
	return newcomers
}

// PeersIn lists those whom a plan, which may be nil, puts in a stage.
func PeersIn(plan *pb.Plan, stage int) (ids []uint64) {
	if stage < len(plan.GetStages()) {
		for _, group := range plan.Stages[stage].Groups {
			ids = append(ids, group.Peers...)
		}
	}
	return ids
}

// Placement is a plan, which may be nil, in the planner's terms.
func Placement(plan *pb.Plan) placement.Plan {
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

// NoteLost takes the number of a plan that a peer had before a restore or a forced start.
func (b *Book) NoteLost(version uint64) { b.lostUpTo = max(b.lostUpTo, version) }

// IsOutnumbered reports whether a peer would refuse the newest plan as older than its own. That calls for another.
func (b *Book) IsOutnumbered() bool { return b.Newest().GetVersion() < b.lostUpTo }
