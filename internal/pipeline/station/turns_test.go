package station

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestGradientsPassTheActivationsThatWait(t *testing.T) {
	const intake = 100_000
	w := newSwarm(t, step.Shape{Stages: 3, Microbatches: 40}, 1)
	w.nodes[2].Measure(pacing.Access{Up: 1e6, Down: intake, Intake: intake})
	middle, hadBoth := w.nodes[1], false
	middle.answer = func(task *Task, _ *Answer) {
		if task.Pass == Backward && len(middle.outbox) > 1 {
			hadBoth = true
		}
	}
	for w.decided == 0 && w.now.Before(time.Unix(1e9+600, 0)) {
		w.tick()
		for i, p := range middle.outbox {
			if p.IsGradient && i > 0 && !middle.outbox[i-1].IsGradient {
				t.Fatalf("the gradient of microbatch %d waits behind the activation of %d", p.Cell, middle.outbox[i-1].Cell)
			}
		}
	}
	if !hadBoth {
		t.Error("no gradient was made while activations waited")
	}
}

func TestANeighbourBehindACappedPathLosesNoTimeToTheOthers(t *testing.T) {
	const uplink, microbatches = 420_000, 100
	w := newSwarm(t, step.Shape{Stages: 3, Microbatches: microbatches}, 1)
	w.uplink, w.rate = uplink, uplink/2/parcelBytes
	for _, n := range w.nodes {
		n.Measure(pacing.Access{Up: uplink, Down: 1e7, Intake: 1e7})
	}
	w.nodes[1].access.Paths = []*pb.Estimate_Path{{To: w.nodes[2].self.Peer, Limit: uplink / 2}}
	if took, least := w.finish().Seconds(), microbatches/w.rate; took > 1.2*least {
		t.Errorf("the step takes %.1f s, and both the uplink and the path need %.1f", took, least)
	}
}

func TestARepairsParcelsGoBeforeTheNextStepsQuotas(t *testing.T) {
	const each = 20
	s, now := New(1, 1, nil), time.Unix(1e9, 0)
	s.usualRate = 1e4
	for cell := range each {
		for number, share := range map[uint64]float64{7: 1e-6, 8: 1} { // a neighbour for each step
			to := step.Seat{Worker: step.Worker{Peer: number}}
			s.enqueue(worker.Parcel{Route: worker.Route{Key: step.Key{Step: number}, To: to}, Cell: cell, Data: []byte{1}})
			s.neighbour(to.Worker).quota.share = share
		}
	}
	for sent := range 2 * each {
		now = now.Add(instant)
		turn, _ := s.Next(now, func(uint64) bool { return true })
		if number := s.Take(now, turn, chunkBytes).Frames[0].Step; (number == 7) != (sent < each) {
			t.Fatalf("after %d parcels, one of step %d leaves", sent, number)
		}
	}
}

func TestARelaysOwnParcelsTakeTurnsWithThoseOfOthers(t *testing.T) {
	const each = 10
	s, now := New(1, 1, nil), time.Unix(1e9, 0)
	for cell := range each {
		s.enqueue(worker.Parcel{Route: worker.Route{To: step.Seat{Worker: step.Worker{Peer: 2}}}, Cell: cell, Data: []byte{1}})
		for _, from := range []uint64{3, 4} {
			s.Receive(now, from, wire.Frame{Kind: wire.Activation, Routing: wire.Routing{From: from, To: 5}, Payload: []byte{1}})
		}
	}
	sent := map[uint64]int{}
	for range 3 * each / 2 {
		now = now.Add(instant)
		turn, _ := s.Next(now, func(uint64) bool { return true })
		sent[s.Take(now, turn, chunkBytes).Frames[0].From]++
	}
	if sent[1] != each/2 || sent[3] != each/2 {
		t.Errorf("half way, these senders have had so many turns: %v", sent)
	}
}

func TestAReportCountsOnlyThePassesWhoseParcelsHaveLeft(t *testing.T) {
	const intake = 100_000
	w := newSwarm(t, step.Shape{Stages: 2, Microbatches: 40}, 1)
	w.nodes[0].Measure(pacing.Access{Up: 1e6, Down: intake, Intake: intake})
	last := w.nodes[1]
	for len(last.outbox) < 3 {
		if w.tick(); w.decided > 0 || w.now.After(time.Unix(1e9+600, 0)) {
			t.Fatal("no gradients have waited")
		}
	}
	a, waiting := last.Report(w.now).Steps[0], len(last.outbox)
	if left := message.CountCells(a.Counted) - waiting; int(a.Outgoing) != waiting || int(a.PassedForth) != left || int(a.PassedBack) != left {
		t.Errorf("%d gradients have left and %d wait, and it reports %v", left, waiting, a)
	}
}
