package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Replicas that round differently, or get a step wrong.

// brewMishaps gives some stories a machine that rounds differently, and some storms trainers that get one step wrong.
// It has dice of its own, so that it leaves the seed's other faults as they are.
func (w *world) brewMishaps(seed uint64, most int) {
	own := dice{rand.New(rand.NewPCG(seed, 1))}
	if !w.hasState() {
		return
	}
	if own.chance(0.5) && !w.isOpaque { // nothing would tell it to replay
		pick(own, w.machines...).habits.roundsDifferently = true
	}
	if w.climate != stormy {
		return
	}
	for range own.IntN(most + 1) {
		m, isHidden := pick(own, w.machines...), own.chance(0.5)
		w.after(own.upTo(w.calmAt), func() { m.habits.slipsUntil, m.habits.errsUnseen = w.calmAt, isHidden })
	}
}

// brewFaulty has one machine get every update wrong, in the same way whenever it computes that again.
func (w *world) brewFaulty(d dice) {
	faulty, isHidden := pick(d, w.volunteers()...), d.chance(0.3)
	w.after(d.upTo(w.calmAt/2), func() {
		w.say("FAULT", "%s gets every update wrong (unseen by its sketch: %v), until %.3f", faulty.name, isHidden, w.calmAt.Seconds())
		faulty.habits.faultyUntil, faulty.habits.errsUnseen = w.calmAt, isHidden
	})
}

// stepModel is the optimizer's step, as this machine makes it. No two machines err alike, and no two slips are alike:
// those would be as good a majority as any.
func (p *peer) stepModel(m model, step uint64, average []byte) model {
	w, habits := p.w, &p.habits
	if average == nil {
		return m.after(step, nil)
	}
	var err uint8
	if w.now < habits.faultyUntil {
		err = faultyFlaws + uint8(p.index)
	}
	if w.now < habits.slipsUntil {
		w.say("FAULT", "%s gets step %d wrong (unseen by its sketch: %v)", p.name, step, habits.errsUnseen)
		w.tally.Mishaps++
		habits.slips++
		habits.slipsUntil, err = 0, uint8(w.tally.Mishaps)
	}
	if err != 0 && (habits.errsUnseen || w.isOpaque) {
		m.flaw = err
	} else if err != 0 {
		average = binary.LittleEndian.AppendUint64(slices.Clip(average), uint64(err))
	}
	if habits.roundsDifferently && m.rounded < 255 {
		m.rounded++
	}
	return m.after(step, average)
}

// A slip's flaw is its number. These are the others.
const (
	faultyFlaws = 100 // and the machine's index
	forgedFlaw  = 255
)

// Ties is a training story of two replicas, one of which gets every update wrong for much of the storm.
// Others may join, and the organiser may lose patience.
const Ties Story = "ties"
