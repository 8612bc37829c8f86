package guard_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

// pipe closes a step in which each of four peers has sent two microbatches to each of three neighbours.
func pipe(step uint64, last *pb.Guard, size func(sender, witness int) float64, weights ...float64) *pb.Guard {
	peers := make([]guard.Peer, 4)
	for sender := range peers {
		peers[sender] = guard.Peer{ID: uint64(sender + 1), IsMember: true, Weight: 6, Norm: 1, Microbatches: 6}
		if sender < len(weights) {
			peers[sender].Weight = weights[sender]
		}
		for witness := range 3 {
			sighting := &pb.Sighting{Microbatches: 2}
			guard.Sight(sighting, 0.9*size(sender, witness))
			guard.Sight(sighting, 1.1*size(sender, witness))
			peers[sender].Sightings = append(peers[sender].Sightings, guard.Sighting{Sighting: sighting, Witness: uint64(7 + witness)})
		}
	}
	return closed(step, last, peers)
}

func closed(step uint64, last *pb.Guard, peers []guard.Peer) *pb.Guard {
	next, _ := guard.New(step, last).Close(peers, guard.Outcome{Digest: make([]byte, 32), Lifted: func(*pb.Suspension) bool { return false }})
	return next
}

func alarmed(g *pb.Guard) (ids []uint64) {
	for _, record := range g.Records {
		if record.Alarms > 0 {
			ids = append(ids, record.Id)
		}
	}
	return ids
}

func after(steps uint64, last *pb.Guard, size func(sender, witness int) float64) *pb.Guard {
	for step := range steps {
		last = pipe(100+step, last, size)
	}
	return last
}

func all(size float64) func(int, int) float64 { return func(int, int) float64 { return size } }

func counts(microbatches ...uint32) (sightings []guard.Sighting) {
	for _, count := range microbatches {
		sightings = append(sightings, guard.Sighting{Sighting: &pb.Sighting{Microbatches: count}})
	}
	return sightings
}

func TestWildActivations(t *testing.T) {
	usual := after(10, nil, all(2))
	for name, c := range map[string]struct {
		size      func(sender, witness int) float64
		suspended int
		most      float64
	}{
		"none":            {all(2), 0, 50},
		"one sender's":    {func(sender, _ int) float64 { return []float64{20, 2, 2, 2}[sender] }, 1, 50},
		"one witness's":   {func(_, witness int) float64 { return []float64{2000, 2, 2}[witness] }, 0, 50},
		"a witness's few": {func(_, witness int) float64 { return []float64{0.002, 2, 2}[witness] }, 0, 50},
	} {
		g := after(3, usual, c.size)
		forward, backward := guard.MostSizes(g, g)
		if len(g.Suspensions) != c.suspended || math.Abs(float64(forward)/c.most-1) > 0.01 || backward != 0 {
			t.Errorf("%s: the limits are %g and %g, and the suspensions %v", name, forward, backward, g.Suspensions)
		}
	}
}

func TestTheLimitIsTightWhileAStageHasASuspect(t *testing.T) {
	g := after(1, after(10, nil, all(2)), func(sender, _ int) float64 { return []float64{20, 2, 2, 2}[sender] })
	if most, _ := guard.MostSizes(g, nil); most < 9 || most > 11 {
		t.Errorf("the limit is %g", most)
	}
}

func TestARollbackForgetsTheSizes(t *testing.T) {
	receipt := &pb.Receipt{Step: 9, Guard: after(10, nil, all(2)), Rollbacks: []*pb.Rollback{{ToStep: 2, AtStep: 9}}}
	if most, _ := guard.MostSizes(guard.Of(receipt), nil); most != 0 || len(guard.Of(receipt).Records) != 4 {
		t.Errorf("the limit is %g, in %v", most, guard.Of(receipt))
	}
}

func TestTheLimitFollowsSizesThatAllHave(t *testing.T) {
	g := after(10, nil, all(2))
	refused := 0
	for step := range 40 {
		size := []float64{200, 2}[step%2]
		if most, _ := guard.MostSizes(g, g); 1.1*size > float64(most) {
			refused++
		}
		g = after(1, g, all(size))
	}
	if refused == 0 || refused > 2 || g.Suspensions != nil {
		t.Errorf("%d steps are refused, and the suspensions are %v", refused, g.Suspensions)
	}
}

func TestAWitnessThatMakesUpMicrobatchesRaisesNoAlarm(t *testing.T) {
	peers := make([]guard.Peer, 4)
	for seat := range peers {
		peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Weight: 2, Norm: 1, Microbatches: 2}
		peers[seat].Sightings = counts(1, 1, 1e9)
	}
	peers[0].Weight, peers[0].Microbatches, peers[0].Sightings = 50, 50, counts(25, 25)
	if ids := alarmed(closed(200, after(10, nil, all(2)), peers)); ids != nil {
		t.Errorf("%v have alarms", ids)
	}
}

func TestAWeightIsForTheMicrobatchesThatNeighboursHaveSeen(t *testing.T) {
	usual := after(10, nil, all(2))
	if ids := alarmed(pipe(200, usual, all(2), 300)); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("with fifty times its microbatches, %v have alarms", ids)
	}
	if ids := alarmed(pipe(200, usual, all(2), 300, 6, 0, 0)); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("beside one other member, %v have alarms", ids)
	}
	if ids := alarmed(pipe(200, usual, all(2), 6000, 4000, 9000, 5000)); ids != nil {
		t.Errorf("with weights in tokens, %v have alarms", ids)
	}
}

func TestAFalseWeightShowsThoughEachMemberHasOneNeighbour(t *testing.T) {
	peers := make([]guard.Peer, 4)
	for seat := range peers {
		peers[seat] = guard.Peer{ID: uint64(seat + 1), IsMember: true, Weight: 16, Norm: 1, Microbatches: 16, Sightings: counts(16)}
	}
	peers[0].Weight *= 50
	if ids := alarmed(closed(200, after(10, nil, all(2)), peers)); !slices.Equal(ids, []uint64{1}) {
		t.Errorf("%v have alarms", ids)
	}
}

func TestANewcomerHasTheWeightOfItsMicrobatches(t *testing.T) {
	peers := []guard.Peer{
		{ID: 1, IsMember: true, Weight: 1, Norm: 1, Microbatches: 1, Sightings: counts(1)},
		{ID: 9, IsMember: true, Weight: 99, Norm: 0.3, Microbatches: 99, Sightings: counts(50, 49)},
	}
	if ids := alarmed(closed(200, after(10, nil, all(2)), peers)); ids != nil {
		t.Errorf("%v have alarms", ids)
	}
}

func TestSizesThatHaveEveryStepAbortedAreForgotten(t *testing.T) {
	for before := range uint64(2) {
		g := guard.Of(&pb.Receipt{Aborted: "split", AbortsBefore: before, Microbatches: 8, Guard: &pb.Guard{Backward: &pb.Guard_Usual{}}})
		if _, most := guard.MostSizes(g, g); (most == 0) != (before == 1) {
			t.Errorf("after %d aborts, the most is %v", before+1, most)
		}
	}
}
