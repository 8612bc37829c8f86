package sim

import (
	"slices"
	"time"
)

// Exodus has the pipeline and the judge of Hangs, and other faults: twice, 40% of the peers go in mid-step while others join.
const Exodus Story = "exodus"

const exodusLasts = 70 * time.Second

var exodus = fault{"40% of the peers leave", func(w *world, _ *machine, _ time.Duration) {
	stageOf := w.ledger.planFor(w.ledger.openStep(0)).StagesByPeer()
	there := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.peer == nil || m.gone })
	w.Shuffle(len(there), func(i, j int) { there[i], there[j] = there[j], there[i] })
	// A stage may wait without end for a state that has left, so each keeps one peer that has it.
	stays := map[int]bool{}
	leaving := (2*len(there) + 4) / 5
	for _, m := range there {
		stage, placed := stageOf[m.id]
		at := m.peer.trainer.model.at
		switch hasState := placed && at != nil && int(at.Stage) == stage && at.Step+1 >= w.ledger.openStep(stage); {
		case hasState && !stays[stage]:
			stays[stage] = true
		case leaving > 0 && !m.isNeeded():
			leaving--
			leave(w, m, 0)
		}
	}
}}

// brewExodus has three peers set out just before each.
func (w *world) brewExodus() {
	w.calmAt = exodusLasts
	var inMidStep func()
	inMidStep = func() {
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.peer != nil && m.peer.station.HasStake() }) {
			w.strike(exodus, time.Second)
		} else if w.now < w.calmAt {
			w.after(w.upTo(200*time.Millisecond), inMidStep)
		}
	}
	for _, at := range []time.Duration{2 * warmUp, 2*warmUp + w.upTo(exodusLasts/2)} {
		for range 3 {
			w.after(at-w.upTo(3*time.Second), func() { w.strike(arrival, time.Second) })
		}
		w.after(at, inMidStep)
	}
	w.after(w.calmAt, w.calm)
}
