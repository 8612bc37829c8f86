package pacing

import (
	"math"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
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
			if f, _ := s.Next(now, func(f *Flow) bool { return f.Load != Parcels && (f.Load == Fetch || isOwed) && backlogs[f.To] == 0 }); f != nil {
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

func TestParcelsAndARoundShareOneBudget(t *testing.T) {
	const rate, frameBytes, seconds = 1e6, 10_000, 10
	for _, hasRound := range []bool{false, true} {
		s, began := Sender{planned: []Flow{{To: 1, Rate: rate, Ceiling: rate}}}, time.Unix(1e9, 0)
		s.Uplink.Raise(rate)
		s.set(began)
		sent := map[Load]float64{}
		for now := began; now.Sub(began) < seconds*time.Second; now = now.Add(time.Millisecond) {
			if f, _ := s.Next(now, func(f *Flow) bool { return hasRound || f.Load == Parcels }); f != nil {
				s.Sent(now, f, frameBytes)
				sent[f.Load] += frameBytes / rate / seconds
			}
		}
		if math.Abs(sent[Round]+sent[Parcels]-1) > 0.02 || (hasRound && math.Abs(sent[Round]-0.5) > 0.02) {
			t.Errorf("with a round: %t, the loads have %v of the uplink", hasRound, sent)
		}
	}
}

// The conductor's estimate stays as it was. The line has sent nothing but parcels, to three neighbours.
func TestABusySenderFindsOutThatItsUplinkHasCollapsedOrIsFaster(t *testing.T) {
	const believed, every = 1e6, 250 * time.Millisecond
	estimate := &pb.Estimate{Up: believed, BestUp: believed, UpFilled: true}
	for _, rate := range []float64{believed / 10, 2 * believed} {
		s, now, queued := Sender{Uplink: Uplink{Confirmed: true, FrameBytes: 1000}}, time.Unix(1e9, 0), 0.0
		s.Uplink.Raise(believed)
		for tick := range 24 {
			offered := s.Budget() * every.Seconds()
			delivered := min(queued+offered, rate*every.Seconds())
			queued += offered - delivered
			traffic := &pb.Traffic{IntervalUs: uint32(every.Microseconds())}
			for id := range uint64(3) {
				n := &pb.Traffic_Neighbour{Id: id, OfferedBytes: uint32(offered / 3), DeliveredBytes: uint32(delivered / 3), WaitedMs: uint32(1e3 * queued / rate)}
				traffic.Neighbours = append(traffic.Neighbours, n)
			}
			now = now.Add(every)
			s.Note(offered)
			s.Observe(now, traffic, Seen{Queues: []time.Duration{time.Duration(queued / rate * float64(time.Second))}})
			if up := s.Access(estimate).Up; rate < believed && tick == 11 && up > 1.5*rate {
				t.Errorf("3 s after a fall to %v, it offers %v", rate, up)
			}
		}
		if rate > believed && s.Budget() < 0.85*rate {
			t.Errorf("after 6 s it sends %v of %v", s.Budget(), rate)
		}
	}
}

func TestALinkThatWasFullIsBelievedHoweverSlow(t *testing.T) {
	if a := new(Sender).Access(&pb.Estimate{Up: 50_000, UpFilled: true, Down: 60_000}); a.Up != 50_000 || a.Down != bandwidth.FirstGuess {
		t.Errorf("it believes in %+v", a)
	}
}

func TestOnlyAnEstimateThatStaysLowIsBelieved(t *testing.T) {
	var s Sender
	estimate := func(rate float32) *pb.Estimate {
		return &pb.Estimate{Up: rate, BestUp: 1e7, UpFilled: true, Down: rate, BestDown: 1e7, DownFilled: true, DownPace: rate}
	}
	s.Access(estimate(1e7))
	for beat := range 8 {
		a := s.Access(estimate(3e6))
		if (beat < 4 && min(a.Up, a.Down) != 1e7) || (beat > 5 && max(a.Up, a.Down) != 3e6) || a.Intake != 3e6 {
			t.Errorf("after %d beats it believes %+v", beat+1, a)
		}
	}
}
