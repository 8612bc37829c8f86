package pacer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// The links go to one class of traffic after another:
//
//  1. what every flow needs to end with the round, and its parts to be in time, after the last parts at the deadline,
//     and in a long download head starts;
//  2. parts and means, which are safe the sooner they arrive;
//  3. stand-ins, and copies for mirrors;
//  4. results, which mostly wait for the slowest parts, but not in a second download;
//  5. filler.

const (
	// Flows with room run this many times faster than the round needs. More would only fill queues, and so would
	// haste in a round that is over before a death could be noticed.
	eagerness = 3
	// They fill this part of a link. Frames from many senders arrive at random, and queue long before it is full.
	eagerPart = 0.85
	// Copies and probes get this part even of a full link. The parts of the dead are few, and cannot be sent again.
	sliver = 0.02
)

// A want is what one flow would carry besides its own bytes.
type want struct {
	*Flow
	bytes, most float64
}

// give adds a class's rates to its flows'. It may fill a part of each link, and has the least in any case.
func (p *pacing) give(wants []want, parts []float64, least float64) {
	flows, room := make([]bandwidth.Flow, len(wants)), make([][forecast.MostCrossed]int, len(wants))
	for i, w := range wants {
		flows[i] = bandwidth.Flow{Links: p.Links.Crossed(&room[i], w.From, w.To), Bytes: w.bytes, Most: w.most}
	}
	for i, rate := range p.Give(flows, parts, least) {
		wants[i].Rate, wants[i].named = wants[i].Rate+rate, true
	}
}

// ofEach is the same part of every link.
func (p *pacing) ofEach(part float64) []float64 {
	return slices.Repeat([]float64{part}, len(p.Links.All))
}

func (p *pacing) setRates() {
	for _, f := range p.Flows {
		f.Rate, f.named, f.filler, f.flush, f.standsInFor = 0, false, p.Rehearsing && !p.sitsOut(f.From) && !p.sitsOut(f.To), false, nil
	}
	fillers, seeders := p.fillers(), p.seeders()
	p.Division = bandwidth.Division{Capacities: p.allowances(), Used: p.ofEach(0)}
	p.flushClogged()
	extras, hurried := slices.Concat(p.standIns(seeders), p.copies()), p.isHurried()
	eager := p.eagerParts(hurried)
	p.giveAuditions(fillers)
	if p.Large && !p.Rehearsing {
		p.give(p.level(), p.ofEach(1), 0)
		p.give(extras, eager, sliver)
		p.hasten(eager)
	} else {
		if p.Rehearsing {
			p.give(fillers, p.ofEach(0.2), 0) // the rest is filler too, and would leave nothing
		}
		needs, urgent, results := p.classes(hurried)
		p.give(p.lastParts(), p.ofEach(eagerPart), 0)
		p.giveNeeds(needs, p.headStarts(seeders))
		p.give(urgent, p.withWholeUplinks(eager), 0)
		p.give(extras, eager, sliver)
		p.give(results, eager, 0)
	}
	p.give(fillers, eager, sliver)
}

// isHurried is true of a retry and a rehearsal, and of a round that is too short to prove any rate while no link has ever been full.
func (p *pacing) isHurried() bool {
	isShort := p.Takes.Seconds > Every.Seconds() && p.Takes.Seconds < ProbeFor.Seconds()
	isGuessed := isShort && !slices.ContainsFunc(p.Links.All, func(link bandwidth.Link) bool { return link.Limited })
	return p.Retried || ((p.Rehearsing || isGuessed) && !p.Pipelined)
}

// eagerParts are how much of each link may be filled beyond need. Only by being filled can a link show that it has more.
func (p *pacing) eagerParts(hurried bool) []float64 {
	parts := p.ofEach(1)
	for i, link := range p.Links.All {
		isTried := i < 2*len(p.Peers) && (!p.Peers[i/2].Measured || p.Peers[i/2].Probes[i%2].isOn(p.now))
		switch {
		case hurried || isTried || link.Cause == bandwidth.Fallen:
		case link.Limited:
			parts[i] = eagerPart
		case link.Likely < link.Pace:
			parts[i] = link.Likely / link.Pace
		}
	}
	return parts
}

// withWholeUplinks lets a class fill those whose limit is known, as their senders keep the queues short. Held to the slowest,
// one would lose time whenever that estimate dips.
func (p *pacing) withWholeUplinks(parts []float64) []float64 {
	parts = slices.Clone(parts)
	for seat := range p.Peers {
		if p.Links.of(seat, Up).Limited {
			parts[forecast.Uplink(seat)] = 1
		}
	}
	return parts
}

// lastParts are those still left when the deadline is at hand. They go before all else: on a downlink that is full
// with results, they would arrive only with the last of those, and their senders would seem to lag.
func (p *pacing) lastParts() (wants []want) {
	if !p.Timed || p.TimeLeft > commit.RoundTrips {
		return nil
	}
	for i, f := range p.Flows {
		if left := min(p.demand[i].Bytes, p.Bytes[i].Parts); left > 0 && p.Peers[f.From].HandedIn && p.Links.of(f.To, Down).Full {
			wants = append(wants, want{f, left, left / p.urgentWithin(f.From)})
		}
	}
	return wants
}

// classes says what each flow needs, and what more it could use.
func (p *pacing) classes(hurried bool) (needs, urgent, results []want) {
	rest, round := p.restWithin(), p.roundWithin()
	for i, f := range p.Flows {
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		size := p.Bytes[i].All + p.resultsBytes(1)
		left, early := max(p.demand[i].Bytes, size/100), p.urgentBytes(f)
		need := max(left/rest, early/p.urgentWithin(f.From))
		needs = append(needs, want{f, left, need})
		most := size / max(round/eagerness, min(round*eagerPart, commit.SilentAfter.Seconds()))
		most -= min(need, size/round)
		if hurried || p.isUnproven(f.From) || p.isUnproven(f.To) {
			most = boundless
		}
		if early > 0 {
			urgent = append(urgent, want{f, early, min(most, eagerness*early/Every.Seconds())})
		} else if !p.resultsWait {
			results = append(results, want{f, left, min(most, size/Every.Seconds())})
		}
	}
	return needs, urgent, results
}

// roundWithin is the seconds for which a whole round is paced. One link that has come to seem very slow must not hold the others back.
func (p *pacing) roundWithin() float64 { return min(p.Takes.Seconds, p.Deadline.Seconds()/2) }

// restWithin is the seconds for which all that is left is paced. Results that wait keep a trickle.
func (p *pacing) restWithin() float64 {
	rest := min(p.Takes.Rest.Seconds(), p.roundWithin())
	if p.resultsWait {
		return rest / sliver
	}
	return rest
}

// urgentWithin is the seconds within which a member's parts should have left: with the others', and in half the time that it has.
func (p *pacing) urgentWithin(seat int) float64 {
	return min(p.Takes.Uploads, max(Every, p.Peers[seat].DueIn/2)).Seconds()
}

// urgentBytes are those left that others wait for: parts and means.
func (p *pacing) urgentBytes(f *Flow) float64 {
	return min(p.demand[f.index].Bytes, p.Bytes[f.index].Parts+p.resultsBytes(min(f.Results-f.ResultsSent, f.Means)))
}

// isUnproven reports whether a peer's links may well be much faster than is believed.
func (p *pacing) isUnproven(seat int) bool {
	return !p.Peers[seat].Measured || p.Links.of(seat, Up).Cause == bandwidth.Fallen || p.Links.of(seat, Down).Cause == bandwidth.Fallen
}

// copies are sent within about a second of their parts' arrival.
func (p *pacing) copies() (wants []want) {
	for _, f := range p.Flows {
		if f.copies > 0 && p.Peers[f.From].Works && !p.Settled {
			wants = append(wants, want{f, p.resultsBytes(f.copies), p.resultsBytes(f.copies) / time.Second.Seconds()})
		}
	}
	return wants
}
