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

// A summons is one conductor's word that a peer has a part in a step.
type summons struct {
	stepKey
	epoch, plan, id uint64
}

// summonSeats notes whom a schedule has at work. It may put a woken peer back to rest, as a new conductor's can.
func (j *judge) summonSeats(s *pb.Schedule) {
	for _, seat := range s.Seats {
		if !seat.Guest {
			j.summon(s, seat.Id, seat.Drop.GetReason() != pb.Drop_REASON_RESTING)
		}
	}
}

// ordered notes an order that ends a peer's rest before its stage's round has begun. A later one lets it prepare for the next step.
func (j *judge) ordered(id uint64, order *pb.Order) {
	if order.Introduce || order.Rest != nil || !j.w.ledger.idles(id) {
		return
	}
	for stage := range j.w.settings.Stages {
		if s := j.schedules[[2]uint64{order.Epoch, uint64(stage)}]; s != nil && !j.hasHandIn(s) {
			j.summon(s, id, true)
		}
	}
}

// idles reports whether any plan idles a peer.
func (l *ledger) idles(id uint64) bool {
	return slices.ContainsFunc(l.plans, func(plan *pb.Plan) bool { return slices.Contains(plan.Idled, id) })
}

func (j *judge) hasHandIn(s *pb.Schedule) bool {
	return slices.ContainsFunc(s.Seats, func(seat *pb.Seat) bool { return !seat.Guest && len(j.offers[[2]uint64{seat.Id, s.Step}]) > 0 })
}

func (j *judge) summon(s *pb.Schedule, id uint64, hasPart bool) {
	if slices.Contains(j.w.ledger.planIn(s.Stage, s.Step).GetIdled(), id) {
		j.summoned[summons{stepKey{s.Stage, s.Step}, s.Epoch, s.Plan, id}] = hasPart
	}
}

// noteWoken settles which of the idled had a part in a step: those whom its conductor summoned, and those who handed in work.
// The receipt can add to them, but excuses none.
func (j *judge) noteWoken(r *pb.Receipt) {
	key := stepKey{r.Stage, r.Step}
	isWork := func(o offer) bool { return o.stage == r.Stage && o.Weight > 0 }
	for _, id := range j.w.ledger.planIn(r.Stage, r.Step).GetIdled() {
		if j.summoned[summons{key, r.Epoch, r.Plan, id}] || slices.ContainsFunc(j.offersOf(id, r), isWork) || names(r, id) {
			j.woken[key] = append(j.woken[key], id)
		}
	}
}

// rests goes by what a peer was ordered and did in a step, or until that is decided, by its last order.
func (w *world) rests(id uint64, stage uint32, step uint64) bool {
	if !slices.Contains(w.ledger.planIn(stage, step).GetIdled(), id) {
		return false
	}
	if w.ledger.receipt(int(stage), step) != nil {
		return !slices.Contains(w.judge.woken[stepKey{stage, step}], id)
	}
	p := w.running(id)
	return p == nil || p.core.Rests()
}

func (w *world) restsAnywhere(id, step uint64) bool {
	return w.rests(id, uint32(w.ledger.stageOf(id, step, 0)), step)
}

// awake lists the peers of a stage that do not rest in a step.
func (w *world) awake(stage uint32, step uint64) []uint64 {
	return slices.DeleteFunc(w.ledger.placed(int(stage), step), func(id uint64) bool { return w.rests(id, stage, step) })
}

// checkNamed holds that a receipt passes over none but the resting, and over those only if the stage has enough others.
func (j *judge) checkNamed(r *pb.Receipt) {
	awake, placed := j.w.awake(r.Stage, r.Step), len(j.w.ledger.placed(int(r.Stage), r.Step))
	for _, id := range awake {
		if !names(r, id) {
			j.violate(deadlines, "%s does not rest in step %d, and the receipt has no word of it", j.w.nameOf(id), r.Step)
		}
	}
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
