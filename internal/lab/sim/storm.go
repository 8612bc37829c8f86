package sim

import (
	"strings"
	"time"
)

// A climate says which faults a seed has, and so how much is asked of the protocol while they last.
type climate string

const (
	stormy     climate = "storm"      // anything goes, and only the promises hold
	hiccups    climate = "hiccups"    // nobody may be dropped
	casualties climate = "casualties" // only those that a fault strikes may be dropped
	elections  climate = "elections"  // nobody may be dropped, nor send a part again
	deaths     climate = "deaths"     // only the dead may be dropped, and no round may fail for them
	stragglers climate = "stragglers" // only the late may be dropped, and no round may fail unless most are
)

// The mild climates leave the swarm this long to come together.
const warmUp = 6 * time.Second

// A moment is a point in the protocol at which a fault can lie in wait.
type moment int

const (
	handingIn moment = iota
	sendingResult
	holdingResult
	writingReceipt
	writingPlan
	storingPlan // only the training stories wait for this one
	writingCheckpoint
	writingRepair
	moments
)

// brew plans the seed's faults. Each seed draws from only a few kinds, so that rare mixtures come up often.
func (w *world) brew() {
	if w.isExodus {
		w.brewExodus()
		return
	}
	if w.story == Churn {
		w.brewChurn()
		return
	}
	begin, length := time.Duration(0), w.chooseLength()
	var kinds []fault
	count := 1 + w.IntN(pick(w.dice, 6, 12, 30))
	switch w.climate {
	case deaths:
		return // each round plans its own
	case hiccups:
		w.brewHiccups(length)
		return
	case trickles:
		w.brewDips()
		return
	case households:
		w.brewRough()
		return
	case stragglers:
		begin, kinds = warmUp, []fault{lateness}
	case elections:
		begin, kinds = warmUp, []fault{election}
	case casualties:
		begin, count = warmUp, 1+w.IntN(4)
		kinds = []fault{pick(w.dice, plainFaults...), pick(w.dice, plainFaults...)}
	case stormy:
		for range 1 + w.IntN(7) {
			kinds = append(kinds, pick(w.dice, allFaults...))
		}
	}
	w.calmAt = begin + length
	if w.isTraining() {
		kinds = append(kinds, trainerFaults[:w.IntN(len(trainerFaults)+1)]...)
	}
	if w.isTraining() && w.story != Hangs && w.climate != casualties {
		w.brewReplans()
	}
	if w.story == Beginning && w.climate == stormy {
		kinds = append(kinds, wrongRecipe)
	}
	if w.story == Hangs {
		kinds = []fault{pick(w.dice, hangFaults...), pick(w.dice, hangFaults...), pick(w.dice, hangFaults...)}
	}
	if w.story == Hitches {
		kinds = append(kinds[:(len(kinds)+1)/2], hitchFaults...)
	}
	for range count {
		kind, lasts := pick(w.dice, kinds...), w.upTo(pick(w.dice, time.Second, 5*time.Second, length))
		w.after(begin+w.upTo(length*3/4), func() {
			if at := moment(w.IntN(int(storingPlan) + 2)); at < storingPlan {
				w.ambushes[at] = append(w.ambushes[at], func() { w.strike(kind, lasts) })
			} else {
				w.strike(kind, lasts)
			}
		})
	}
	w.after(w.calmAt, w.calm)
}

// chooseLength decides how long the faults go on.
func (w *world) chooseLength() time.Duration {
	length := pick[time.Duration](w.dice, 4, 6, 6, 10, 10, 16) * time.Second
	if w.isTraining() {
		length *= 2 // its steps are longer
	}
	if w.settings.Stages > 1 && w.chance(0.1) {
		length = 45 * time.Second // long enough for a plan to give up on the dead, and move the living
	}
	if w.story == Archiving && (w.chance(0.5) || w.isCustody) {
		length = 70 * time.Second // long enough for a stage to roll back while a sleeper has its lost steps
	}
	if w.story == Hangs {
		length = 90 * time.Second // longer than a step may take
	}
	if w.story == Ties {
		length += 3 * w.deadline() // each step of a tie that recurs takes one
	}
	if w.isHasty {
		length = hasteDeadlines * w.deadline()
	}
	if w.lag != nil {
		length = laggingLasts
	}
	if w.story == Rogues {
		length = w.roguesLast()
	}
	if w.isLong {
		length = 2 * keptSteps * time.Second
	}
	return length
}

// brewHiccups keeps them apart, so that no two add up to a longer one.
func (w *world) brewHiccups(length time.Duration) {
	w.calmAt = warmUp + length + 3*time.Second
	for at := warmUp + w.upTo(time.Second); at < warmUp+length; at += 3*time.Second + w.upTo(time.Second) {
		w.after(at, func() { w.strike(pick(w.dice, brief...), longestHiccup) })
	}
}

// strikeAt springs the faults that wait for a moment.
func (w *world) strikeAt(at moment) {
	for _, ambush := range w.ambushes[at] {
		w.after(w.upTo(pick[time.Duration](w.dice, 0, 30, 200)*time.Millisecond), ambush)
	}
	w.ambushes[at] = nil
}

func (w *world) strike(f fault, lasts time.Duration) {
	w.strikeOne(pick(w.dice, w.machines...), f, lasts)
}

func (w *world) strikeOne(m *machine, f fault, lasts time.Duration) {
	until := min(w.now+lasts, w.calmAt)
	if until <= w.now {
		return
	}
	w.tally.Faults++
	w.judge.disturbances = append(w.judge.disturbances, span{w.now, until})
	w.say("FAULT", "%s, until %.3f", strings.Replace(f.name, "@", m.name, 1), until.Seconds())
	m.struck = m.struck || strings.Contains(f.name, "@")
	w.judge.noteFault(m, f, until)
	f.strike(w, m, until)
	w.noteHandicaps()
}

// brewReplans has peers join, and meets the plans that follow with pauses and lost coordinators.
func (w *world) brewReplans() {
	for range w.IntN(4) {
		kind := pick(w.dice, sleep, sleep, election, election, zombie, stall, pick(w.dice, trainerFaults...))
		at, lasts := pick(w.dice, writingPlan, storingPlan), w.upTo(pick(w.dice, time.Second, 8*time.Second))
		w.after(w.upTo(w.calmAt*3/4), func() {
			w.ambushes[at] = append(w.ambushes[at], func() { w.strike(kind, lasts) })
			w.strike(arrival, time.Second)
		})
	}
}

// calm has some trainers ask for an old result, which must still be there.
func (w *world) calm() {
	w.say("world", "the faults are over")
	for _, m := range w.machines {
		if m.peer != nil && w.climate == stormy && w.chance(0.3) {
			m.peer.trainer.recall = w.Uint64N(w.round + 1)
		}
	}
}
