package sim

import (
	"math/rand/v2"
	"time"
)

// Custody is the story of states with the events that leave a copy the last: a volunteer returns after all others are lost,
// the archive is full or paused for long, and most volunteers are told to stop at once.
const Custody Story = "custody"

func (w *world) brewCustody(seed uint64) {
	own := dice{rand.New(rand.NewPCG(seed, 300))}
	at := w.calmAt/5 + own.upTo(w.calmAt/4)
	lasts := (w.calmAt - at) * 9 / 10
	switch kind := own.IntN(3); {
	case kind == 0:
		w.after(at, func() { w.strikeOne(pick(own, w.volunteers()...), outlivesAll, lasts) })
	case kind == 1 && w.archive != nil:
		w.after(at, func() { w.strikeOne(w.archive, staysFull, lasts) })
	default:
		w.after(at, func() { w.strikeOne(w.machines[0], walkout, own.upTo(lasts)) })
	}
}

var staysFull = fault{"the disk of @ is full", func(_ *world, m *machine, until time.Duration) { m.fullUntil = max(m.fullUntil, until) }}

var outlivesAll = fault{"@ is away, and returns when all other disks are lost", func(w *world, away *machine, until time.Duration) {
	away.stop()
	w.after(until-w.now, func() {
		for _, m := range w.volunteers() {
			if m != away {
				m.wipe()
			}
			w.after(w.upTo(time.Second), m.boot)
		}
	})
}}

var walkout = fault{"all volunteers that may are told to stop, and the others lose their disks", func(w *world, _ *machine, until time.Duration) {
	if w.archive != nil {
		w.archive.struck = true
		pause(w, w.archive, until)
	}
	w.after((until-w.now)/2, func() {
		for _, m := range w.volunteers() {
			if m.isNeeded() {
				m.wipe()
				m.boot()
			} else if m.peer != nil && !m.gone {
				m.struck, m.gone = true, true
				m.peer.leave()
			}
		}
	})
}}

// wipe leaves a machine stopped, with an empty disk.
func (m *machine) wipe() {
	m.stop()
	m.struck, m.files = true, nil
	m.enrol()
}
