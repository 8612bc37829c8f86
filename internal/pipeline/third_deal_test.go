package pipeline_test

import (
	"maps"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestANewLeaderDealsNoMicrobatchAThirdTime(t *testing.T) {
	s := uneven(t)
	s.repeats = true
	for _, p := range s.peers {
		p.lie = func(shift *pb.Shift) { shift.Remembers = true } // as in any step but the first
	}
	var first, second map[[3]uint64]uint64
	s.after(3*time.Second, func() { first, s.stages[0][1].dead = maps.Clone(s.counted), true })
	s.after(11*time.Second, func() {
		second, s.stages[0][0].dead = maps.Clone(s.counted), true
		s.after(4*time.Second, func() { s.replaceDealer(1) })
	})
	s.run()
	for key, id := range first {
		if second[key] != id && s.counted[key] != second[key] {
			t.Fatalf("microbatch %d was dealt a third time", key[2])
		}
	}
}

func TestANewLeaderDealsTheMicrobatchesWhoseDealsWereLostWithTheLast(t *testing.T) {
	s := uneven(t)
	s.repeats = true
	for _, p := range s.peers {
		p.lie = func(shift *pb.Shift) { shift.Remembers = true }
	}
	s.after(3*time.Second, func() { s.stages[0][0].epoch = 1 }) // so it hears no more of the first dealer
	s.after(5*time.Second, func() { s.replaceDealer(1) })
	s.wantAll(2 * microbatches / 14)
}
