package sim

import (
	"slices"
	"time"
)

// Lagging is a training story without microbatches, in whose storm one stage falls far behind the others, and peers come and go.
const Lagging Story = "lagging"

// A lag holds back the trainers of one stage until the faults are over. The others go on until they are far ahead.
type lag struct {
	stage int
	by    time.Duration // each of its steps
}

const (
	laggingLasts = 60 * time.Second
	farBehindAt  = 15 * time.Second // about
	mostLag      = 30               // steps, which it must make up when the faults are over
)

func (w *world) lags(stage int) bool { return w.lag != nil && w.lag.stage == stage && w.now < w.calmAt }

func (w *world) brewLag() {
	w.lag.stage, w.lag.by = w.IntN(int(w.settings.Stages)), pick(w.dice, 2*time.Second, w.deadline()/2)
	late := func() time.Duration { return farBehindAt + w.upTo(laggingLasts-farBehindAt) }
	for range 1 + w.IntN(4) {
		kind := pick(w.dice, sleep, election, election, zombie, stall, changeOfMind, changeOfMind)
		at, lasts := pick(w.dice, writingPlan, storingPlan), w.upTo(pick(w.dice, time.Second, 8*time.Second))
		w.after(late(), func() {
			w.ambushes[at] = append(w.ambushes[at], func() { w.strike(kind, lasts) })
			w.strike(arrival, time.Second)
		})
	}
	for range w.IntN(3) {
		w.after(late(), func() {
			if ids := w.ledger.placed(w.lag.stage, w.ledger.openStep(w.lag.stage)); len(ids) > 1 {
				if p := w.running(pick(w.dice, ids...)); p != nil {
					w.strikeOne(p.machine, pick(w.dice, fault{"@ leaves", leave}, fault{"@ crashes", crash}), w.upTo(10*time.Second))
				}
			}
		})
	}
}

var changeOfMind = fault{"the last to join leaves", func(w *world, _ *machine, until time.Duration) {
	for _, m := range slices.Backward(w.machines) {
		if m.peer != nil {
			w.after(w.upTo(2*time.Second), func() { w.strikeOne(m, fault{"@ leaves", leave}, until-w.now+2*time.Second) })
			return
		}
	}
}}
