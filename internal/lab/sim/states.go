package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// States is the archive's story with all that can befall checkpoints drawn by chance: stages of one to three or more,
// mishaps, a machine that is always wrong, a forger, lost disks, rewinds, and an archive that computes, only stores,
// dies, returns to audit, or is absent.
const States Story = "states"

// chooseIntervals has checkpoints come often, as most stories have a few dozen steps. A long one may have the product's interval.
func (w *world) chooseIntervals(seed uint64) {
	own := dice{rand.New(rand.NewPCG(seed, 42))}
	w.interval = pick[uint64](own, 3, 4, 4, 6, 8)
	w.settleAfter = w.interval * pick[uint64](own, 2, 3, 6)
	if w.isLong && own.chance(0.5) {
		w.interval, w.settleAfter = 16, 96
	}
	w.say("world", "a checkpoint is due every %d steps, and a lone machine's is settled after %d", w.interval, w.settleAfter)
}

// chooseCrews returns the number of volunteers.
func (w *world) chooseCrews() int {
	stages := int(w.settings.Stages)
	return stages*pick(w.dice, 1, 1, 2, 2, 3, 3, 5-stages/2) + w.IntN(stages)
}

func (w *world) brewStates(seed uint64) {
	own := dice{rand.New(rand.NewPCG(seed, 133))}
	if own.chance(0.7) {
		w.brewArchive(own.chance(0.6))
		w.brewAbsence(own)
	}
	if own.chance(0.3) {
		w.brewWipeOuts()
	}
	// A forger's false verdict on a replica's error would be two faults of two.
	switch own.IntN(4) {
	case 0:
		w.brewMishaps(seed, 0)
		w.brewLies(seed)
	case 1:
		w.brewMishaps(seed, 0)
		w.brewFaulty(own)
	default:
		w.brewMishaps(seed, 5)
	}
	for range pick(own, 0, 0, 1, 2) {
		w.rewindsAt = append(w.rewindsAt, w.calmAt/3+own.upTo(w.calmAt/2))
	}
	slices.Sort(w.rewindsAt)
	for range own.IntN(4) {
		kind, lasts := pick(own, election, election, zombie, stall, pick(own, allFaults...)), own.upTo(pick(own, time.Second, 8*time.Second))
		w.after(own.upTo(w.calmAt*3/4), func() {
			w.ambushes[writingCheckpoint] = append(w.ambushes[writingCheckpoint], func() { w.strike(kind, lasts) })
		})
	}
	if own.chance(0.15) {
		w.after(own.upTo(w.calmAt*3/4), func() { w.strike(hitchFaults[0], own.upTo(2*w.deadline())) })
	}
}

// brewAbsence has some archives die for good, and some stay away for long.
func (w *world) brewAbsence(own dice) {
	isForGood, isAway := own.chance(0.3), own.chance(0.5)
	if !isAway {
		return
	}
	w.after(own.upTo(w.calmAt/2), func() {
		w.strikeOne(w.archive, fault{"@ dies", func(w *world, m *machine, until time.Duration) {
			m.stop()
			m.gone, w.isArchiveLost = true, isForGood
			if !isForGood {
				w.after(until-w.now, func() {
					m.gone = false
					m.boot()
				})
			}
		}}, w.calmAt/4+own.upTo(w.calmAt))
	})
}

// volunteers lists the machines other than the archive.
func (w *world) volunteers() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == w.archive })
}
