package sim

import (
	"slices"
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
	stragglers climate = "stragglers" // only the late may be dropped, and no round may fail for them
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
	moments
)

// A fault strikes a machine, or the world, for a time.
type fault struct {
	name   string
	strike func(w *world, m *machine, until time.Duration)
}

var (
	lateness = fault{"@ is late", func(_ *world, m *machine, until time.Duration) { m.habits.absentUntil = until }}
	election = fault{"the coordinator is lost", loseCoordinator}
	zombie   = fault{"the coordinator is replaced, and does not know", makeZombie}
	stall    = fault{"the coordinator is paused", pauseCoordinator}
	arrival  = fault{"a peer joins", join}
	sleep    = fault{"@ is paused", pause}
	brief    = []fault{{"@ has a hiccup", hiccup}, sleep}

	// Whom these strike is plain to see, so nobody else should suffer for them.
	plainFaults = slices.Concat(brief, []fault{
		lateness,
		{"@ has a slow link", throttle},
		{"@ is cut off", cut},
		{"@ crashes", crash},
		{"@ is restarted at once", func(w *world, m *machine, _ time.Duration) { crash(w, m, w.now+w.upTo(time.Second/2)) }},
		{"@ leaves", leave},
		{"@ has a full disk", func(_ *world, m *machine, until time.Duration) { m.fullUntil = until }},
		{"@ has a bad disk", func(_ *world, m *machine, until time.Duration) { m.rot(until) }},
		{"@ has weight 0", func(_ *world, m *machine, until time.Duration) { m.habits.weightlessUntil = until }},
		{"@ hands in NaNs", func(_ *world, m *machine, until time.Duration) { m.habits.badUntil = until }},
		{"@ hands in twice", func(_ *world, m *machine, until time.Duration) { m.habits.twiceUntil = until }},
		{"@ writes to its input", func(_ *world, m *machine, until time.Duration) { m.habits.scribblingUntil = until }},
		arrival,
		{"messages are repeated", func(w *world, _ *machine, until time.Duration) { w.echo = w.newSpell(until) }},
		{"a few chunks are corrupted", func(w *world, _ *machine, until time.Duration) { w.corruption = spell{until, 0.02} }},
		election,
		stall,
		{"the ledger is slow", func(w *world, _ *machine, until time.Duration) { w.ledger.slow = spell{w.outage(until), 0.7} }},
		{"the ledger has no quorum", func(w *world, _ *machine, until time.Duration) {
			w.ledger.downUntil = max(w.ledger.downUntil, w.outage(until))
		}},
	})
	allFaults = slices.Concat(plainFaults, []fault{
		{"messages are lost", func(w *world, _ *machine, until time.Duration) { w.loss = w.newSpell(until) }},
		{"messages are late", func(w *world, _ *machine, until time.Duration) { w.jitter = w.newSpell(until) }},
		{"chunks are corrupted", func(w *world, _ *machine, until time.Duration) { w.corruption = w.newSpell(until) }},
		{"@ has bad memory", func(_ *world, m *machine, until time.Duration) { m.garblingUntil = until }},
		{"every peer loses power", blackout},
		{"@ runs ahead", func(w *world, m *machine, until time.Duration) { m.habits.eagerUntil = min(until, w.now+2*time.Second) }},
		zombie,
	})
)

// brew plans the seed's faults. Each seed draws from only a few kinds, so that rare mixtures come up often.
func (w *world) brew() {
	begin, length := time.Duration(0), pick[time.Duration](w.dice, 4, 6, 6, 10, 10, 16)*time.Second
	if w.story == Training {
		length *= 2 // its steps are longer
	}
	if w.settings.Stages > 1 && w.chance(0.1) {
		length = 45 * time.Second // long enough for a plan to give up on the dead, and move the living
	}
	if w.isLong {
		length = 2 * keptSteps * time.Second
	}
	var kinds []fault
	count := 1 + w.IntN(pick(w.dice, 6, 12, 30))
	switch w.climate {
	case hiccups:
		w.calmAt = warmUp + length + 3*time.Second
		for at := warmUp + w.upTo(time.Second); at < warmUp+length; at += 3*time.Second + w.upTo(time.Second) {
			w.after(at, func() {
				w.strike(pick(w.dice, brief...), longestHiccup)
			})
		}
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
	if w.story == Training {
		kinds = append(kinds, trainerFaults[:w.IntN(len(trainerFaults)+1)]...)
		w.brewReplans()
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

// strikeAt springs the faults that wait for a moment.
func (w *world) strikeAt(at moment) {
	for _, ambush := range w.ambushes[at] {
		w.after(w.upTo(pick[time.Duration](w.dice, 0, 30, 200)*time.Millisecond), ambush)
	}
	w.ambushes[at] = nil
}

func (w *world) strike(f fault, lasts time.Duration) {
	m, until := pick(w.dice, w.machines...), min(w.now+lasts, w.calmAt)
	if until <= w.now {
		return
	}
	w.tally.Faults++
	w.judge.disturbances = append(w.judge.disturbances, span{w.now, until})
	w.say("FAULT", "%s, until %.3f", strings.Replace(f.name, "@", m.name, 1), until.Seconds())
	m.struck = m.struck || strings.Contains(f.name, "@")
	f.strike(w, m, until)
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

func (w *world) newSpell(until time.Duration) spell {
	return spell{until, pick(w.dice, 0.02, 0.1, 0.4)}
}

// throttle makes a link take from a small part of the deadline to several deadlines for the vector.
func throttle(w *world, m *machine, until time.Duration) {
	m.pathsTroubled = true
	const headBytes = 30
	needed := float64(int(w.layout.Bytes())+headBytes*w.layout.Chunks()) / w.deadline().Seconds()
	rate := max(needed*pick(w.dice, 0.2, 1, 3, 10), float64(w.layout.Size(0)+headBytes))
	for _, l := range pick(w.dice, []*link{&m.up}, []*link{&m.down}, []*link{&m.up, &m.down}) {
		l.slowRate, l.slowUntil = min(rate, l.rate), until
	}
}

// cut parts a machine from everybody, from the coordinators or from some peers, both ways or one.
func cut(w *world, m *machine, until time.Duration) {
	out, in := w.chance(0.75), w.chance(0.75)
	share, names := pick(w.dice, 0, 0.3, 0.6, 1), []string{}
	sever := func(other int, name string) {
		if names = append(names, name); out || !in {
			w.cutUntil[m.index][other] = until
		}
		if in {
			w.cutUntil[other][m.index] = until
		}
	}
	for _, other := range w.machines {
		if other != m && w.chance(share) {
			sever(other.index, other.name)
			m.pathsTroubled = true
			other.struck = other.struck || share < 1
		}
	}
	if len(names) == 0 || w.chance(0.3) {
		sever(coordinators, "coordinators")
	}
	w.say("FAULT", "... from %v (out: %v, in: %v)", names, out || !in, in)
}

const longestHiccup = 2 * time.Second

// hiccup holds a machine's bytes back until TCP's first retry after it.
func hiccup(w *world, m *machine, until time.Duration) {
	m.pathsTroubled = true
	m.outUntil = min(until, w.now+longestHiccup) + w.upTo(250*time.Millisecond)
}

func pause(_ *world, m *machine, until time.Duration) {
	if m.peer != nil {
		m.peer.pausedUntil = max(m.peer.pausedUntil, until)
	}
}

// crash kills a peer, and starts it again on the disk that it had, an older one or an empty one.
func crash(w *world, m *machine, until time.Duration) {
	m.stop()
	disk := pick(w.dice, "whole", "synced", "synced", "old", "empty")
	w.say("FAULT", "... and %s will come back with its %s disk", m.name, disk)
	switch disk {
	case "synced":
		m.losePower()
	case "old":
		m.rollBack(w.upTo(w.now))
	case "empty":
		m.files = nil
		m.enrol()
	}
	w.after(until-w.now, m.boot)
}

func blackout(w *world, _ *machine, until time.Duration) {
	for _, m := range w.machines {
		m.stop()
		m.losePower()
		w.after(w.upTo(until-w.now), m.boot)
	}
}

// leave takes a peer away for good, with or without a goodbye.
func leave(w *world, m *machine, _ time.Duration) {
	if m.isNeeded() {
		return
	}
	m.gone = true
	if p := m.peer; p != nil && w.chance(0.5) {
		p.leaving = true
		p.ring()
		w.after(400*time.Millisecond, m.stop)
	} else {
		m.stop()
	}
}

func join(w *world, _ *machine, _ time.Duration) {
	if len(w.machines) < mostMachines-mostStages {
		w.newMachine().boot()
	}
}

// findOwner does what an organiser is told to when a stage has only peers that cannot aggregate.
// No plan can mend that if the other stages need their owners, or to keep their weights on two sites.
func (w *world) findOwner(stage int) {
	owns := func(id uint64) bool { return w.byID[id].mayOwn() && !w.byID[id].gone }
	if w.now < max(w.calmAt, w.recruitedAt+5*time.Second) || len(w.machines) == mostMachines ||
		slices.ContainsFunc(w.ledger.placed(stage, ^uint64(0)), owns) {
		return
	}
	m := w.newMachine()
	m.open, m.declared, m.newcomerIn, w.recruitedAt = true, nil, w.round+1, w.now
	m.boot()
}

// outage excuses the rounds until a time, which it returns.
func (w *world) outage(until time.Duration) time.Duration {
	w.judge.outages = append(w.judge.outages, span{w.now, until})
	return until
}

// takeOver elects a new conductor once the ledger has a quorum.
func (w *world) takeOver(at time.Duration, then func(*term)) {
	w.after(max(at, w.ledger.downUntil)-w.now, func() {
		w.tally.Takeovers++
		older := slices.Clone(w.terms)
		then(w.elect())
		for _, zombie := range older {
			w.after(w.upTo(min(8*time.Second, max(0, w.calmAt-w.now))), zombie.end)
		}
	})
}

func loseCoordinator(w *world, _ *machine, until time.Duration) {
	for _, t := range slices.Clone(w.terms) {
		t.end()
	}
	w.takeOver(until, func(*term) {})
}

// makeZombie elects a conductor that some peers cannot reach at first, while the old one carries on with them.
func makeZombie(w *world, _ *machine, until time.Duration) {
	w.takeOver(w.now, func(t *term) {
		for i := range w.machines {
			if w.chance(0.5) {
				t.hiddenUntil[i] = until
			}
		}
	})
}

// pauseCoordinator stops the conductor. It may wake to find that it has been replaced.
func pauseCoordinator(w *world, _ *machine, until time.Duration) {
	for _, t := range w.terms {
		t.pausedUntil = max(t.pausedUntil, w.outage(until))
	}
	if w.chance(0.5) {
		w.takeOver(w.now+w.upTo(until-w.now), func(*term) {})
	}
}
