package pacer

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// A pipeline's first plan from measurements moves nearly everybody, so its rehearsal need not be like any round. It only sounds
// the links. An uplink that has shown its limit falls silent, as the faster ones need the room of many downlinks.

const (
	// A limit counts once its link has shown nothing more for this long.
	soundFor = 1500 * time.Millisecond
	// Many senders leave a downlink's limit far off. What it lost would pass for their own fault.
	crowdedPart = 0.6
	// An uplink has a partner for each so many bytes a second, within these numbers. Thinner flows have no frame in most reports.
	ratePerPartner               = 200e3
	fewestPartners, mostPartners = 4, 16
)

func (p *probe) hasStood(now time.Time, span time.Duration) bool {
	return !p.hopeAt.IsZero() && now.Sub(p.hopeAt) > span
}

// isDoubtful reports whether a downlink seems slower than its uplink. Few are, and any seems full while all its senders overshoot their own.
func isDoubtful(up, down bandwidth.Link) bool {
	return down.Limited && down.Likely < eagerPart*up.Likely
}

// shown is what a link can carry by its own peer's showing. Other peers' links are no guide yet, as the few that are known may be of another kind.
func (p *pacing) shown(seat int, way Way) float64 {
	link := p.Links.of(seat, way)
	if link.Limited {
		return link.Likely
	}
	return max(link.Proven, p.Links.of(seat, Up).Proven, bandwidth.FirstGuess)
}

// isSilent reports whether an uplink has nothing more to show. One that is never full may have no partners that could fill it.
func (p *pacing) isSilent(seat int) bool {
	peer, patience := &p.Peers[seat], 2*soundFor
	if p.Links.of(seat, Up).Limited {
		patience = soundFor
	}
	return !peer.Active || peer.Unheard || p.sitsOut(seat) || peer.Probes[Up].hasStood(p.now, patience)
}

// sound gives all the rates of such a rehearsal. The filler within sites comes first: it tells a shared link from the peers' own.
func (p *pacing) sound(withinSites []want) {
	p.give(withinSites, p.ofEach(withinSitesPart), 0)
	p.IsSounded = p.soundUplinks()+p.soundDownlinks() == 0
}

// soundUplinks returns how many flows it has filled.
func (p *pacing) soundUplinks() int {
	var wants []want
	parts, senders := p.ofEach(eagerPart), 0
	for seat, peer := range p.Peers {
		if p.isSilent(seat) {
			continue
		}
		up := p.Links.of(seat, Up)
		peer.Probes[Up].ask(p.now, up, up.Pace, longestRest)
		count := min(max(fewestPartners, int(up.Pace/ratePerPartner)), mostPartners)
		for _, other := range p.partners(seat, Up, p.around(seat, Down, up.Pace/fewestPartners), count) {
			wants = append(wants, p.filler(seat, other, p.shown(other, Down), boundless))
		}
		parts[access(seat, Up)], senders = 1, senders+1
	}
	for seat := range p.Peers {
		switch up, down := p.Links.of(seat, Up), p.Links.of(seat, Down); {
		case !down.Limited:
			parts[access(seat, Down)] = min(1, max(2*down.Proven, up.Pace)/down.Pace)
		case isDoubtful(up, down):
			parts[access(seat, Down)] = 1
		case senders > fewestPartners:
			parts[access(seat, Down)] = crowdedPart
		}
	}
	p.give(wants, parts, 0)
	return len(wants)
}

// soundDownlinks offers each doubtful one as much as its uplink has, out of what the others have to spare.
func (p *pacing) soundDownlinks() int {
	var wants []want
	parts := p.ofEach(eagerPart)
	for seat, peer := range p.Peers {
		up, down := p.Links.of(seat, Up), p.Links.of(seat, Down)
		if !isDoubtful(up, down) || peer.Unheard || p.sitsOut(seat) || peer.Probes[Down].hasStood(p.now, soundFor) {
			continue
		}
		peer.Probes[Down].ask(p.now, down, up.Likely, longestRest)
		p.Capacities[access(seat, Down)], parts[access(seat, Down)] = up.Likely, 1
		for _, other := range p.partners(seat, Down, p.around(seat, Up, up.Likely), mostPartners) {
			wants = append(wants, p.filler(other, seat, p.shown(other, Up), boundless))
		}
	}
	p.give(wants, parts, 0)
	return len(wants)
}

// around lists all seats from one on, in a ring, so that each is as often a partner. But the faster links of some way come first,
// up to a rate that is enough, as a large stage has few of those.
func (p *pacing) around(first int, way Way, enough float64) []int {
	seats := p.seatNumbers()
	room := func(seat int) float64 { return min(enough, p.shown(seat, way)) }
	return slices.SortedStableFunc(slices.Values(slices.Concat(seats[first:], seats[:first])), func(a, b int) int { return cmp.Compare(room(b), room(a)) })
}

func (p *pacing) seatNumbers() []int {
	seats := make([]int, len(p.Peers))
	for i := range seats {
		seats[i] = i
	}
	return seats
}
