package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

// Slices are cut for the uploads, and a round ends with its slowest flow. So once somebody holds the whole result, it
// stands in for the owners that a member still waits for, with the room that both their links have left.
// It sends the same chunks from the other end, and whichever copy arrives first counts.

const (
	// In an ordinary ending, everybody has the result within this long of the first.
	standInAfter = 200 * time.Millisecond
	// A stand-in may be held up too. Another gets its turn when it has brought nothing for this long.
	standInPatience = time.Second
)

// standIns gives a stand-in to each member that waits for results though its downlink has room.
func (s *stage) standIns(now time.Time, links links, seeders []*seat, added *addedFlows) (wants []want) {
	canServe := func(seat *seat) bool { return seat.isActive() && !seat.IsQuiet(now) && seat.holds() }
	if s.isInDispute() || !slices.ContainsFunc(s.peers, canServe) {
		s.firstHeldAt = time.Time{}
		return nil
	}
	if s.firstHeldAt = cmp.Or(s.firstHeldAt, now); now.Sub(s.firstHeldAt) < standInAfter {
		return nil
	}
	if len(seeders) > 0 && !s.isOwnerBound() {
		seeders = nil
	}
	served := make([]int, len(s.peers))
	for _, seat := range s.peers {
		idle, d := s.idleDownlink(now, seat), &seat.download
		if !seat.isActive() || idle == 0 {
			d.standIn = nil
			continue
		}
		former, stalled := d.standIn, now.Sub(latest(d.advancedAt, d.standInAt)) > standInPatience
		d.standIn = nil
		bestWorth := 0.0
		for _, holder := range s.possibleStandIns(seat, append(slices.Clip(seeders), former)) {
			f, worth := holder.flowTo(seat.index), s.spare(links, forecast.Uplink(holder.index))/float64(1+served[holder.index])
			switch {
			case !canServe(holder) || (holder == former && stalled):
				continue
			case holder == former:
				worth *= 2 // a change costs the chunks that both send
			case f != nil && f.stalled:
				worth /= 100
			}
			if worth > bestWorth {
				d.standIn, bestWorth = holder, worth
			}
		}
		if d.standIn == nil {
			continue
		}
		if served[d.standIn.index]++; d.standIn != former {
			d.standInAt = now
		}
		wants = append(wants, s.standIn(added.between(d.standIn, seat), idle))
	}
	return wants
}

// possibleStandIns lists the peers that a member has flows with, and those of some others that are in its group, and so connected.
func (s *stage) possibleStandIns(member *seat, others []*seat) (peers []*seat) {
	for _, f := range member.flows {
		if s.knowsOwnersOf(s.peers[f.to], f) {
			peers = append(peers, s.peers[f.to])
		}
	}
	for _, other := range others {
		if other != nil && other.group == member.group && member.flowTo(other.index) == nil {
			peers = append(peers, other)
		}
	}
	return peers
}

// standIn has a flow carry the results of all the owners that its receiver waits for.
func (s *stage) standIn(f *flow, idle float64) want {
	progress := s.peers[f.to].progress
	for _, late := range progress.Flows {
		if late.ResultsMissing > 0 || late.MeansMissing > 0 {
			f.standsInFor = append(f.standsInFor, late.Seat)
		}
	}
	bytes := s.resultsBytes(int(min(progress.ResultsMissing, uint32(s.layout.Chunks()))))
	return want{f, bytes, min(idle, bytes/paceEvery.Seconds())}
}

// idleDownlink is the rate that the owners leave unused on the link of a member that lacks results, or 0 if that is little.
func (s *stage) idleDownlink(now time.Time, seat *seat) float64 {
	const filled, worthUsing = 0.9, 0.25
	if seat.progress.GetResultsMissing() == 0 || now.Sub(seat.trafficAt) > 2*s.reportEvery() {
		return 0
	}
	received := float64(seat.traffic.ReceivedBytes)
	for _, n := range seat.traffic.Neighbours {
		if standIn := seat.download.standIn; standIn != nil && n.GetId() == standIn.id {
			received -= float64(n.GetReceivedBytes())
		}
	}
	idle := filled*s.down(seat).Likely - received/(float64(max(1, seat.traffic.IntervalUs))/1e6)
	if idle < worthUsing*s.down(seat).Likely {
		return 0
	}
	return idle
}

// knowsOwnersOf reports whether a holder's schedule has all the owners of the member whose flow to it this is.
func (s *stage) knowsOwnersOf(holder *seat, f *flow) bool {
	return !s.isLarge() || holder.group == s.peers[f.from].group || f.back.results > f.back.means
}
