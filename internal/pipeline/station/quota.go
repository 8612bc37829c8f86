package station

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
)

// A neighbour behind a capped path or a slower line cannot take a burst. Whatever time the uplink gives to others is lost to it for
// good, and the whole step then waits for it. So each is assured the rate that the deal asks of the pair, and only the rest of
// the uplink goes by age. See journal/770-the-order-of-parcels.md.

// A neighbour is counted as at most this far behind its quota, or ahead of it.
const leewayS = 0.1

// A quota is what one neighbour is assured of the uplink.
type quota struct {
	share float64 // of a step's microbatches
	dueAt time.Time
}

// follow takes the neighbour's largest share of any open step.
func (q *quota) follow(order step.Order, neighbour step.Worker) {
	q.share = 0
	for _, a := range order.Steps {
		cells := 0
		for _, link := range slices.Concat(a.Before, a.After) {
			if link.Seat.Worker == neighbour {
				cells += link.Cells.CountWithout()
			}
		}
		q.share = max(q.share, float64(cells)/float64(max(1, a.Microbatches)))
	}
}

// mayPass reports whether a parcel's quota lets it leave before an older one. It passes no earlier step's, or a repair, which
// needs a whole step's parcels at once, would get them at a step's pace: journal/1131-what-a-repair-waits-for.md.
func (p *sending) mayPass(now time.Time, older *sending) bool {
	dueAt := p.to.quota.dueAt
	return p.Step == older.Step && dueAt.Before(now) && dueAt.Before(older.to.quota.dueAt)
}

// spend takes a part of one parcel. The whole pipeline carries so many microbatches a second, or 0 if that is not known.
func (q *quota) spend(now time.Time, part, rate float64) {
	aheadS := leewayS
	if q.share*rate > 0 {
		aheadS = min(leewayS, max(q.dueAt.Sub(now).Seconds(), -leewayS)+part/(q.share*rate))
	}
	q.dueAt = now.Add(time.Duration(aheadS * float64(time.Second)))
}
