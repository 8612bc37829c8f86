package pacing

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestTheDeathOfItsBusiestNeighboursDoesNotSlowASender(t *testing.T) {
	const rate, every = 1e6, 250 * time.Millisecond
	for dead := range uint64(3) {
		var s Sender
		now := time.Unix(1e9, 0)
		s.Uplink.Raise(rate)
		for tick := range uint32(12) {
			traffic := &pb.Traffic{IntervalUs: uint32(every.Microseconds())}
			for id := range dead + 1 {
				traffic.Neighbours = append(traffic.Neighbours, &pb.Traffic_Neighbour{Id: id, OfferedBytes: uint32(rate / 4 / (dead + 1)), WaitedMs: 250 * (tick + 1)})
			}
			if dead > 0 {
				traffic.Neighbours = append(traffic.Neighbours, &pb.Traffic_Neighbour{Id: 9, OfferedBytes: rate / 100, DeliveredBytes: rate / 100})
			}
			now = now.Add(every)
			s.Note(rate / 4)
			s.Observe(now, traffic, Seen{AckBytes: rate / 400, Queues: []time.Duration{50 * time.Millisecond}})
		}
		if s.Budget() < 0.7*rate {
			t.Errorf("with %d dead, the budget is %v of %v", dead+1, s.Budget(), rate)
		}
	}
}
