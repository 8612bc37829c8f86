package check

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/trainer"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// Promise 4: a step runs under one plan, the one in force, and no peer goes back to an older one.

type plan struct {
	version, firstStep uint64
	seats              map[string]seat // by ID
	stageFirstSteps    []uint64
}

type seat struct {
	stage, group int
	idled        bool
}

func (r *run) addPlan(e history.Event) error {
	if e.Placement == nil {
		return errors.New("it has no placement")
	}
	p := &plan{version: e.Placement.Version, firstStep: e.Placement.FirstStep, seats: map[string]seat{}, stageFirstSteps: e.Placement.StageFirstSteps}
	for stage, groups := range e.Placement.Stages {
		for group, ids := range groups {
			for _, id := range ids {
				if _, twice := p.seats[id]; twice {
					r.violate(MixedPlans, "plan %d of %s places %s twice", p.version, e.Name, id)
				}
				p.seats[id] = seat{stage, group, slices.Contains(e.Placement.Idled, id)}
			}
		}
	}
	i, known := slices.BinarySearchFunc(r.plans, p, func(a, b *plan) int { return cmp.Compare(a.version, b.version) })
	if !known {
		r.plans = slices.Insert(r.plans, i, p)
	} else if first := r.plans[i]; first.firstStep != p.firstStep || !maps.Equal(first.seats, p.seats) || !slices.Equal(first.stageFirstSteps, p.stageFirstSteps) {
		r.violate(MixedPlans, "%s holds another plan %d than the other coordinators", e.Name, p.version)
	}
	return nil
}

// planInForce is the newest plan whose first step has come, or else an empty one of version 0.
func (r *run) planInForce(step uint64) *plan {
	for _, p := range slices.Backward(r.plans) {
		if p.firstStep <= step {
			return p
		}
	}
	return &plan{}
}

// planIn is the same for one stage, in which a plan may begin sooner.
func (r *run) planIn(stage int, step uint64) *plan {
	for _, p := range slices.Backward(r.plans) {
		if p.firstStep <= step || (stage < len(p.stageFirstSteps) && p.stageFirstSteps[stage] <= step) {
			return p
		}
	}
	return &plan{}
}

// seatIn is a peer's seat at a step, by the plan in force in its stage.
func (r *run) seatIn(step uint64, id string) (seat, bool) {
	for _, p := range r.plans {
		if at, placed := p.seats[id]; placed && r.planIn(at.stage, step) == p {
			return at, true
		}
	}
	return seat{}, false
}

func (r *run) checkPlans() {
	for i := 1; i < len(r.plans); i++ {
		if older, newer := r.plans[i-1], r.plans[i]; newer.firstStep < older.firstStep {
			r.violate(MixedPlans, "plan %d starts at step %d, before plan %d does", newer.version, newer.firstStep, older.version)
		}
	}
	newest := map[string]uint64{}
	for _, e := range r.handIns {
		if e.Plan != 0 && e.Plan < newest[e.ID] {
			r.violate(MixedPlans, "%s went back from plan %d to plan %d at step %d", e.Name, newest[e.ID], e.Plan, e.Step)
		}
		newest[e.ID] = max(newest[e.ID], e.Plan)
	}
}

func (r *run) planChanges() (changes PlanChanges) {
	for step, startS := range r.stepStartS {
		if step == 1 || r.planInForce(step) == r.planInForce(step-1) {
			continue
		}
		changes.Rounds++
		for _, f := range r.faults {
			for _, name := range f.hit {
				switch _, isPeer := r.peers[name]; {
				case isPeer && f.Do == scenario.Pause && f.holds(startS):
					changes.PeersPaused++
				case !isPeer && f.At == scenario.AtPlan && uint64(f.Round) == step-1 && f.fromS < startS:
					changes.CoordinatorsLost++
				}
			}
		}
	}
	return changes
}

func (r *round) checkPlacement() {
	p := r.planIn(r.stage, r.step)
	if r.receipt.Plan != p.version || p.version == 0 {
		r.violate(MixedPlans, "the receipt is of plan %d, but the ledger has plan %d in force", r.receipt.Plan, p.version)
		return
	}
	for _, m := range r.receipt.Members {
		if at, placed := p.seats[m.ID]; !placed || at.stage != r.stage || at.group != m.Group {
			r.violate(MixedPlans, "%s is counted in group %d, where plan %d does not put it", m.Name, m.Group, p.version)
		} else if first, _ := r.seatIn(r.step, m.ID); first != at {
			r.violate(MixedPlans, "%s has a seat in stage %d too", m.Name, first.stage)
		}
	}
	for _, s := range slices.Concat(r.receipt.FirstSlices, r.receipt.Slices) {
		at, placed := p.seats[s.Owner]
		if guest := slices.ContainsFunc(r.receipt.Guests, func(g trainer.Guest) bool { return g.ID == s.Owner }); guest == (placed && at.stage == r.stage) {
			r.violate(MixedPlans, "%s owns a slice, and must be either in this stage of plan %d or named as a guest", r.ownerName(s), p.version)
		}
	}
}
