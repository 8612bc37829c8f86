package pacing

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// budgetAfterSpurts sends 150 kB in each of 40 samples, over a line that delivers them all within it.
func budgetAfterSpurts(lineRate, ceiling float64) float64 {
	const interval, frames, frameBytes = 250 * time.Millisecond, 100, 1500
	s, now := &Sender{planned: []Flow{{To: 1, Rate: ceiling, Ceiling: ceiling}}}, time.Unix(0, 0)
	s.set(now)
	for range 40 {
		began := now
		for sent := 0; sent < frames; now = now.Add(10 * time.Microsecond) {
			if f, _ := s.Next(now, func(f *Flow) bool { return f.Load == Round }); f != nil {
				s.Sent(now, f, frameBytes)
				sent++
			}
		}
		queue := time.Duration(frames*frameBytes/lineRate*float64(time.Second)) - now.Sub(began)
		now = began.Add(interval)
		s.Next(now, func(*Flow) bool { return false })
		flow := &pb.Traffic_Neighbour{Id: 1, OfferedBytes: frames * frameBytes, DeliveredBytes: frames * frameBytes}
		traffic := &pb.Traffic{IntervalUs: uint32(interval.Microseconds()), Neighbours: []*pb.Traffic_Neighbour{flow}}
		s.Observe(now, traffic, Seen{Queues: []time.Duration{max(0, queue)}})
	}
	return s.Budget() / bandwidth.FirstGuess
}

func TestSpurtsRaiseTheBudgetOnlyIfItHeldThemBackAndTheyMadeNoQueue(t *testing.T) {
	const guess, fast = bandwidth.FirstGuess, 100 * bandwidth.FirstGuess
	if got := budgetAfterSpurts(fast, fast); got < 2 || got > 4 {
		t.Errorf("on a fast line it has grown %.1f times", got)
	}
	if got := budgetAfterSpurts(1.1*guess, fast); got > spurtGain {
		t.Errorf("on a line that has little more it has grown %.1f times", got)
	}
	if got := budgetAfterSpurts(fast, 0.65*guess); got != 1 {
		t.Errorf("under a ceiling it has grown %.1f times", got)
	}
}
