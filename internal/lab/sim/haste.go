package sim

import (
	"time"
)

// Haste is an averaging story in which trainers compute for longer than the deadline while the faults last, but for one.
// That one hands in at once, and gives the steps no weight.
const Haste Story = "haste"

const hasteDeadlines = 24 // for which the faults last

var hastes = []fault{
	{"@ hands in a weight of 0 at once", func(_ *world, m *machine, until time.Duration) { m.habits.weightlessUntil = until }},
	{"@ hands in a norm that overflows at once", func(_ *world, m *machine, until time.Duration) {
		m.habits.absurdity, m.habits.absurdUntil = overflow, until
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

// isHeld reports whether the peer keeps a call's hand-in back. A trainer that is told so only asks again.
func (t *trainer) isHeld(c *call) bool {
	weight := 1.0
	if t.peer.w.now < t.peer.habits.weightlessUntil {
		weight = 0
	}
	_, held := t.peer.member.Held(c.step, weight)
	return held
}
