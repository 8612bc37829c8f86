package peer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Filler stops by itself if the conductor stops asking for it.
	fillerLease = 1500 * time.Millisecond
	// Peers that fetch a missed result get the uplink that the round leaves, and at least this part.
	leastSpare = 0.15
)

// A sender divides the uplink between the round, at the conductor's pace, and those who fetch.
type sender struct {
	planned   pacing.Pacer
	filling   map[uint64]bool
	fillUntil time.Time
	uplink    float64
	rates     float64 // of all planned flows together
	ackShare  float64 // of each byte received, what acknowledging it costs the uplink

	spare    pacing.Pacer
	fetchers []uint64
	usage    usage
}

func (s *sender) follow(now time.Time, schedule *allreduce.Schedule, mine int, pace *pb.Pace) {
	rate := func(r float32) float64 {
		if r > 1 { // and so not NaN
			return float64(r)
		}
		return 1
	}
	flows := make([]pacing.Flow, 0, len(pace.Flows))
	s.filling, s.fillUntil, s.rates = nil, now.Add(fillerLease), 0
	for _, flow := range pace.Flows {
		if int(flow.Seat) >= len(schedule.Seats) {
			continue
		}
		to := schedule.Seats[flow.Seat].Id
		flows = append(flows, pacing.Flow{To: to, Rate: rate(flow.Rate), Ceiling: rate(flow.Ceiling), Phase: allreduce.Turn(mine + int(flow.Seat))})
		if s.rates += rate(flow.Rate); flow.Filler {
			if s.filling == nil {
				s.filling = map[uint64]bool{}
			}
			s.filling[to] = true
		}
	}
	s.planned.Set(now, rate(pace.Budget), flows)
	s.uplink, s.fetchers = rate(pace.Estimate.GetUp()), nil
}

func (s *sender) noteAcks(ackBytes, receivedBytes uint64) {
	const enoughBytes, mostShare = 64 << 10, 0.05
	if receivedBytes > enoughBytes {
		s.ackShare += (min(float64(ackBytes)/float64(receivedBytes), mostShare) - s.ackShare) / 4
	}
}

// received makes room for acknowledgements: a line that is ten times as fast down spends a fifth of its uplink on them.
func (s *sender) received(now time.Time, bytes int) { s.planned.Charge(now, s.ackShare*float64(bytes)) }

func (s *sender) fills(now time.Time, to uint64) bool {
	return s.filling[to] && now.Before(s.fillUntil)
}

// serve shares the spare uplink among the peers that fetch.
func (s *sender) serve(now time.Time, fetchers []uint64) {
	const unmeasured = 1e6
	if changed := s.usage.update(now); !changed && slices.Equal(fetchers, s.fetchers) {
		return
	}
	budget := s.usage.leaves(s.uplink)
	if s.uplink < bandwidth.Least {
		budget = unmeasured
	}
	flows := make([]pacing.Flow, len(fetchers))
	for i, id := range fetchers {
		flows[i] = pacing.Flow{To: id, Rate: budget / float64(len(fetchers)), Ceiling: budget}
	}
	s.fetchers = fetchers
	s.spare.Set(now, budget, flows)
}

// A usage is what the steps really take of the uplink. An owner's flows are paced to fill it, but mostly wait for
// slower peers' parts. A state is too large to be served from what the pace leaves.
type usage struct {
	bytes int
	since time.Time
	rate  float64
}

// update reports whether there is a new rate.
func (u *usage) update(now time.Time) bool {
	const interval = 100 * time.Millisecond
	elapsed := now.Sub(u.since)
	if elapsed < interval {
		return false
	}
	*u = usage{since: now, rate: float64(u.bytes) / elapsed.Seconds()}
	return true
}

// leaves is the rate for fetchers. The steps have room to speed up, and so can always take the uplink back.
func (u *usage) leaves(uplink float64) float64 {
	const filled, room = 0.9, 1.25
	return max(leastSpare*uplink, filled*uplink-room*u.rate)
}
