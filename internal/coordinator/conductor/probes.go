package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A probe offers a link filler, so that the estimator has something to go by. Policy asks for some. The pacer adds
// those that a second download would need, and those that tell which end of a slow flow is at fault.

const (
	probeFor = 4 * time.Second
	// A probe that taught nothing is repeated after this long.
	staleAfter = 5 * time.Minute
	// So many links at a time are probed for a second download, each through so many partners.
	probesAtOnce = 3
)

// A probe is the last on one link.
type probe struct {
	rate             float64
	from             float64 // what the link had proven before
	beganAt, askedAt time.Time
}

func (p *probe) isOn(now time.Time) bool {
	return now.Sub(p.beganAt) < probeFor && now.Sub(p.askedAt) < 2*paceEvery
}

// probe asks whether a link can carry a rate. Ask at every tick, for as long as the answer matters.
func (s *stage) probe(now time.Time, seat *seat, way way, rate float64) {
	if s.access(seat, way).Proven < rate {
		s.fill(now, seat, way, rate)
	}
}

func (s *stage) access(seat *seat, way way) bandwidth.Link {
	if way == outbound {
		return s.up(seat)
	}
	return s.down(seat)
}

// isWorthRepeating reports whether the probe is still on, or has taught something, or is long ago.
func (p *probe) isWorthRepeating(now time.Time, link bandwidth.Link) bool {
	const gain = 1.25
	return now.Sub(p.beganAt) < probeFor || link.Proven > gain*p.from || now.Sub(p.beganAt) > staleAfter
}

// fill keeps a probe on, but for a rest in long rounds.
func (s *stage) fill(now time.Time, seat *seat, way way, rate float64) {
	p := &seat.probes[way]
	if now.Sub(p.beganAt) > max(probeFor, seconds(s.seconds/3)) || p.beganAt.Before(s.openedAt) {
		p.beganAt, p.from = now, s.access(seat, way).Proven
	}
	p.rate, p.askedAt = rate, now
}

// probeDoubts compares a flow that is too slow for the deadline with others from and to its ends.
func (s *stage) probeDoubts(now time.Time) {
	for _, seat := range s.peers {
		for id, unclear := range s.estimator.Troubles(seat.id) {
			if to := s.seatOf[id]; to != nil && unclear && s.started() {
				s.fill(now, seat, outbound, s.neededRate(outbound))
				s.fill(now, to, inbound, s.neededRate(outbound))
			}
		}
	}
}

// probeForRepairs uses a round that waits on slow uplinks. It never fills its other links, yet a second download needs
// all that they can carry. A link that has fallen is probed in any round, as it gets no slices with which to show that it
// is back. The links that have waited longest go first, and of those the ones that have shown least.
func (s *stage) probeForRepairs(now time.Time, links links) {
	if !s.started() {
		return
	}
	hasTime, useful := s.uploadsTake >= 2*probeFor && s.repairTakes.Seconds() < eagerPart*s.seconds, s.usefulRates(links)
	var waiting []int
	for i, link := range links.all[:2*len(s.peers)] {
		seat, way := s.peers[i/2], way(i%2)
		rate := useful[way]
		if way == inbound && seat.aggregates() {
			rate = max(rate, links.up(seat.index).Proven)
		}
		matters := way == inbound || (seat.aggregates() && seat.State() > commit.Uploading)
		unknown := !link.Full && link.Proven < eagerPart*rate && seat.probes[way].isWorthRepeating(now, link)
		mayBeBack := link.Cause == bandwidth.Fallen && !link.Full && i < len(s.outlook.Loads) && s.outlook.Loads[i] < s.outlook.End/2
		if seat.isActive() && (mayBeBack || (hasTime && matters && unknown)) {
			waiting = append(waiting, i)
		}
	}
	turn := func(i int) time.Time {
		if p := s.peers[i/2].probes[i%2]; !p.isOn(now) {
			return p.beganAt.Add(probeFor)
		}
		return time.Time{}
	}
	slices.SortStableFunc(waiting, func(a, b int) int {
		return cmp.Or(turn(a).Compare(turn(b)), cmp.Compare(links.all[a].Proven, links.all[b].Proven))
	})
	for _, i := range waiting[:min(len(waiting), probesAtOnce)] {
		s.fill(now, s.peers[i/2], way(i%2), links.all[i].Pace)
	}
}

// usefulRates are, by way, those beyond which it is not worth knowing more of an owner's uplink, or of any downlink.
func (s *stage) usefulRates(links links) (useful [2]float64) {
	var limits []float64
	for _, seat := range s.peers {
		useful[outbound] = max(useful[outbound], links.up(seat.index).Proven/2)
		if down := links.down(seat.index); seat.isActive() && down.Limited {
			limits = append(limits, down.Likely)
		}
	}
	if s.repairTakes.Seconds() > s.seconds/4 {
		useful[outbound] = boundless // a late death is dear, so every owner counts
	}
	slices.Sort(limits)
	useful[inbound] = append(limits, boundless)[len(limits)/2] // not the lowest, which may have been found in a bad moment
	return useful
}

// fillers has each probe fill its link through the strongest owners, and returns the flows that this adds to the round's.
func (s *stage) fillers(now time.Time, links links) (added []*flow, wants []want) {
	s.probeDoubts(now)
	s.probeIdled(now)
	s.probeForRepairs(now, links)
	between := func(from, to *seat) *flow {
		f := from.flowTo(to.index)
		if i := slices.IndexFunc(added, func(f *flow) bool { return f.ends == ends{from.index, to.index} }); i >= 0 {
			f = added[i]
		} else if f == nil {
			f = &flow{ends: ends{from.index, to.index}}
			added = append(added, f)
		}
		return f
	}
	connect := func(from, to *seat, weight, most float64) {
		between(to, from) // whichever can dial must know of it
		f := between(from, to)
		f.filler, wants = true, append(wants, want{f, weight, most})
	}
	strength := func(seat *seat) float64 {
		return min(links.up(seat.index).Likely, links.down(seat.index).Likely)
	}
	strongest := slices.SortedStableFunc(slices.Values(s.peers), func(a, b *seat) int { return cmp.Compare(strength(b), strength(a)) })
	for i := range 2 * len(s.peers) {
		seat, way := s.peers[i/2], way(i%2)
		p, partners := &seat.probes[way], 0
		neighbourly := s.rehearsing() && seat.site >= 0 && way == outbound
		if (!p.isOn(now) && !neighbourly) || seat.IsUnheard(now) {
			continue
		}
		for j := range strongest {
			other := strongest[j]
			if neighbourly { // the round's own flows may all cross a shared link, which would pass for each peer's own
				other = s.peers[(seat.index+j)%len(s.peers)]
			}
			if other == seat || !other.works() || other.address()+seat.address() == "" || (neighbourly && other.site != seat.site) {
				continue
			}
			if neighbourly {
				connect(seat, other, 1, boundless)
			} else if way == outbound {
				connect(seat, other, strength(other), 2*p.rate)
			} else {
				connect(other, seat, strength(other), 2*p.rate)
			}
			if partners++; partners > probesAtOnce {
				break
			}
		}
	}
	return added, wants
}
