package pacer

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A probe offers a link filler, so that the estimator has something to go by. The conductor asks for some. The pacer adds
// those that tell which end of a slow flow is at fault, and those that explore links which the round does not fill.

const (
	// ProbeFor is how long a probe goes on while its link shows nothing new.
	ProbeFor = 4 * time.Second
	// ProbesAtOnce is how many links are explored at a time.
	ProbesAtOnce = 3
	// A link is explored again after a rest, which grows threefold each time.
	firstRest, longestRest = 30 * time.Second, 5 * time.Minute
)

// A probe is the last on one link.
type probe struct {
	rate float64
	// from is what the link had proven at hopeAt: when the probe began, or last taught something.
	from            float64
	hopeAt, askedAt time.Time
	roseAt          time.Time // when it last taught something
	rest            time.Duration
	// filledAt is when the link was last given filler, for whichever probe, unless it had collapsed by then.
	filledAt time.Time
}

func (p *probe) isOn(now time.Time) bool {
	return now.Sub(p.hopeAt) < ProbeFor && now.Sub(p.askedAt) < 2*Every
}

func (p *probe) noteFiller(now time.Time, link bandwidth.Link) {
	if !link.Collapsed {
		p.filledAt = now
	}
}

// ask keeps the probe on for as long as it teaches, and begins it anew every so often. It reports whether it has.
func (p *probe) ask(now time.Time, link bandwidth.Link, rate float64, every time.Duration) (anew bool) {
	const gain = 1.15
	rose := link.Proven > gain*p.from
	if rose && p.isOn(now) {
		p.roseAt = now
	}
	if anew = now.Sub(p.hopeAt) > every; anew || rose {
		p.hopeAt, p.from = now, link.Proven
	}
	p.from = min(p.from, link.Proven)
	p.rate, p.askedAt = rate, now
	return anew
}

// Probes are those of one peer's links. They outlast the step and the stage, so the conductor holds them for the pacer.
type Probes [2]probe

// Probe asks whether a link can carry a rate. Ask at every tick, for as long as the answer matters.
func (p *Pacer) Probe(now time.Time, probes *Probes, way Way, link bandwidth.Link, rate float64) {
	if link.Proven < rate {
		probes[way].ask(now, link, rate, p.probeEvery(now))
	}
}

// Audition asks for all that a link can carry, without a rest. Ask at every tick.
func (p *Probes) Audition(now time.Time, way Way, link bandwidth.Link) {
	p[way].ask(now, link, link.Pace, ProbeFor/2)
}

// IsRising reports whether the uplink has shown more within the time that it takes to prove a rate.
func (p *Probes) IsRising(now time.Time) bool { return now.Sub(p[Up].roseAt) < time.Second }

// probeEvery keeps a probe on, but for a rest in long rounds.
func (p *Pacer) probeEvery(now time.Time) time.Duration {
	return min(max(ProbeFor, forecast.Duration(p.Takes.Seconds/3)), now.Sub(p.openedAt))
}

func (p *pacing) fill(seat int, way Way, rate float64) {
	p.Peers[seat].Probes[way].ask(p.now, p.Links.of(seat, way), rate, p.probeEvery(p.now))
}

// probeDoubts compares a flow that is too slow for the deadline with others from and to its ends.
func (p *pacing) probeDoubts() {
	for _, t := range p.Links.troubles {
		if t.unclear {
			p.fill(t.From, Up, p.neededRate(Up))
			p.fill(t.To, Down, p.neededRate(Up))
		}
	}
}

// explore probes the links that are furthest from what the planner could use, since it gives them no traffic with which
// to show more. Those that are being probed keep their turns.
func (p *pacing) explore() {
	type candidate struct {
		*probe
		link  bandwidth.Link
		known float64
	}
	var waiting []candidate
	shortOfOwners := p.WantsOwners || p.hasWeakOwner()
	for seat, way := range p.accesses {
		probe, link := &p.Peers[seat].Probes[way], p.Links.of(seat, way)
		if !p.Peers[seat].Works || link.Full {
			continue
		}
		mayInherit := p.MayRetryLate && way == Up && p.Peers[seat].HandedIn
		switch useful, age := p.usefulRate(seat, way, shortOfOwners || mayInherit), p.now.Sub(probe.hopeAt); {
		case link.Cause == bandwidth.Fallen && p.spare(seat, way) > link.Likely/2:
			p.fill(seat, way, link.Pace) // it may be back at any moment
		case link.Proven >= eagerPart*useful:
		case age < ProbeFor:
			waiting = append(waiting, candidate{probe, link, 0})
		case age > probe.rest:
			waiting = append(waiting, candidate{probe, link, (1 + link.Proven) / useful})
		}
	}
	slices.SortStableFunc(waiting, func(a, b candidate) int { return cmp.Compare(a.known, b.known) })
	for _, c := range waiting[:min(len(waiting), ProbesAtOnce)] {
		if c.ask(p.now, c.link, c.link.Pace, ProbeFor) {
			c.rest = min(max(firstRest, 3*c.rest), longestRest)
		}
	}
}

// hasWeakOwner reports whether some owner's own vector takes a good part of the round, so that it has no room for a bad spell.
func (p *pacing) hasWeakOwner() bool {
	const goodPart = 0.25
	return slices.ContainsFunc(p.Model.Layout, func(c allreduce.Piece) bool {
		return p.Needs[Up] > goodPart*p.Takes.Seconds*p.Links.of(c.Owner, Up).Likely
	})
}

// usefulRate is that beyond which it is not worth knowing more of a link. Filler delays the bytes that share its
// links, so a round asks only if it is short of owners, or waits long for slow uplinks. An owner can use all of an
// uplink that has never been full, and few downlinks are really slower than their uplinks: the limit may have been
// that of a busy processor. A long round also asks whether a downlink would hold up a second download.
func (p *pacing) usefulRate(seat int, way Way, shortOfOwners bool) float64 {
	up, down := p.Links.of(seat, Up), p.Links.of(seat, Down)
	hasTime := p.Takes.Uploads >= 2*ProbeFor && p.Takes.Repair.Seconds() < eagerPart*p.Takes.Seconds
	again := 0.0
	if hasTime {
		again = 2 * p.Needs[Down] / max(p.Takes.Repair, Every).Seconds()
	}
	switch mayOwnMore := p.Peers[seat].Aggregates && (hasTime || shortOfOwners); {
	case way == Up && mayOwnMore && !up.Limited:
		return boundless
	case way == Up || p.Peers[seat].Guest:
		return 0
	case down.Proven > bytesPerAck*p.spare(seat, Up):
		return 0 // its parts would wait for the acknowledgements
	case mayOwnMore && down.Limited:
		return max(again, up.Proven)
	}
	return again
}
