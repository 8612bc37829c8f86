package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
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
	// A flow may take this many times its rate when its sender's uplink turns out to have more.
	mostBoost = 4
)

// A want is what one flow would carry besides its own bytes.
type want struct {
	*flow
	bytes, most float64
}

// A pacing is the division of a stage's links at one moment.
type pacing struct {
	bandwidth.Division
	links  links
	levels []pb.Pace_Level // by sender, in a large stage
}

// give adds a class's rates to its flows'.
func (p *pacing) give(wants []want, part func(link int) float64, least float64) {
	flows, room := make([]bandwidth.Flow, len(wants)), make([][forecast.MostCrossed]int, len(wants))
	for i, w := range wants {
		flows[i] = bandwidth.Flow{Links: p.links.Crossed(&room[i], w.from, w.to), Bytes: w.bytes, Most: w.most}
	}
	for i, rate := range p.Give(flows, part, least) {
		wants[i].rate, wants[i].named = wants[i].rate+rate, true
	}
}

// setRates gives each flow its rate, and returns them all, with those that only carry filler.
func (s *stage) setRates(now time.Time, links links, demand []bandwidth.Flow) (*pacing, []*flow) {
	for _, f := range s.flows {
		f.rate, f.named, f.filler, f.flush, f.standsInFor = 0, false, s.rehearsing(), false, nil
	}
	added := addedFlows{byEnds: map[ends]*flow{}}
	fillers, seeders := s.fillers(now, links, &added), s.seeders(now, links)
	p := &pacing{links: links, Division: bandwidth.Division{Capacities: s.allowances(now, links), Used: make([]float64, len(links.all))}}
	hurried := s.round.Attempt() > 1 || ((s.rehearsing() || s.isGuessed(links)) && !s.isPipelined())
	eager := func(link int) float64 {
		// Only by being filled can a link show that it has more.
		switch l := links.all[link]; {
		case hurried || l.Cause == bandwidth.Fallen || s.isTried(now, link):
			return 1
		case l.Limited:
			return eagerPart
		case l.Likely < l.Pace:
			return l.Likely / l.Pace
		default:
			return 1
		}
	}
	s.flushClogged(now, &added)
	extras := slices.Concat(s.standIns(now, links, seeders, &added), s.copies())
	s.giveAuditions(p, fillers)
	if s.isLarge() && !s.rehearsing() {
		p.give(s.level(now, p, demand), whole, 0)
		p.give(extras, eager, sliver)
		p.hasten(s.flows, eager, !s.resultsWait)
	} else {
		if s.rehearsing() {
			p.give(fillers, func(int) float64 { return 0.2 }, 0) // the rest is filler too, and would leave nothing
		}
		needs, urgent, results := s.classes(now, links, demand, hurried)
		p.give(s.lastParts(now, demand), func(int) float64 { return eagerPart }, 0)
		s.giveNeeds(p, needs, s.headStarts(seeders))
		p.give(urgent, func(link int) float64 {
			if link < 2*len(s.peers) && way(link%2) == outbound && links.all[link].Limited {
				return 1 // its sender keeps its queue short. Held to the slowest, it would lose time whenever that estimate dips.
			}
			return eager(link)
		}, 0)
		p.give(extras, eager, sliver)
		p.give(results, eager, 0)
	}
	p.give(fillers, eager, sliver)
	return p, slices.Concat(s.flows, added.all)
}

// isGuessed reports whether a round is too short to prove any rate, and no link has ever been full.
func (s *stage) isGuessed(links links) bool {
	isShort := s.seconds > paceEvery.Seconds() && s.seconds < probeFor.Seconds() // none is paced for less than a tick
	return isShort && !slices.ContainsFunc(links.all, func(link bandwidth.Link) bool { return link.Limited })
}

// whole lets a class fill every link.
func whole(int) float64 { return 1 }

// giveNeeds puts any head starts before the needs of all members but those that cannot wait.
func (s *stage) giveNeeds(p *pacing, needs, headStarts []want) {
	if len(headStarts) > 0 {
		p.give(slices.DeleteFunc(slices.Clone(needs), func(w want) bool { return !s.cannotWait(w.to) }), whole, 0)
		p.give(headStarts, func(int) float64 { return eagerPart }, 0)
		needs = slices.DeleteFunc(needs, func(w want) bool { return s.cannotWait(w.to) })
	}
	p.give(needs, whole, 0)
}

// lastParts are those still left when the deadline is at hand. They go before all else: on a downlink that is full
// with results, they would arrive only with the last of those, and their senders would seem to lag.
func (s *stage) lastParts(now time.Time, demand []bandwidth.Flow) (wants []want) {
	if !s.round.IsTimed() || s.deadline-s.elapsed(now) > commit.RoundTrips {
		return nil
	}
	for i, f := range s.flows {
		if left := min(demand[i].Bytes, s.partsBytes(f, f.partsLeft())); left > 0 && s.peers[f.from].Known() && s.down(s.peers[f.to]).Full {
			wants = append(wants, want{f, left, left / s.urgentWithin(now, f.from)})
		}
	}
	return wants
}

// classes says what each flow needs, and what more it could use.
func (s *stage) classes(now time.Time, links links, demand []bandwidth.Flow, hurried bool) (needs, urgent, results []want) {
	rest, round := s.restWithin(), s.roundWithin()
	for i, f := range s.flows {
		// Even a flow that seems done keeps a trickle: its last frames may have to be sent again.
		size := s.flowBytes(f) + s.resultsBytes(1)
		left, early := max(demand[i].Bytes, size/100), min(demand[i].Bytes, s.urgentBytes(f))
		need := max(left/rest, early/s.urgentWithin(now, f.from))
		needs = append(needs, want{f, left, need})
		most := size / max(round/eagerness, min(round*eagerPart, commit.SilentAfter.Seconds()))
		if most -= min(need, size/round); hurried || s.isUnproven(links, f.from) || s.isUnproven(links, f.to) {
			most = boundless
		}
		if early > 0 {
			urgent = append(urgent, want{f, early, min(most, eagerness*early/paceEvery.Seconds())})
		} else if !s.resultsWait {
			results = append(results, want{f, left, min(most, size/paceEvery.Seconds())})
		}
	}
	return needs, urgent, results
}

// roundWithin is the seconds for which a whole round is paced. One link that has come to seem very slow must not hold the others back.
func (s *stage) roundWithin() float64 { return min(s.seconds, s.deadline.Seconds()/2) }

// restWithin is the seconds for which all that is left is paced. Results that wait keep a trickle.
func (s *stage) restWithin() float64 {
	rest := min(s.restTakes.Seconds(), s.roundWithin())
	if s.resultsWait {
		return rest / sliver
	}
	return rest
}

// allowances says how much may be put on each link. No member's estimate can make it late: its links are offered
// what the deadline needs, unless they have just been found not to carry that.
func (s *stage) allowances(now time.Time, links links) []float64 {
	allowances := make([]float64, len(links.all))
	for i, link := range links.all {
		if allowances[i] = min(link.Pace, boundless); link.Cause == bandwidth.Shared && link.Full && s.rehearsing() {
			allowances[i] *= eagerPart // its queue would hide what the links behind it can carry
		}
		if i >= 2*len(s.peers) {
			continue
		}
		seat, least := s.peers[i/2], 0.0
		if (seat.works() || seat.probes[i%2].isOn(now)) && !link.Full {
			least = s.leastRate(way(i % 2))
		}
		allowances[i] = max(allowances[i], least) * s.partOf(seat, way(i%2))
		if way(i%2) == inbound && s.needsQuiet(now, seat) {
			allowances[i] *= sliver
		}
	}
	for i, least := range s.leastSharedRates(links) {
		if link := links.all[i]; link.Cause == bandwidth.Shared && !link.Full {
			allowances[i] = max(allowances[i], least)
		}
	}
	return allowances
}

// leastSharedRates are what the deadline needs of the links behind the peers' own. A stage has only its part of a shared
// link, and so may never fill one enough for a limit that has gone to be tried.
func (s *stage) leastSharedRates(links links) []float64 {
	if !s.started() || len(links.all) == 2*len(s.peers) {
		return nil
	}
	rates, room := make([]float64, len(links.all)), new([forecast.MostCrossed]int)
	for _, f := range s.flows {
		for _, link := range links.Crossed(room, f.from, f.to)[2:] {
			rates[link] += leastMargin * s.flowBytes(f) / s.deadline.Seconds()
		}
	}
	return rates
}

// A downlink that has fallen is left empty for this long at most. It may have recovered meanwhile.
const quietFor = 5 * time.Second

// needsQuiet reports whether a member must upload what it has owned, as its downlink has fallen to a trickle. Its handshakes
// and acknowledgements would wait behind any results, and only its upload decides whether it counts.
func (s *stage) needsQuiet(now time.Time, seat *seat) bool {
	down := s.down(seat)
	trickles := down.Cause == bandwidth.Fallen && down.Likely < s.neededRate(inbound)
	return trickles && seat.wasLightened && seat.isActive() && seat.owed > 0 && now.Sub(s.disturbedAt) < quietFor && !s.owns(seat)
}

// leastRate is what the deadline needs of a link, and enough more for it to prove that.
func (s *stage) leastRate(way way) float64 { return leastMargin * s.neededRate(way) }

const leastMargin = 1.25

// isTried reports whether a link is being probed, or is a newcomer's.
func (s *stage) isTried(now time.Time, link int) bool {
	return link < 2*len(s.peers) && (!s.peers[link/2].measured || s.peers[link/2].probes[link%2].isOn(now))
}

// urgentWithin is the seconds within which a member's parts should have left: with the others', and in half the time that it has.
func (s *stage) urgentWithin(now time.Time, seat int) float64 {
	half := s.deadline / 2
	if s.started() {
		half = max(paceEvery, s.round.Due(seat).Sub(now)/2)
	}
	return min(s.uploadsTake, half).Seconds()
}

// urgentBytes are those that others wait for: parts and means.
func (s *stage) urgentBytes(f *flow) float64 {
	return s.partsBytes(f, f.partsLeft()) + s.resultsBytes(min(f.results-f.resultsSent, f.means))
}

// isUnproven reports whether a peer's links may well be much faster than is believed.
func (s *stage) isUnproven(links links, seat int) bool {
	return !s.peers[seat].measured || links.up(seat).Cause == bandwidth.Fallen || links.down(seat).Cause == bandwidth.Fallen
}

// copies are sent within about a second of their parts' arrival.
func (s *stage) copies() (wants []want) {
	for _, f := range s.flows {
		if f.copies > 0 && s.peers[f.from].works() && !s.round.IsSettled() {
			wants = append(wants, want{f, s.resultsBytes(f.copies), s.resultsBytes(f.copies) / time.Second.Seconds()})
		}
	}
	return wants
}

// ceilings lets the flows of each full uplink share the room that their other links have left.
func (p *pacing) ceilings(flows []*flow) []float64 {
	const full = 0.9
	isHeld := func(f *flow) bool {
		return p.Used[forecast.Uplink(f.from)] > full*p.Capacities[forecast.Uplink(f.from)]
	}
	held, ceilings, room := make([]float64, len(p.Used)), make([]float64, len(flows)), new([forecast.MostCrossed]int)
	for _, f := range flows {
		if isHeld(f) {
			for _, link := range p.links.Crossed(room, f.from, f.to) {
				held[link] += f.rate
			}
		}
	}
	for i, f := range flows {
		boost := 1.0
		if isHeld(f) && f.rate > 0 {
			boost = mostBoost
			for _, link := range p.links.Crossed(room, f.from, f.to)[1:] {
				boost = min(boost, 1+max(0, p.Capacities[link]-p.Used[link])/held[link])
			}
		}
		ceilings[i] = boost * f.rate
	}
	return ceilings
}
