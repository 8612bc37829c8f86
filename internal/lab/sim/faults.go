package sim

import (
	"slices"
	"time"
)

// A fault strikes the world for a time, or a machine if its name has an @ to stand for it.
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
		absurdInput,
		arrival,
		{"messages are repeated", func(w *world, _ *machine, until time.Duration) { w.echo = w.newSpell(until) }},
		{"a few chunks are corrupted", func(w *world, _ *machine, until time.Duration) { w.corruption = spell{until, rareCorruption} }},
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
		slowUplinks,
		zombie,
	})
)

const (
	rareCorruption = 0.02
	headBytes      = 30 // about, of a frame
)

func (w *world) newSpell(until time.Duration) spell {
	return spell{until, pick(w.dice, 0.02, 0.1, 0.4)}
}

// throttle makes a link take from a small part of the deadline to several deadlines for the vector.
func throttle(w *world, m *machine, until time.Duration) {
	m.pathsTroubled = true
	rate := w.trickle(pick(w.dice, 0.2, 1, 3, 10))
	for _, l := range pick(w.dice, []*link{&m.up}, []*link{&m.down}, []*link{&m.up, &m.down}) {
		l.slowRate, l.slowUntil = min(rate, l.rate), until
	}
}

// trickle is some times the rate that the deadline needs, but at least a chunk a second.
func (w *world) trickle(times float64) float64 {
	needed := float64(int(w.layout.Bytes())+headBytes*w.layout.Chunks()) / w.deadline().Seconds()
	return max(needed*times, float64(w.layout.Size(0)+headBytes))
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
			if share < 1 { // either end may be blamed
				other.struck = true
				other.hinder(until, 0)
			}
		}
	}
	if len(names) == 0 || w.chance(0.3) {
		sever(coordinators, "coordinators")
	}
	m.hinder(until, 0)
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

// blackout excuses a round until the first peer is back. A conductor that hears nobody cannot tell it from a cut
// of its own, after which the round would commit, so it decides nothing.
func blackout(w *world, _ *machine, until time.Duration) {
	dark := until - w.now
	for _, m := range w.machines {
		m.stop()
		m.losePower()
		off := w.upTo(until - w.now)
		w.after(off, m.boot)
		dark = min(dark, off)
	}
	w.judge.darkUntil = max(w.judge.darkUntil, w.now+dark)
}

// leave takes a peer away for good, with or without a goodbye.
func leave(w *world, m *machine, _ time.Duration) {
	if m.isNeeded() || m == w.archive {
		return
	}
	m.gone = true
	if p := m.peer; p != nil && w.chance(0.5) {
		p.leave()
	} else {
		m.stop()
	}
}

func join(w *world, _ *machine, _ time.Duration) {
	if len(w.machines) < fewMachines-mostStages {
		w.newMachine().boot()
	}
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
		for i, m := range w.machines {
			if w.chance(0.5) {
				t.hiddenUntil[i] = until
				m.hinder(until, 0)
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
