package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Scarcity is the story of states in which stages lose their trainers for good, amid steps, while others have some to spare.
// Its archive computes, only stores, or is absent.
const Scarcity Story = "scarcity"

const scarcityLasts = 40 * time.Second

// chooseScarcity returns the number of volunteers.
func (w *world) chooseScarcity() int {
	w.settings.Stages = max(2, w.settings.Stages)
	return 2*int(w.settings.Stages) + 1 + w.IntN(3)
}

func (w *world) brewScarcity(seed uint64) {
	own := dice{rand.New(rand.NewPCG(seed, 1020))}
	w.calmAt = scarcityLasts
	if own.chance(0.6) {
		w.brewArchive(own.chance(0.4))
	}
	for range 1 + own.IntN(2) {
		w.after(2*warmUp+own.upTo(scarcityLasts/2), func() {
			ambush := pick(own, handingIn, sendingResult, holdingResult, writingReceipt)
			w.ambushes[ambush] = append(w.ambushes[ambush], func() { w.strike(dearth, time.Second) })
		})
	}
	for range own.IntN(3) {
		w.after(2*warmUp+own.upTo(scarcityLasts/2), func() { w.strike(pick(own, election, stall, trainerFaults[1]), own.upTo(4*time.Second)) })
	}
	w.after(w.calmAt, w.calm)
	w.after(w.calmAt, w.makeUpDearth)
}

// makeUpDearth brings just as many volunteers as the whole run lacks.
func (w *world) makeUpDearth() {
	for range -w.spareMachines() {
		w.enlist()
	}
}

// dearth spares the peer of one replica that has the stage's state, and without microbatches its trainer: nothing would tell that from one that computes.
// It seldom takes more than the run can do without.
var dearth = fault{"the stage of @ runs short of trainers", func(w *world, m *machine, _ time.Duration) {
	stage, isPlaced := w.ledger.planFor(w.ledger.openStep(0)).StagesByPeer()[m.id]
	if !isPlaced {
		return
	}
	crew := w.crew(uint32(stage))
	hasState := func(p *peer) bool {
		at := p.trainer.model.at
		return p.isSound() && at != nil && int(at.Stage) == stage && at.Step+2 >= w.ledger.openStep(stage)
	}
	survivor := slices.IndexFunc(crew, hasState)
	if survivor < 0 {
		return
	}
	isRuthless := w.chance(0.15)
	mayLoseOne := func() bool { return isRuthless || w.spareMachines() > 0 }
	for i, p := range crew {
		if i != survivor && p.isSound() && mayLoseOne() {
			w.say("FAULT", "... and loses that of %s", p.name)
			if p.struck = true; p.isNeeded() || w.chance(0.4) {
				loseTrainer(w, p.machine, 0)
			} else {
				leave(w, p.machine, 0)
			}
		}
	}
	if p := crew[survivor]; w.isPipelined() && w.chance(0.3) && mayLoseOne() {
		w.say("FAULT", "... and its last, that of %s", p.name)
		p.struck = true
		loseTrainer(w, p.machine, 0)
	}
}}
