package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A probe offers a link filler, so that the estimator has something to go by. Policy asks for some. The pacer adds
// those that tell which end of a slow flow is at fault, and those that explore links which the round does not fill.

const (
	// A probe ends when its link has shown nothing new for this long.
	probeFor = 4 * time.Second
	// A link is explored again after a rest, which grows threefold each time.
	firstRest, longestRest = 30 * time.Second, 5 * time.Minute
	// So many links are explored at a time, and each probe goes through so many partners.
	probesAtOnce, partnersEach = 3, 8
	// Filler costs its receiver's uplink one byte in so many.
	bytesPerAck = 20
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
	return now.Sub(p.hopeAt) < probeFor && now.Sub(p.askedAt) < 2*paceEvery
}

// isRising reports whether the link has shown more within the time that it takes to prove a rate.
func (p *probe) isRising(now time.Time) bool { return now.Sub(p.roseAt) < time.Second }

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

// fill keeps a probe on, but for a rest in long rounds.
func (s *stage) fill(now time.Time, seat *seat, way way, rate float64) {
	seat.probes[way].ask(now, s.access(seat, way), rate, min(max(probeFor, seconds(s.seconds/3)), now.Sub(s.openedAt)))
}

// probeDoubts compares a flow that is too slow for the deadline with others from and to its ends.
func (s *stage) probeDoubts(now time.Time) {
	for _, seat := range s.peers {
		for id, unclear := range s.estimator.Troubles(seat.id) {
			if to := s.seatOf[id]; to != nil && unclear && s.round.IsTimed() {
				s.fill(now, seat, outbound, s.neededRate(outbound))
				s.fill(now, to, inbound, s.neededRate(outbound))
			}
		}
	}
}

// explore probes the links that are furthest from what the planner could use, since it gives them no traffic with which
// to show more. Those that are being probed keep their turns.
func (s *stage) explore(now time.Time, links links) {
	if !s.round.IsTimed() {
		return
	}
	var waiting []int
	shortOfOwners := s.wantsGuests || slices.ContainsFunc(s.slices, func(slice allreduce.Slice) bool { return s.isWeak(links, slice.Owner) })
	mayRetry := s.mayRetryAtDeadline(now)
	known := make([]float64, 2*len(s.peers))
	for i, link := range links.all[:len(known)] {
		seat, way := s.peers[i/2], way(i%2)
		if !seat.works() || link.Full {
			continue
		}
		p, useful := &seat.probes[way], s.usefulRate(links, seat, way, shortOfOwners || (mayRetry && way == outbound && seat.Known()))
		switch age := now.Sub(p.hopeAt); {
		case link.Cause == bandwidth.Fallen && s.spare(links, i) > link.Likely/2:
			s.fill(now, seat, way, link.Pace) // it may be back at any moment
		case link.Proven >= eagerPart*useful:
		case age < probeFor:
			waiting = append(waiting, i)
		case age > p.rest:
			waiting, known[i] = append(waiting, i), (1+link.Proven)/useful
		}
	}
	slices.SortStableFunc(waiting, func(a, b int) int { return cmp.Compare(known[a], known[b]) })
	for _, i := range waiting[:min(len(waiting), probesAtOnce)] {
		if p, link := &s.peers[i/2].probes[i%2], links.all[i]; p.ask(now, link, link.Pace, probeFor) {
			p.rest = min(max(firstRest, 3*p.rest), longestRest)
		}
	}
}

// mayRetryAtDeadline reports whether the round has long waited for a trainer. Its links are idle, and it will have
// no time to find out which owners are slow. A peer that is catching up may need those links.
func (s *stage) mayRetryAtDeadline(now time.Time) bool {
	isAwaited := func(seat *seat) bool { return seat.State() == commit.Expected }
	isFetching := func(seat *seat) bool { return isAwaited(seat) && (seat.pursuit.behind || seat.mayBeFetching()) }
	return s.elapsed(now) > s.deadline/2 && slices.ContainsFunc(s.seats, isAwaited) && !slices.ContainsFunc(s.seats, isFetching)
}

// isWeak reports whether a peer's own vector takes a good part of the round. As an owner it has no room for a bad spell.
func (s *stage) isWeak(links links, seat int) bool {
	const goodPart = 0.25
	return s.leastBytes(outbound) > goodPart*s.seconds*links.up(seat).Likely
}

// usefulRate is that beyond which it is not worth knowing more of a link. Filler delays the bytes that share its
// links, so a round asks only if it is short of owners, or waits long for slow uplinks. An owner can use all of an
// uplink that has never been full, and few downlinks are really slower than their uplinks: the limit may have been
// that of a busy processor. A long round also asks whether a downlink would hold up a second download.
func (s *stage) usefulRate(links links, seat *seat, way way, shortOfOwners bool) float64 {
	up, bytes := links.up(seat.index), float64(s.layout.Bytes())
	hasTime := s.uploadsTake >= 2*probeFor && s.repairTakes.Seconds() < eagerPart*s.seconds
	again := 0.0
	if hasTime {
		again = 2 * bytes / max(s.repairTakes, paceEvery).Seconds()
	}
	switch {
	case way == outbound && seat.aggregates() && !up.Limited && (hasTime || shortOfOwners):
		return boundless
	case way == outbound || seat.guest:
		return 0
	case links.down(seat.index).Proven > bytesPerAck*s.spare(links, forecast.Uplink(seat.index)):
		return 0 // its parts would wait for the acknowledgements
	case seat.aggregates() && links.down(seat.index).Limited && (hasTime || shortOfOwners):
		return max(again, up.Proven)
	}
	return again
}

// spare is the rate that the rest of the round leaves of a link.
func (s *stage) spare(links links, link int) float64 {
	if link >= len(s.outlook.Loads) || s.restTakes == 0 {
		return links.all[link].Likely
	}
	return links.all[link].Likely * max(sliver, 1-s.outlook.Loads[link]/s.restTakes.Seconds())
}

// mayBeFetching reports whether a member may still lack the last result, without which it cannot hand in. No pace
// covers a fetch, so its downlink only seems to be spare.
func (s *seat) mayBeFetching() bool { return s.returning && s.isMember() && !s.Known() }

// fillers has each probe fill its link through the peers with the most room.
func (s *stage) fillers(now time.Time, links links, added *addedFlows) (wants []want) {
	s.probeDoubts(now)
	s.explore(now, links)
	connect := func(from, to *seat, weight, most float64) {
		f := added.between(from, to)
		f.filler, wants = true, append(wants, want{f, weight, most})
		from.probes[outbound].noteFiller(now, links.up(from.index))
		to.probes[inbound].noteFiller(now, links.down(to.index))
	}
	// By the way of the probe: what a partner has room for. To receive costs it acknowledgements.
	room, roomiest := make([][2]float64, len(s.peers)), [2][]*seat{}
	for i := range s.peers {
		up, down := s.spare(links, forecast.Uplink(i)), s.spare(links, forecast.Downlink(i))
		room[i] = [2]float64{outbound: min(down, bytesPerAck*up), inbound: up}
	}
	for way := range roomiest {
		roomiest[way] = slices.SortedStableFunc(slices.Values(s.peers), func(a, b *seat) int { return cmp.Compare(room[b.index][way], room[a.index][way]) })
	}
	for i := range 2 * len(s.peers) {
		seat, way := s.peers[i/2], way(i%2)
		p, partners := &seat.probes[way], 0
		neighbourly := s.rehearsing() && seat.site >= 0 && way == outbound
		if (!p.isOn(now) && !neighbourly) || seat.IsUnheard(now) || (way == inbound && seat.mayBeFetching()) {
			continue
		}
		for j, other := range roomiest[way] {
			if neighbourly { // the round's own flows may all cross a shared link, which would pass for each peer's own
				other = s.peers[(seat.index+j)%len(s.peers)]
			}
			takes := other.works()
			if way == outbound {
				takes = (takes && !other.mayBeFetching()) || (other.quarantined && !other.IsUnheard(now)) // its downlink is idle
			}
			if other == seat || !takes || !s.areAcquainted(seat, other) || other.address()+seat.address() == "" || (neighbourly && s.port(other) != s.port(seat)) {
				continue
			}
			if neighbourly {
				connect(seat, other, 1, boundless)
			} else if way == outbound {
				connect(seat, other, room[other.index][way], 2*p.rate)
			} else {
				connect(other, seat, room[other.index][way], 2*p.rate)
			}
			if partners++; partners == partnersEach {
				break
			}
		}
	}
	return wants
}
