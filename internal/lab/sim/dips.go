package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// In the story of dips, uplinks fall far below what the deadline needs, and come back. Nothing else goes wrong. A peer
// must keep its place through a short dip, and have it back soon after a long one.

const (
	// Dips is that story.
	Dips Story = "dips"
	// trickles is its climate.
	trickles climate = "trickles"

	// A link may be too slow for this long without excusing its peer, as in a scenario.
	shortDip = 4 * time.Second
)

// chooseDips decides the settings, and returns the number of peers.
func (w *world) chooseDips() int {
	peers := w.chooseSteady(256, 3*time.Second, pick[time.Duration](w.dice, 10, 10, 30)*time.Second)
	w.climate = trickles
	return peers
}

// brewDips plans dips that follow each other, so that no peer's add up. One of the fast peers may have a weight of 0.
func (w *world) brewDips() {
	w.layLines(0)
	if w.chance(0.5) {
		w.machines[1].habits.weightlessUntil = never
	}
	dip := fault{"the uplink of @ dips", func(w *world, m *machine, until time.Duration) {
		m.up.slowRate, m.up.slowUntil = w.trickle(pick(w.dice, 0.1, 0.25, 0.6)), until+w.upTo(time.Second) // TCP's next retry
		m.dips = append(m.dips, span{w.now, until})
	}}
	for at := roughWarmUp + w.upTo(shortDip); at < w.calmAt-4*shortDip; {
		lasts := shortDip - time.Second + w.upTo(pick(w.dice, time.Second, 3*shortDip))
		w.after(at, func() { w.strike(dip, lasts) })
		at += lasts + 2*shortDip + w.upTo(shortDip)
	}
}

// checkDips excuses a peer that has a vector to send once its dip has become long, and until the second round that
// starts after it.
func (j *judge) checkDips(r *pb.Receipt) {
	if r.Aborted != "" {
		j.violate(nobodyLeft, "step %d is aborted for a dip: %s", r.Step, r.Aborted)
	}
	for _, drop := range r.Dropped {
		m, before := j.w.byID[drop.Id], j.clocks[stepKey{0, r.Step - 1}]
		excuses := func(dip span) bool { return min(dip.to, j.w.now)-dip.from > shortDip && before.startedAt < dip.to }
		if before == nil || m.habits.weightlessUntil > 0 || !slices.ContainsFunc(m.dips, excuses) {
			j.violate(nobodyLeft, "%s is dropped from step %d for no long dip: %s", m.name, r.Step, drop.Detail)
		}
	}
}
