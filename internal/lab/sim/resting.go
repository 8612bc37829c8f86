package sim

import (
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// idleByChance stands in for placement, which idles nobody where vectors are this small. It may idle a whole stage.
func (w *world) idleByChance(plan *pb.Plan) {
	plan.Idled = slices.DeleteFunc(slices.Sorted(maps.Keys(plan.StagesByPeer())), func(uint64) bool { return w.chance(0.5) })
}

func names(r *pb.Receipt, id uint64) bool {
	return slices.ContainsFunc(r.Members, func(m *pb.Receipt_Member) bool { return m.Id == id }) ||
		slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id == id && d.Reason != pb.Drop_REASON_RESTING })
}

// rests goes by a step's receipt, or until there is one, by what the peer has been told.
func (w *world) rests(id uint64, stage uint32, step uint64) bool {
	if !slices.Contains(w.ledger.planIn(stage, step).GetIdled(), id) {
		return false
	}
	if r := w.ledger.receipt(int(stage), step); r != nil {
		return !names(r, id)
	}
	p := w.running(id)
	return p == nil || p.rest != nil
}

func (w *world) restsAnywhere(id, step uint64) bool {
	return w.rests(id, uint32(w.ledger.stageOf(id, step, 0)), step)
}

// awake lists the peers of a stage that do not rest in a step.
func (w *world) awake(stage uint32, step uint64) []uint64 {
	return slices.DeleteFunc(w.ledger.placed(int(stage), step), func(id uint64) bool { return w.rests(id, stage, step) })
}

// checkNamed holds that a receipt passes over none but the idled, and over those only if the stage has enough others.
func (j *judge) checkNamed(r *pb.Receipt) {
	awake, placed := j.w.awake(r.Stage, r.Step), len(j.w.ledger.placed(int(r.Stage), r.Step))
	attendants := slices.DeleteFunc(slices.Clone(r.Dropped), func(d *pb.Drop) bool { return d.Reason != pb.Drop_REASON_RESTING })
	if len(r.Members)+len(r.Dropped)-len(attendants) != len(awake) || len(awake) < min(placed, copiesOnDisk) && r.Aborted == "" && j.hasRunningRester(r) {
		j.violate(deadlines, "of %d peers, the receipt counts %d and gives reasons for %d", placed, len(r.Members), len(r.Dropped))
	}
	j.w.tally.Rests += placed - len(awake)
	for _, m := range r.Members {
		if m.Weight > 0 && slices.Contains(j.w.ledger.planIn(r.Stage, r.Step).Idled, m.Id) {
			j.w.tally.Woken++
		}
	}
}

func (j *judge) hasRunningRester(r *pb.Receipt) bool {
	return r.Step > j.lastStormyRound && j.w.now > j.w.calmAt && slices.ContainsFunc(j.w.ledger.placed(int(r.Stage), r.Step), func(id uint64) bool {
		p := j.w.running(id)
		return p != nil && !p.leaving && j.w.rests(id, r.Stage, r.Step)
	})
}
