package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Haste is an averaging story in which trainers compute for longer than the deadline while the faults last, but for one.
// That one hands in at once.
const Haste Story = "haste"

const hasteDeadlines = 24 // for which the faults last

var hastes = []fault{
	{"@ hands in a weight of 0 at once", func(_ *world, m *machine, until time.Duration) { m.habits.weightlessUntil = until }},
	{"@ hands in a norm that overflows at once", func(_ *world, m *machine, until time.Duration) {
		m.habits.absurdity, m.habits.absurdUntil = overflow, until
	}},
	{"@ hands in a weight at once", func(w *world, _ *machine, _ time.Duration) {
		for _, m := range w.machines {
			if m.peer != nil {
				m.peer.member.MeetTrainer() // a peer has no vote until a trainer has used it
			}
		}
	}},
}

func (w *world) brewHaste() {
	computing, kind := w.deadline()*5/4+w.upTo(2*w.deadline()), pick(w.dice, hastes...)
	w.after(warmUp, func() { w.hasten(pick(w.dice, w.machines...), kind, computing) })
	if w.chance(0.5) { // whoever is held by then must not wait for them for good
		w.after(w.calmAt/2, func() { w.strike(fault{"the trainers hang, but for that of @", hangOthers}, w.calmAt/3) })
	}
}

// hasten has all but one machine compute for some time, until shortly before the faults end.
func (w *world) hasten(hasty *machine, kind fault, computing time.Duration) {
	w.strikeOne(hasty, kind, w.calmAt)
	for _, m := range w.machines {
		if usual := m.habits.slowness; m != hasty {
			m.habits.slowness = computing
			w.after(w.calmAt-w.now-computing, func() { m.habits.slowness = usual })
		}
	}
}

func hangOthers(w *world, spared *machine, until time.Duration) {
	for _, m := range w.machines {
		if m != spared {
			hang(w, m, until)
		}
	}
}

type heldKey struct{ epoch, plan, step, id uint64 }

// checkHold goes by the ledger. Each abort for which a key handed in, and gave no weight, may double its hold once.
// So may one for too few voters, if it handed in. Its weight may be held only after such a one, or one that dropped it.
func (j *judge) checkHold(t *term, p *peer, key stepKey) {
	s := j.schedules[[2]uint64{t.epoch, uint64(key.stage)}]
	i := slices.IndexFunc(s.GetSeats(), func(seat *pb.Seat) bool { return seat.Id == p.id && seat.Hold != nil && !seat.Hold.Lifted })
	if i < 0 || s.Step != key.step {
		return
	}
	aborts, wasDropped := 0, false
	for _, r := range j.w.ledger.receipts[key.stage] {
		isDropped := len(j.offersOf(p.id, r)) > 0 && (fellShort(r) || r.DropOf(p.id) != nil)
		isEmpty := slices.ContainsFunc(j.offersOf(p.id, r), func(o offer) bool { return o.Weight == 0 })
		if r.Aborted != "" && (isDropped || isEmpty) {
			aborts, wasDropped = aborts+1, wasDropped || isDropped
		}
	}
	if aborts == 0 || (s.Seats[i].Hold.AnyWeight && !wasDropped) {
		j.violate(deadlines, "%s is held in step %d, though it has had no step aborted in that way", p.name, key.step)
	}
	held := heldKey{t.epoch, s.Plan, s.Step, p.id}
	j.heldAt[held] = cmp.Or(j.heldAt[held], j.w.now)
	took := span{j.heldAt[held], j.w.now}.outside(slices.Concat(j.leaderless, j.outages))
	if took > j.w.deadline()<<min(aborts, 10)+oneTick {
		j.violate(deadlines, "%s has been held in step %d for %v, after %d aborts", p.name, key.step, took, aborts)
	}
}
