package pacer

import (
	"cmp"
	"slices"
	"time"
)

// Slices are cut for the uploads, and a round ends with its slowest flow. So once somebody holds the whole result, it
// stands in for the owners that a member still waits for, with the room that both their links have left.
// It sends the same chunks from the other end, and whichever copy arrives first counts.

const (
	// StandInAfter is how long after the first everybody has the result, in an ordinary ending.
	StandInAfter = 200 * time.Millisecond
	// A stand-in may be held up too. Another gets its turn when it has brought nothing for this long.
	standInPatience = time.Second
)

// A standIn is the peer that serves a member.
type standIn struct {
	seat  int
	since time.Time
}

// RestartDownload forgets a member's stand-in.
func (p *Pacer) RestartDownload(seat int) {
	p.seatAll(seat + 1)
	p.seats[seat].standIn = nil
}

func (p Peer) canServe() bool { return p.Active && !p.Quiet && p.Holds }

// standIns gives a stand-in to each member that waits for results though its downlink has room.
func (p *pacing) standIns(seeders []int) (wants []want) {
	if p.Disputed || !slices.ContainsFunc(p.Peers, Peer.canServe) {
		p.firstHeldAt = time.Time{}
		return nil
	}
	p.firstHeldAt = cmp.Or(p.firstHeldAt, p.now)
	if p.now.Sub(p.firstHeldAt) < StandInAfter {
		return nil
	}
	if len(seeders) > 0 && !p.isOwnerBound() {
		seeders = nil
	}
	served := make([]int, len(p.Peers))
	for member := range p.Peers {
		s, idle := &p.seats[member], p.idleDownlink(member)
		if idle == 0 {
			s.standIn = nil
		} else if s.standIn = p.bestStandIn(member, seeders, served); s.standIn != nil {
			served[s.standIn.seat]++
			wants = append(wants, p.serve(p.open(s.standIn.seat, member), idle))
		}
	}
	return wants
}

// bestStandIn is the holder with the most room for one more member, or nil.
func (p *pacing) bestStandIn(member int, seeders, served []int) (best *standIn) {
	former, bestWorth := p.seats[member].standIn, 0.0
	for _, holder := range p.possibleStandIns(member, seeders) {
		f, worth := p.Between(holder, member), p.spare(holder, Up)/float64(1+served[holder])
		since := p.now
		switch {
		case former != nil && holder == former.seat:
			since = former.since
			if min(p.now.Sub(since), p.now.Sub(p.Peers[member].AdvancedAt)) > standInPatience {
				continue
			}
			worth *= 2 // a change costs the chunks that both send
		case f != nil && f.stalled:
			worth /= 100
		}
		if worth > bestWorth && p.Peers[holder].canServe() {
			best, bestWorth = &standIn{holder, since}, worth
		}
	}
	return best
}

// possibleStandIns lists the peers that a member has flows with, if their schedules have all its owners. Seeders and
// its present stand-in will do as well, if they are in its group, and so connected.
func (p *pacing) possibleStandIns(member int, others []int) (peers []int) {
	group := p.Peers[member].Group
	for _, f := range p.From(member) {
		if !p.Large || p.Peers[f.To].Group == group || f.Back.Results > f.Back.Means {
			peers = append(peers, f.To)
		}
	}
	if present := p.seats[member].standIn; present != nil {
		others = append(slices.Clip(others), present.seat)
	}
	for _, other := range others {
		if p.Peers[other].Group == group && p.Between(member, other) == nil {
			peers = append(peers, other)
		}
	}
	return peers
}

// serve has a flow carry the results of all the owners that its receiver waits for.
func (p *pacing) serve(f *Flow, idle float64) want {
	progress := p.Peers[f.To].Progress
	for _, late := range progress.Flows {
		if late.ResultsMissing > 0 || late.MeansMissing > 0 {
			f.standsInFor = append(f.standsInFor, late.Seat)
		}
	}
	bytes := p.resultsBytes(int(min(progress.ResultsMissing, uint32(p.Model.Chunks))))
	return want{f, bytes, min(idle, bytes/Every.Seconds())}
}

// idleDownlink is the rate that the owners leave unused on the link of a member that lacks results, or 0 if that is little.
func (p *pacing) idleDownlink(seat int) float64 {
	const filled, worthUsing = 0.9, 0.25
	peer, likely := &p.Peers[seat], p.Links.of(seat, Down).Likely
	if !peer.Active || peer.Progress.GetResultsMissing() == 0 || peer.Stale {
		return 0
	}
	received := float64(peer.Traffic.ReceivedBytes)
	for _, n := range peer.Traffic.Neighbours {
		if standIn := p.seats[seat].standIn; standIn != nil && n.GetId() == p.Peers[standIn.seat].ID {
			received -= float64(n.GetReceivedBytes())
		}
	}
	idle := filled*likely - received/(float64(max(1, peer.Traffic.IntervalUs))/1e6)
	if idle < worthUsing*likely {
		return 0
	}
	return idle
}
