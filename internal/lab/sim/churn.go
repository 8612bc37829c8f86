package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Churn is a pipeline whose trainers all contribute. Its volunteers fail at the worst moments, but never most of a stage at once.
// No step may abort or lack a microbatch, and nobody else may be fenced.
const Churn Story = "churn"

const churnLasts = 45 * time.Second

var churnFaults = []fault{
	{"@ crashes", func(w *world, m *machine, until time.Duration) {
		m.stop()
		m.losePower()
		w.after(until-w.now, m.boot)
	}},
	{"@ leaves, and another comes", func(w *world, m *machine, until time.Duration) {
		if leave(w, m, until); m.gone {
			join(w, m, until)
		}
	}},
	sleep,
	{"@ is cut off from everybody", func(w *world, m *machine, until time.Duration) {
		for other := range w.cutUntil {
			w.cutUntil[m.index][other], w.cutUntil[other][m.index] = until, until
		}
	}},
	{"@ has its trainer hang", hang},
	{"@ has its trainer restarted", restartTrainer},
	{"@ hands in NaNs", alone(func(h *habits) *time.Duration { return &h.badUntil })},
	{"@ computes NaNs", alone(func(h *habits) *time.Duration { return &h.refusesUntil })},
	{"@ runs out of memory", alone(func(h *habits) *time.Duration { return &h.losesUntil })},
}

var slip = fault{"@ gets its next update wrong", func(_ *world, m *machine, until time.Duration) { m.habits.slipsUntil = until }}

// alone gives a habit to one trainer of a stage in a step. If two failed at one microbatch, they would pass for a bad sample.
func alone(habit func(*habits) *time.Duration) func(*world, *machine, time.Duration) {
	return func(w *world, m *machine, until time.Duration) {
		step := w.ledger.openStep(0)
		since := w.now
		if t := w.judge.tries[step]; t != nil {
			since = t.openedAt
		}
		fails := func(id uint64) bool {
			h := w.byID[id].habits
			return id != m.id && max(h.badUntil, h.refusesUntil, h.losesUntil) >= since
		}
		if !slices.ContainsFunc(w.ledger.placed(w.ledger.stageOf(m.id, step, 0), step), fails) {
			*habit(&m.habits) = until
		}
	}
}

// chooseChurn overrules what was chosen for a training story, and returns the number of peers.
func (w *world) chooseChurn(seed uint64) int {
	s := w.settings
	s.Stages, s.DeadlineMs, s.GroupMax, s.GroupMin = pick[uint32](w.dice, 2, 2, mostStages), 20_000, 64, 16
	s.Pipeline = &pb.Pipeline{
		Microbatches: pick[uint32](w.dice, 8, 20), ActivationBytes: uint32(20 * w.bulkValues()), Overlap: seed%2 == 0, Ring: seed%3 == 0,
	}
	w.climate, w.isLong, w.dealsLong = casualties, false, false
	return 4 * int(s.Stages)
}

// brewChurn has faults wait for the moments of a step. Some strike two at once, and some the leader too as it repairs.
func (w *world) brewChurn() {
	w.calmAt = warmUp + churnLasts
	for range 4 + w.IntN(12) {
		kind, lasts, victims := pick(w.dice, churnFaults...), w.upTo(pick(w.dice, 2*time.Second, 12*time.Second)), pick(w.dice, 1, 1, 2)
		at, hitsLeader := pick(w.dice, moments, moments, handingIn, sendingResult, holdingResult, writingReceipt, writingRepair), w.chance(0.2)
		strike := func() {
			for range victims {
				if m := pick(w.dice, w.machines...); w.canSpare(m) {
					w.strikeOne(m, kind, lasts)
				}
			}
			if hitsLeader {
				w.ambushes[writingRepair] = append(w.ambushes[writingRepair], func() { w.strike(election, time.Second) })
			}
		}
		w.after(warmUp+w.upTo(churnLasts*3/4), func() {
			if at == moments {
				strike()
			} else {
				w.ambushes[at] = append(w.ambushes[at], strike)
			}
		})
	}
	w.after(w.calmAt, w.calm)
}

// brewSlips has dice of its own, so that it leaves the seed's other faults as they are. Two at once could leave no majority.
func (w *world) brewSlips(seed uint64) {
	if !w.hasState() || w.isOpaque {
		return
	}
	own := dice{rand.New(rand.NewPCG(seed, 750))}
	const apart = churnLasts / 3
	for i := range time.Duration(own.IntN(4)) {
		w.after(warmUp+i*apart+own.upTo(apart/3), func() {
			if m := pick(own, w.machines...); w.canSpare(m) {
				w.strikeOne(m, slip, apart/3)
			}
		})
	}
}

// canSpare reports whether a machine's stage has two others that have counted in its last step, and that no fault has struck lately.
// That must hold under any plan that is to come too.
func (w *world) canSpare(m *machine) bool {
	step := w.ledger.openStep(0)
	for _, at := range []uint64{step, step + 1, step + 2} {
		stage := w.ledger.stageOf(m.id, at, 0)
		isSound := func(member *pb.Receipt_Member) bool {
			other := w.byID[member.Id]
			return other != m && w.judge.isSpared(other, w.now-2*echoesFor) && slices.Contains(w.awake(uint32(stage), at), member.Id)
		}
		sound := 0
		for _, member := range w.ledger.receipt(stage, step-1).GetMembers() {
			if isSound(member) {
				sound++
			}
		}
		if sound < 2 {
			return false
		}
	}
	return m.peer != nil && !m.gone
}
