package conductor

import (
	"cmp"
	"slices"
	"time"
)

// A round ends with its slowest flow, and among two thousand there is always one that TCP or a wrong estimate
// holds up. By then others have the whole result. So one of them stands in for the owners that a member still
// waits for: it sends the same chunks from the other end, and whichever copy arrives first counts.

const (
	// In an ordinary ending, everybody has the result within this long of the first.
	standInAfter = 200 * time.Millisecond
	// A stand-in may be held up too. The next one gets its turn after this long.
	standInFor = 1500 * time.Millisecond
)

// nameStandIns picks a stand-in for each member that waits for results though its own link has room.
func (s *stage) nameStandIns(now time.Time) {
	for _, f := range s.flows {
		f.standsInFor, f.standInChunks = nil, 0
	}
	holds := func(seat *seat) bool {
		return seat.isActive() && !seat.isQuiet(now) && len(seat.progress.GetDigest()) > 0
	}
	if !slices.ContainsFunc(s.seats, holds) {
		s.firstHeldAt = time.Time{}
		return
	}
	if s.firstHeldAt = cmp.Or(s.firstHeldAt, now); now.Sub(s.firstHeldAt) < standInAfter {
		return
	}
	for _, seat := range s.seats {
		if !seat.isActive() || !seat.isStarved(now) {
			continue
		}
		var offers []*flow
		for _, f := range s.flowsFrom(seat.index) {
			if holds(s.seats[f.to]) && f.back != nil && f.back.missing == 0 {
				offers = append(offers, f.back)
			}
		}
		if len(offers) == 0 {
			continue
		}
		// Neighbours take different ones of the fastest few.
		const few = 4
		slices.SortStableFunc(offers, func(a, b *flow) int { return cmp.Compare(s.seats[b.from].up.Sure(), s.seats[a.from].up.Sure()) })
		chosen := offers[(seat.index+int(now.Sub(s.firstHeldAt)/standInFor))%min(few, len(offers))]
		for _, late := range seat.progress.Flows {
			if late.ResultsMissing > 0 || late.MeansMissing > 0 {
				chosen.standsInFor = append(chosen.standsInFor, late.Seat)
			}
		}
		chosen.standInChunks = int(min(seat.progress.ResultsMissing, uint32(s.layout.Chunks())))
	}
}

// isStarved reports whether the peer lacks results, and gets less than half of what its link could bring.
func (s *seat) isStarved(now time.Time) bool {
	if s.progress.GetResultsMissing() == 0 || !s.hasFreshTraffic(now) || now.Sub(s.jammedAt[inbound]) < quietAfter {
		return false
	}
	return 2*float64(s.traffic.ReceivedBytes) < s.down.Sure()*float64(s.traffic.IntervalUs)/1e6
}
