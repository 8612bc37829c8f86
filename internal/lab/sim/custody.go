package sim

import (
	"math/rand/v2"
	"time"
)

// Custody is the story of states with the events that leave a copy the last: a volunteer returns after all others are lost,
// the archive is full or paused for long, and most volunteers are told to stop at once.
const Custody Story = "custody"

// Disks are lost this long before it matters, so that no conductor may still count on them.
const lostAhead = noticeTakes + 2*time.Second

func (w *world) brewCustody(seed uint64) {
	own := dice{rand.New(rand.NewPCG(seed, 300))}
	at := w.calmAt/8 + own.upTo(w.calmAt/8)
	lasts := w.calmAt - at
	switch kind := own.IntN(5); {
	case kind < 2:
		w.after(at, func() { w.strikeOne(pick(own, w.volunteers()...), outlivesAll, lasts) })
	case kind == 2 && w.archive != nil:
		w.after(at, func() { w.strikeOne(w.archive, staysFull, lasts) })
	default:
		w.after(at, func() { w.strikeOne(w.machines[0], walkout, 2*lostAhead+own.upTo(lostAhead)) })
	}
}

var staysFull = fault{"the disk of @ is full", func(_ *world, m *machine, until time.Duration) { m.fullUntil = max(m.fullUntil, until) }}

var outlivesAll = fault{"@ is away, and returns when all other disks are lost", func(w *world, away *machine, until time.Duration) {
	away.stop()
	w.after(until-w.now, away.boot)
	w.after(until-w.now-lostAhead, func() {
		for _, m := range w.volunteers() {
			if m != away {
				m.wipe()
				w.after(w.upTo(lostAhead), m.boot)
			}
		}
	})
}}

var walkout = fault{"some volunteers lose their disks, and the others are told to stop as those return", func(w *world, _ *machine, until time.Duration) {
	if w.archive != nil {
		w.archive.struck = true
		pause(w, w.archive, until)
	}
	for _, m := range w.volunteers() {
		if m.isNeeded() {
			m.wipe()
			w.after(lostAhead-w.upTo(2*time.Second), m.boot)
			continue
		}
		w.after(lostAhead, func() {
			if m.peer != nil && !m.gone {
				m.struck, m.gone = true, true
				m.peer.leave()
			}
		})
	}
}}

// wipe leaves a machine stopped, with an empty disk.
func (m *machine) wipe() {
	m.stop()
	m.struck, m.files = true, nil
	m.enrol()
}
