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

// Each connection holds one frame, and those that have one share the uplink equally.
func TestFetchersOfADrippingUplinkGetWhatTheRoundLeaves(t *testing.T) {
	const rate, frameBytes, packetBytes, owner = 125e3, 10000, 1000, 0
	for isOwed, want := range map[bool]float64{true: fetchShare, false: 1} {
		s, now := Sender{Uplink: Uplink{CanDrip: true, FrameBytes: frameBytes}, Limit: rate}, time.Unix(1e9, 0)
		s.planned = []Flow{{To: owner, Rate: rate, Ceiling: rate}}
		var backlogs [3]int
		fetched, turn := 0.0, 0
		for range int(10 * rate / packetBytes) {
			s.Serve(now, []uint64{1, 2}, func(uint64) bool { return isOwed })
			if f, _ := s.Next(now, func(f *Flow) bool { return (f.Fetch || isOwed) && backlogs[f.To] == 0 }); f != nil {
				backlogs[f.To] = frameBytes
				s.Sent(now, f, frameBytes)
			}
			for range backlogs {
				if turn = (turn + 1) % len(backlogs); backlogs[turn] > 0 {
					backlogs[turn], fetched = backlogs[turn]-packetBytes, fetched+float64(min(turn, 1)*packetBytes)
					break
				}
			}
			now = now.Add(packetBytes * time.Second / rate)
		}
		if got := fetched / (10 * rate); got < want-0.05 || got > want+0.05 {
			t.Errorf("the round has frames: %v, and the fetchers get %.2f of the uplink", isOwed, got)
		}
	}
}
