package sim

import (
	"slices"
	"time"
)

// openRound lets the trainers hand in the next step.
func (w *world) openRound() {
	if w.isEnding {
		return
	}
	w.round, w.opening = w.round+1, false
	for stage := range w.ledger.receipts {
		w.round = max(w.round, w.ledger.openStep(stage)) // after a trainer that ran ahead
	}
	w.say("world", "round %d opens", w.round)
	w.planDeaths()
	w.judge.opened()
	for _, m := range w.machines {
		if p := m.peer; p != nil {
			p.soon(0, p.trainer.poll)
		}
	}
	w.watchRound()
}

// watchRound opens the next round a little after every stage that has a running peer has decided this one.
func (w *world) watchRound() {
	for stage := range w.ledger.receipts {
		step := w.ledger.openStep(stage)
		manned := slices.ContainsFunc(w.ledger.placed(stage, step), func(id uint64) bool { return w.running(id) != nil })
		if step <= w.round && manned && (!w.lags(stage) || step+mostLag <= w.round) {
			w.after(reportBusy, w.watchRound)
			return
		}
		w.opening = w.opening || step > w.round
	}
	if !w.opening {
		w.after(reportBusy, w.watchRound)
		return
	}
	if w.lag != nil && w.now < w.calmAt {
		w.after(0, w.openRound)
		return
	}
	w.after(200*time.Millisecond+w.upTo(time.Second), w.openRound)
}

// findOwner does what an organiser is told to when the whole run has only peers that cannot aggregate.
func (w *world) findOwner() {
	if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.mayOwn() && !m.gone && m != w.archive }) {
		w.recruit()
	}
}

// recruit adds a volunteer that can aggregate, once the faults are over.
func (w *world) recruit() {
	if w.now < max(w.calmAt, w.recruitedAt+5*time.Second) || len(w.machines) == fewMachines {
		return
	}
	w.enlist()
}

func (w *world) enlist() {
	m := w.newMachine()
	m.open, m.declared, m.newcomerIn, w.recruitedAt = true, nil, w.round+1, w.now
	m.boot()
}
