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
	interim            []trainer.Interim
}

type seat struct {
	stage, group int
	idled        bool
}

func (r *run) addPlan(e history.Event) error {
	if e.Placement == nil {
		return errors.New("it has no placement")
	}
	p := &plan{version: e.Placement.Version, firstStep: e.Placement.FirstStep, seats: map[string]seat{}, interim: e.Placement.Interim}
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
	} else if first := r.plans[i]; first.firstStep != p.firstStep || !maps.Equal(first.seats, p.seats) || !slices.Equal(first.interim, p.interim) {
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

// seatIn is a peer's seat at a step: by the plan in force, or else by the last word on an interim seat.
func (r *run) seatIn(step uint64, id string) (seat, bool) {
	inForce := r.planInForce(step)
	if at, placed := inForce.seats[id]; placed {
		return at, true
	}
	interim := r.interimAt(step)
	at, isSeated := interim[id]
	before := map[int]bool{} // the groups that have anybody, as their numbers leave no gaps
	for _, seats := range []map[string]seat{inForce.seats, interim} {
		for _, other := range seats {
			if other.stage == at.stage && other.group < at.group {
				before[other.group] = true
			}
		}
	}
	return seat{stage: at.stage, group: len(before)}, isSeated
}

func (r *run) interimAt(step uint64) map[string]seat {
	seats, inForce := map[string]seat{}, r.planInForce(step)
	for _, p := range r.plans {
		for _, given := range p.interim {
			if _, placed := inForce.seats[given.ID]; placed || step < given.FromStep {
				continue
			}
			if delete(seats, given.ID); step < given.ToStep {
				seats[given.ID] = seat{stage: given.Stage, group: given.Group}
			}
		}
	}
	return seats
}

// checkInterim lets a plan give a seat only in the stage in which it places the peer, and only until it begins. Later ones may cut it short.
func (r *run) checkInterim() {
	ends := map[trainer.Interim]uint64{}
	for i, p := range r.plans {
		for _, given := range p.interim {
			end := given.ToStep
			given.ToStep = 0
			at, placed := p.seats[given.ID]
			mayGive := placed && at.stage == given.Stage && end <= p.firstStep
			mayBeOlder := i == 0 || r.plans[i-1].version+1 < p.version
			if was, known := ends[given]; !mayGive && ((known && end > was) || (!known && !mayBeOlder)) {
				r.violate(MixedPlans, "plan %d gives %s an interim seat in stage %d until step %d, which its placement does not bear out", p.version, given.ID, given.Stage, end)
			}
			ends[given] = end
		}
	}
}

func (r *run) checkPlans() {
	r.checkInterim()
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
	p := r.planInForce(r.step)
	if r.receipt.Plan != p.version || p.version == 0 {
		r.violate(MixedPlans, "the receipt is of plan %d, but the ledger has plan %d in force", r.receipt.Plan, p.version)
		return
	}
	for _, m := range r.receipt.Members {
		if at, placed := r.seatIn(r.step, m.ID); !placed || at.stage != r.stage || at.group != m.Group {
			r.violate(MixedPlans, "%s is counted in group %d, where plan %d does not put it", m.Name, m.Group, p.version)
		}
	}
	for id, at := range r.interimAt(r.step) {
		if at.stage == r.stage && !slices.ContainsFunc(r.receipt.Members, func(m trainer.Member) bool { return m.ID == id }) &&
			!slices.ContainsFunc(r.receipt.Dropped, func(d trainer.Drop) bool { return d.ID == id }) && r.receipt.Aborted == "" {
			r.violate(MixedPlans, "the receipt does not know of the interim seat of %s", id)
		}
	}
	for _, s := range slices.Concat(r.receipt.FirstSlices, r.receipt.Slices) {
		at, placed := r.seatIn(r.step, s.Owner)
		if guest := slices.ContainsFunc(r.receipt.Guests, func(g trainer.Guest) bool { return g.ID == s.Owner }); guest == (placed && at.stage == r.stage) {
			r.violate(MixedPlans, "%s owns a slice, and must be either in this stage of plan %d or named as a guest", r.ownerName(s), p.version)
		}
	}
}
